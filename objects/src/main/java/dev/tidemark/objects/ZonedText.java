package dev.tidemark.objects;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;

/**
 * Converts between a {@link ZonedDateTime} and its stored text. No instance can have an offset that
 * the current rules of its zone contradict. Such a text is read with its offset as the zone, which
 * keeps its instant and local time, and that instance is written as the same text again.
 */
final class ZonedText {
  /** A weak identity map, as for {@link UnknownFields}. */
  private static final Cache<ZonedDateTime, String> TEXT_BY_INSTANCE =
      Caffeine.newBuilder().weakKeys().build();

  private ZonedText() {}

  static ZonedDateTime parseText(String text) {
    ZonedDateTime parsed = ZonedDateTime.parse(text);
    if (parsed.getZone() instanceof ZoneOffset || parsed.toString().equals(text)) {
      return parsed;
    }
    OffsetDateTime stored = OffsetDateTime.parse(text, DateTimeFormatter.ISO_ZONED_DATE_TIME);
    if (stored.getOffset().equals(parsed.getOffset())) {
      return parsed;
    }
    ZonedDateTime fixed = stored.toZonedDateTime();
    TEXT_BY_INSTANCE.put(fixed, stored + "[" + parsed.getZone() + "]");
    return fixed;
  }

  static String formatText(ZonedDateTime value) {
    String stored = TEXT_BY_INSTANCE.getIfPresent(value);
    return stored == null ? value.toString() : stored;
  }
}
