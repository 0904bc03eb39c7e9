package dev.tidemark.objects.codec;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * Parses the usual result of {@link Instant#toString}. {@link Instant#parse} took 40% of the time
 * to decode an article (journal/declared-indexes.md).
 */
public final class InstantText {
  private static final String PATTERN = "0000-00-00T00:00:00.000000000";
  private static final int FRACTION_START = PATTERN.indexOf('.') + 1;

  private InstantText() {}

  /**
   * Returns the instant whose {@code toString} is exactly {@code text}, or null if there is none
   * with a year of four digits.
   */
  public static @Nullable Instant parseCanonical(String text) {
    int end = text.length() - 1;
    int fractionDigits = end - FRACTION_START;
    boolean hasFraction = fractionDigits == 3 || fractionDigits == 6 || fractionDigits == 9;
    if (hasFraction ? text.endsWith("000Z") : fractionDigits != -1) {
      return null;
    }
    if (text.charAt(end) != 'Z' || !matchesPattern(text, end)) {
      return null;
    }
    int nanos = hasFraction ? Integer.parseInt(text, FRACTION_START, end, 10) : 0;
    for (int index = end; index < PATTERN.length(); index++) {
      nanos *= 10;
    }
    try {
      return LocalDateTime.of(
              100 * parsePair(text, 0) + parsePair(text, 2),
              parsePair(text, 5),
              parsePair(text, 8),
              parsePair(text, 11),
              parsePair(text, 14),
              parsePair(text, 17),
              nanos)
          .toInstant(ZoneOffset.UTC);
    } catch (DateTimeException _) {
      return null;
    }
  }

  private static boolean matchesPattern(String text, int end) {
    for (int index = 0; index < end; index++) {
      char expected = PATTERN.charAt(index);
      char actual = text.charAt(index);
      if (expected == '0' ? actual < '0' || actual > '9' : actual != expected) {
        return false;
      }
    }
    return true;
  }

  private static int parsePair(String text, int offset) {
    return 10 * (text.charAt(offset) - '0') + text.charAt(offset + 1) - '0';
  }
}
