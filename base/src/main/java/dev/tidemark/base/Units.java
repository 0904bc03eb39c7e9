package dev.tidemark.base;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Sizes and durations as people write them, such as {@code 4GiB}, {@code 1.5 gb} or {@code 5s}. */
public final class Units {
  private record Unit(String name, long factor) {}

  private static final Pattern QUANTITY =
      Pattern.compile("\\h*(\\d{1,19}(?:\\.\\d{1,9})?|\\.\\d{1,9})\\h*(\\p{L}*)\\h*");

  // Both lists descend, and formatting uses the first unit that fits.
  private static final List<Unit> BINARY_SIZE_UNITS =
      List.of(
          new Unit("TiB", 1L << 40),
          new Unit("GiB", 1L << 30),
          new Unit("MiB", 1L << 20),
          new Unit("KiB", 1L << 10),
          new Unit("B", 1));
  private static final List<Unit> DURATION_UNITS =
      List.of(
          new Unit("d", TimeUnit.DAYS.toNanos(1)),
          new Unit("h", TimeUnit.HOURS.toNanos(1)),
          new Unit("m", TimeUnit.MINUTES.toNanos(1)),
          new Unit("s", 1_000_000_000),
          new Unit("ms", 1_000_000),
          new Unit("us", 1_000),
          new Unit("ns", 1));
  private static final List<Unit> SIZE_UNITS =
      Stream.concat(
              BINARY_SIZE_UNITS.stream(),
              Stream.of(
                  new Unit("TB", 1_000_000_000_000L),
                  new Unit("GB", 1_000_000_000),
                  new Unit("MB", 1_000_000),
                  new Unit("KB", 1_000)))
          .toList();

  private Units() {}

  /** Parses a size, in any letter case. Only 0 may omit its unit. */
  public static long parseBytes(String text) {
    String prefix = findUnitName(text).toUpperCase(Locale.ROOT);
    if (prefix.matches("[KMGT]")) {
      throw new IllegalArgumentException(
          "the size '%s' is ambiguous; write %siB for a power of 1024 or %sB for a power of 1000"
              .formatted(text, prefix, prefix));
    }
    return parseQuantity(text, SIZE_UNITS, "size");
  }

  /** Parses a duration, in any letter case except for {@code M}. Only 0 may omit its unit. */
  public static Duration parseDuration(String text) {
    if (findUnitName(text).equals("M")) {
      throw new IllegalArgumentException(
          "the duration '%s' is ambiguous, because M can mean minutes or months; write m for minutes or d for days"
              .formatted(text));
    }
    return Duration.ofNanos(parseQuantity(text, DURATION_UNITS, "duration"));
  }

  /** Formats a size with at most one decimal. */
  public static String formatBytes(long bytes) {
    return formatQuantity(bytes, BINARY_SIZE_UNITS);
  }

  /** Formats a duration with at most one decimal. */
  public static String formatDuration(Duration duration) {
    return duration.isZero()
        ? "0s"
        : formatQuantity(TimeUnit.NANOSECONDS.convert(duration), DURATION_UNITS);
  }

  /** Returns the letters after the number, or the empty string if {@code text} is no quantity. */
  private static String findUnitName(String text) {
    Matcher matcher = QUANTITY.matcher(text.strip());
    return matcher.matches() ? matcher.group(2) : "";
  }

  private static long parseQuantity(String text, List<Unit> units, String kind) {
    Matcher matcher = QUANTITY.matcher(text.strip());
    if (matcher.matches()) {
      BigDecimal number = new BigDecimal(matcher.group(1));
      String unitName = matcher.group(2);
      for (Unit unit : units) {
        if (unit.name().equalsIgnoreCase(unitName)
            || (unitName.isEmpty() && number.signum() == 0)) {
          BigDecimal value = number.multiply(BigDecimal.valueOf(unit.factor()));
          if (value.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
            throw new IllegalArgumentException("the " + kind + " '" + text + "' is too large");
          }
          // Many settings give 0 a special meaning, so rounding must not produce it.
          if (value.signum() > 0 && value.longValue() == 0) {
            throw new IllegalArgumentException("the " + kind + " '" + text + "' rounds to 0");
          }
          return value.longValue();
        }
      }
    }
    throw new IllegalArgumentException(
        "'"
            + text
            + "' is not a "
            + kind
            + "; expected a number and one of the units "
            + String.join(", ", units.stream().map(Unit::name).toList()));
  }

  private static String formatQuantity(long value, List<Unit> units) {
    Unit unit =
        units.stream()
            .filter(candidate -> Math.abs(value) >= candidate.factor())
            .findFirst()
            .orElse(units.getLast());
    return String.format(Locale.ROOT, "%.1f", (double) value / unit.factor()).replace(".0", "")
        + unit.name();
  }
}
