package dev.tidemark.server.config;

import dev.tidemark.base.Units;
import dev.tidemark.base.io.PathNames;
import dev.tidemark.transport.Addresses;
import java.time.Duration;
import java.util.Locale;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One configuration key.
 *
 * @param name the dotted TOML key
 * @param parser throws an {@link IllegalArgumentException} that says what is allowed
 * @param defaultValue null if the key is required, or its default depends on other keys
 */
public record Setting<T>(
    String name, Class<T> type, Function<String, T> parser, @Nullable T defaultValue) {
  static Setting<String> createText(String name) {
    return new Setting<>(
        name,
        String.class,
        text -> check(!text.isEmpty(), PathNames.checkNotUrl(text), text, "a path"),
        null);
  }

  static Setting<String> createAddress(String name) {
    return new Setting<>(name, String.class, text -> Addresses.format(Addresses.parse(text)), null);
  }

  static Setting<UUID> createUuid(String name) {
    return new Setting<>(
        name,
        UUID.class,
        text ->
            UUID.fromString(
                check(
                    text.matches("\\p{XDigit}{8}(-\\p{XDigit}{4}){4}\\p{XDigit}{8}"),
                    text,
                    text,
                    "a UUID")),
        null);
  }

  static Setting<Boolean> createBoolean(String name, boolean defaultValue) {
    return new Setting<>(
        name,
        Boolean.class,
        text -> check(text.matches("(?i)true|false"), Boolean.valueOf(text), text, "true or false"),
        defaultValue);
  }

  static Setting<Integer> createInteger(
      String name, @Nullable Integer defaultValue, int minimum, int maximum) {
    Function<String, Integer> parser =
        text -> {
          int value = text.matches("\\d{1,9}") ? Integer.parseInt(text) : -1;
          return check(
              value >= minimum && value <= maximum,
              value,
              text,
              "an integer from " + minimum + " to " + maximum);
        };
    return new Setting<>(name, Integer.class, parser, defaultValue);
  }

  static Setting<Long> createSize(String name, long defaultBytes, String minimum, String maximum) {
    return new Setting<>(
        name, Long.class, restrictRange(Units::parseBytes, minimum, maximum), defaultBytes);
  }

  static Setting<Duration> createDuration(
      String name, Duration defaultValue, String minimum, String maximum) {
    return new Setting<>(
        name, Duration.class, restrictRange(Units::parseDuration, minimum, maximum), defaultValue);
  }

  /** Returns a choice as it is written in the configuration. */
  public static String formatChoice(Enum<?> choice) {
    return choice.name().toLowerCase(Locale.ROOT);
  }

  private static <T extends Comparable<T>> Function<String, T> restrictRange(
      Function<String, T> parser, String minimum, String maximum) {
    return text -> {
      T value = parser.apply(text);
      boolean inRange =
          value.compareTo(parser.apply(minimum)) >= 0
              && value.compareTo(parser.apply(maximum)) <= 0;
      return check(inRange, value, text, minimum + " to " + maximum);
    };
  }

  private static <T> T check(boolean valid, T value, String text, String expected) {
    if (!valid) {
      throw createError(text, expected);
    }
    return value;
  }

  private static IllegalArgumentException createError(String text, String expected) {
    return new IllegalArgumentException("'" + text + "' is not allowed; expected " + expected);
  }
}
