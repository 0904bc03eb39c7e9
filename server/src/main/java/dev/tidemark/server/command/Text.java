package dev.tidemark.server.command;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Keeps users' text from acting on a terminal or forging a line of output. */
public final class Text {
  private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

  private Text() {}

  /** Replaces control and formatting characters, line breaks included, with escapes. */
  public static String escape(String text) {
    return UNPRINTABLE
        .matcher(text)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    String.format(Locale.ROOT, "\\u%04x", match.group().codePointAt(0))));
  }

  /** Like {@link #escape}, but keeps line breaks and indents the lines after the first. */
  static String escapeLines(String text) {
    return text.lines().map(Text::escape).collect(Collectors.joining("\n  "));
  }
}
