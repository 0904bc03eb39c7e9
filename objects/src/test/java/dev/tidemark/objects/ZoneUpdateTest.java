package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.testing.ExpectedFailure;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A {@code ZonedDateTime} whose zone's rules have changed reads back equal, or throws. */
class ZoneUpdateTest {
  record Meeting(ZonedDateTime start) {}

  @StoredType(name = "Meeting")
  record MeetingText(String start) {}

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
  @ExpectedFailure(bug = 67, message = CAUSE)
  @MethodSource("listContradictedTimes")
  void offsetOfEarlierRulesIsKept(OffsetDateTime time, ZoneId zone) {
    Meeting meeting = convertRecord(new MeetingText(time + "[" + zone + "]"), Meeting.class);
    assertThat(meeting.start().toOffsetDateTime().toString()).isEqualTo(time.toString());
    assertThat(meeting.start().getZone()).isEqualTo(zone);
    assertThat(convertRecord(meeting, Meeting.class)).isEqualTo(meeting);
    assertThat(convertRecord(new Meeting(meeting.start()), MeetingText.class))
        .isEqualTo(new MeetingText(time + "[" + zone + "]"));
  }

  @ParameterizedTest
  @MethodSource("listContradictedTimes")
  void contradictedTimeIsNotReadAsAnotherValue(OffsetDateTime time, ZoneId zone) {
    String text = time + "[" + zone + "]";
    assertThatThrownBy(() -> convertRecord(new MeetingText(text), Meeting.class))
        .isInstanceOf(SchemaException.class)
        .hasMessageContainingAll(CAUSE, text, "Declare it as a String");
  }

  @Test
  void keysThatDifferOnlyInTheirRegionAreNotReadAsEqual() {
    ScheduleText stored =
        new ScheduleText(
            Set.of("2030-06-01T09:00+06:00[Asia/Almaty]", "2030-06-01T09:00+06:00[Asia/Qostanay]"));
    assertThatThrownBy(() -> convertRecord(stored, Schedule.class))
        .isInstanceOf(SchemaException.class)
        .hasMessageContainingAll(CAUSE, "Declare it as a String");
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
