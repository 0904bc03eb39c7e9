package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** After its zone's rules have changed, a time reads back equal, or throws with the remedy. */
class ZoneUpdateTest {
  record Meeting(ZonedDateTime start) {}

  @StoredType(name = "Meeting")
  record MeetingText(String start) {}

  @StoredType(name = "Meeting")
  record StableMeeting(ZonedTimestamp start) {}

  record Schedule(Set<ZonedDateTime> starts) {}

  @StoredType(name = "Schedule")
  record ScheduleText(Set<String> starts) {}

  private static final String CAUSE = "the time-zone database contradicts";

  static List<Arguments> listContradictedTimes() {
    return List.of(
        Arguments.of("2030-06-01T09:00+06:00", "Asia/Almaty"),
        Arguments.of("2023-07-01T00:00-05:00", "America/Mexico_City"),
        Arguments.of("2020-03-29T02:30:59.000000001+01:00", "Europe/Berlin"),
        Arguments.of("-0001-12-31T23:59:58+00:19:32", "Europe/Berlin"));
  }

  @ParameterizedTest
  @MethodSource("listContradictedTimes")
  void offsetOfEarlierRulesIsKept(OffsetDateTime time, ZoneId zone) {
    MeetingText stored = new MeetingText(time + "[" + zone + "]");
    StableMeeting meeting = convertRecord(stored, StableMeeting.class);
    assertThat(meeting.start().getLocalDateTime()).isEqualTo(time.toLocalDateTime());
    assertThat(meeting.start().getOffset()).isEqualTo(time.getOffset());
    assertThat(meeting.start().getZoneId()).isEqualTo(zone.getId());
    assertThat(convertRecord(meeting, StableMeeting.class)).isEqualTo(meeting);
    assertThat(convertRecord(meeting, MeetingText.class)).isEqualTo(stored);
  }

  @Test
  void applicationChoosesBetweenTheLocalTimeAndTheInstant() {
    ZonedTimestamp start = ZonedTimestamp.parse("2025-06-01T09:00+06:00[Asia/Almaty]");
    assertThat(start.resolveLocalTime()).hasToString("2025-06-01T09:00+05:00[Asia/Almaty]");
    assertThat(start.resolveInstant()).hasToString("2025-06-01T08:00+05:00[Asia/Almaty]");
    assertThat(start.toInstant()).hasToString("2025-06-01T03:00:00Z");
  }

  @Test
  void zoneOfALaterDatabaseIsKept() {
    MeetingText stored = new MeetingText("2030-06-01T09:00-03:00[America/New_Zone]");
    assertThat(convertRecord(convertRecord(stored, StableMeeting.class), MeetingText.class))
        .isEqualTo(stored);
    assertThatThrownBy(() -> convertRecord(stored, Meeting.class))
        .hasMessageContainingAll("lacks the zone", "Declare it as a ZonedTimestamp");
  }

  @Test
  void componentChangesBetweenBothTypes() {
    // The second 02:30 of Berlin's autumn differs from the first only in its offset.
    Instant instant = Instant.parse("2020-10-25T01:30:00Z");
    Set<String> zoneIds = new HashSet<>(ZoneId.getAvailableZoneIds());
    zoneIds.addAll(List.of("Z", "+05:30", "-00:19:32", "UT", "GMT+01:00"));
    for (String zoneId : zoneIds) {
      Meeting meeting = new Meeting(instant.atZone(ZoneId.of(zoneId)));
      StableMeeting stable = convertRecord(meeting, StableMeeting.class);
      assertThat(stable.start()).isEqualTo(ZonedTimestamp.from(meeting.start()));
      assertThat(convertRecord(stable, Meeting.class)).isEqualTo(meeting);
    }
  }

  @ParameterizedTest
  @MethodSource("listContradictedTimes")
  void contradictedTimeIsNotReadAsAnotherValue(OffsetDateTime time, ZoneId zone) {
    String text = time + "[" + zone + "]";
    assertThatThrownBy(() -> convertRecord(new MeetingText(text), Meeting.class))
        .isInstanceOf(SchemaException.class)
        .hasMessageContainingAll(CAUSE, text, "Declare it as a ZonedTimestamp");
  }

  @Test
  void keysThatDifferOnlyInTheirRegionAreNotReadAsEqual() {
    ScheduleText stored =
        new ScheduleText(
            Set.of("2030-06-01T09:00+06:00[Asia/Almaty]", "2030-06-01T09:00+06:00[Asia/Qostanay]"));
    assertThatThrownBy(() -> convertRecord(stored, Schedule.class))
        .isInstanceOf(SchemaException.class)
        .hasMessageContainingAll(CAUSE, "Declare it as a ZonedTimestamp");
  }

  @Test
  void storedTimeIsReadableAsAString() {
    String text = "2020-06-01T09:00+06:00[Asia/Almaty]";
    assertThat(convertRecord(new Meeting(ZonedDateTime.parse(text)), MeetingText.class))
        .isEqualTo(new MeetingText(text));
  }

  private static <T> T convertRecord(Record value, Class<T> targetType) {
    byte[] stored = new ObjectCodec(List.of(value.getClass())).encodeObject(value, null).data();
    return targetType.cast(new ObjectCodec(List.of(targetType)).decodeObject(1, stored).value());
  }
}
