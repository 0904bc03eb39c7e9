package dev.tidemark.objects;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A local time, an offset and a zone ID, which stay as they were stored whatever the time-zone
 * database says. A {@link ZonedDateTime} cannot exist once an update contradicts its offset, or
 * where its zone is unknown. Both are stored as the same text, so a component can change from one
 * to the other. Immutable.
 */
public final class ZonedTimestamp {
  /** The group of a region has the syntax that {@link ZoneId#of} accepts. */
  private static final Pattern TEXT_PATTERN =
      Pattern.compile("([^\\[]+)(?:\\[([A-Za-z][A-Za-z0-9~/._+:-]+)])?");

  private final OffsetDateTime time;
  private final String zoneId;

  private ZonedTimestamp(OffsetDateTime time, String zoneId) {
    this.time = time;
    this.zoneId = zoneId;
  }

  public static ZonedTimestamp from(ZonedDateTime time) {
    return new ZonedTimestamp(time.toOffsetDateTime(), time.getZone().getId());
  }

  /**
   * Parses the format of {@link #toString}, without consulting the time-zone database.
   *
   * @throws DateTimeException if {@code text} has another format
   */
  public static ZonedTimestamp parse(String text) {
    Matcher matcher = TEXT_PATTERN.matcher(text);
    if (!matcher.matches()) {
      throw new DateTimeException(
          "Expected a time such as 2030-06-01T09:00+02:00[Europe/Berlin], found " + text);
    }
    OffsetDateTime time = OffsetDateTime.parse(matcher.group(1));
    String region = matcher.group(2);
    return new ZonedTimestamp(time, region != null ? region : time.getOffset().getId());
  }

  public LocalDateTime getLocalDateTime() {
    return time.toLocalDateTime();
  }

  public ZoneOffset getOffset() {
    return time.getOffset();
  }

  public String getZoneId() {
    return zoneId;
  }

  /** Returns the instant that the stored local time and offset give. */
  public Instant toInstant() {
    return time.toInstant();
  }

  /**
   * Applies the zone's current rules to the stored local time, as suits an appointment. The stored
   * offset decides an overlap, and a time in a gap moves forward by the gap's length.
   *
   * @throws DateTimeException if this JVM does not know the zone
   */
  public ZonedDateTime resolveLocalTime() {
    return time.atZoneSimilarLocal(ZoneId.of(zoneId));
  }

  /**
   * Applies the zone's current rules to the stored instant, as suits a past event.
   *
   * @throws DateTimeException if this JVM does not know the zone
   */
  public ZonedDateTime resolveInstant() {
    return time.atZoneSameInstant(ZoneId.of(zoneId));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ZonedTimestamp timestamp
        && time.equals(timestamp.time)
        && zoneId.equals(timestamp.zoneId);
  }

  @Override
  public int hashCode() {
    return 31 * time.hashCode() + zoneId.hashCode();
  }

  /** Returns the text of {@link ZonedDateTime#toString}. */
  @Override
  public String toString() {
    return zoneId.equals(time.getOffset().getId()) ? time.toString() : time + "[" + zoneId + "]";
  }
}
