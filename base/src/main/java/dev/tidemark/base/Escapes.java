package dev.tidemark.base;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Keeps users' text from acting on a terminal or forging a line of output. */
public final class Escapes {
  private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

  private Escapes() {}

  /** Replaces control and formatting characters, line breaks included, with escapes. */
  public static String escapeText(String text) {
    return UNPRINTABLE
        .matcher(text)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    String.format(Locale.ROOT, "\\u%04x", match.group().codePointAt(0))));
  }
}
