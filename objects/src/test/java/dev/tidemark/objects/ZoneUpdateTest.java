package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.ExpectedFailure;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A {@code ZonedDateTime} keeps its instant and local time after its zone's rules have changed. */
class ZoneUpdateTest {
  record Meeting(ZonedDateTime start) {}

  @StoredType(name = "Meeting")
  record MeetingText(String start) {}

  @ParameterizedTest
  @CsvSource({
    "2030-06-01T09:00+06:00, Asia/Almaty",
    "2023-07-01T00:00-05:00, America/Mexico_City",
    "2020-03-29T02:30:59.000000001+01:00, Europe/Berlin",
    "-0001-12-31T23:59:58+00:19:32, Europe/Berlin"
  })
  void offsetOfEarlierRulesIsKept(OffsetDateTime time, ZoneId zone) {
    byte[] stored =
        new ObjectCodec(List.of(MeetingText.class))
            .encodeObject(new MeetingText(time + "[" + zone + "]"), null)
            .data();
    ObjectCodec codec = new ObjectCodec(List.of(Meeting.class));
    Meeting meeting = (Meeting) codec.decodeObject(1, stored).value();
    assertThat(meeting.start().toOffsetDateTime().toString()).isEqualTo(time.toString());
    assertThat(
            new ObjectCodec(List.of(MeetingText.class))
                .decodeObject(1, codec.encodeObject(new Meeting(meeting.start()), null).data())
                .value())
        .isEqualTo(new MeetingText(time + "[" + zone + "]"));
    assertThat(codec.decodeObject(1, codec.encodeObject(meeting, null).data()).value())
        .isEqualTo(meeting);
  }

  @Test
  @ExpectedFailure(bug = 67, message = "the region of a contradicted offset")
  void regionOfEarlierRulesIsKept() {
    byte[] stored =
        new ObjectCodec(List.of(MeetingText.class))
            .encodeObject(new MeetingText("2030-06-01T09:00+06:00[Asia/Almaty]"), null)
            .data();
    Meeting meeting =
        (Meeting) new ObjectCodec(List.of(Meeting.class)).decodeObject(1, stored).value();
    assertThat(meeting.start().getZone())
        .as("the region of a contradicted offset")
        .isEqualTo(ZoneId.of("Asia/Almaty"));
  }
}
