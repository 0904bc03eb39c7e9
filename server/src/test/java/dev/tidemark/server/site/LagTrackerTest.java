package dev.tidemark.server.site;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.server.status.MemberLag;
import dev.tidemark.server.status.ServerStatus;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LagTrackerTest {
  private static final long SECOND_MICROS = 1_000_000;
  private static final long TERM = 7;

  private final LagTracker tracker = new LagTracker();

  @Test
  void lagIsUnknownUntilTheMemberAnswersAndGrowsWhileItIsSilent() {
    tracker.recordStatus(3, null, 100, 10 * SECOND_MICROS, TERM);
    assertThat(tracker.getLag(3)).isEqualTo(new MemberLag(3, "", null, null));

    tracker.recordStatus(3, createStatus(150, 11), 200, 12 * SECOND_MICROS, TERM);
    assertThat(tracker.getLag(3)).isEqualTo(new MemberLag(3, "south", 50L, 1000L));

    tracker.recordStatus(3, null, 900, 20 * SECOND_MICROS, TERM);
    assertThat(tracker.getLag(3)).isEqualTo(new MemberLag(3, "south", 750L, 9000L));
  }

  @Test
  void idleTimeIsNoLag() {
    tracker.recordStatus(3, createStatus(100, 1), 100, 3600 * SECOND_MICROS, TERM);
    assertThat(tracker.getLag(3)).isEqualTo(new MemberLag(3, "south", 0L, 0L));

    tracker.recordStatus(3, createStatus(100, 1), 101, 3601 * SECOND_MICROS, TERM);
    assertThat(tracker.getLag(3)).isEqualTo(new MemberLag(3, "south", 1L, 1000L));
  }

  @Test
  void memberThatLostItsDataLagsByAllOfIt() {
    tracker.recordStatus(3, createStatus(100, 50), 100, 50 * SECOND_MICROS, TERM);

    tracker.recordStatus(3, createStatus(10, 5), 100, 51 * SECOND_MICROS, TERM);

    assertThat(tracker.getLag(3)).isEqualTo(new MemberLag(3, "south", 90L, 46_000L));
  }

  /** A paused standby, or a paused primary that was deposed, later becomes the primary. */
  @ParameterizedTest
  @ValueSource(longs = {LagTracker.NO_TERM, TERM - 2})
  void serverThatLaggedItselfDoesNotConfirmASilentMember(long earlierTerm) {
    tracker.recordStatus(3, createStatus(100, 10), 100, 10 * SECOND_MICROS, earlierTerm);
    tracker.recordStatus(3, null, 100, 40 * SECOND_MICROS, earlierTerm);

    tracker.recordStatus(3, null, 101, 41 * SECOND_MICROS, TERM);

    assertThat(tracker.getLag(3)).isEqualTo(new MemberLag(3, "south", 1L, 31_000L));
  }

  private static ServerStatus createStatus(long commitCount, long lastTidSeconds) {
    return Statuses.createStatus(
        3, "south", Map.of("commitCount", commitCount, "lastTid", lastTidSeconds * SECOND_MICROS));
  }
}
