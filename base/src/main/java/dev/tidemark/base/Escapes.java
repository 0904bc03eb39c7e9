package dev.tidemark.base;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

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

  /**
   * Escapes the same characters as {@link #escapeText} in a JSON document, without changing its
   * value. JSON has those below U+0020 only between tokens, so they stay.
   */
  public static String escapeJson(String json) {
    return UNPRINTABLE
        .matcher(json)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    match.group().charAt(0) < ' ' ? match.group() : escapeChars(match.group())));
  }

  private static String escapeChars(String text) {
    return text.chars()
        .mapToObj(unit -> String.format(Locale.ROOT, "\\u%04x", unit))
        .collect(Collectors.joining());
  }
}
