package dev.tidemark.peers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testkit.checker.History;
import dev.tidemark.testkit.checker.HistoryEvent;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every write ID equals its commit's ID. Commits 1 and 2 each write the objects 10 and 11. */
class VersionCheckTest {
  private static final long[] BOTH_OIDS = {10, 11};
  private static final long[] NONE = {};

  private final List<HistoryEvent> events = new ArrayList<>();

  @BeforeEach
  void recordTwoCommits() {
    recordCommit(1, NONE, NONE);
    recordCommit(2, BOTH_OIDS, new long[] {1, 1});
  }

  @Test
  void countsOnlyReadsOfVersionsThatWereNeverCurrentTogether() {
    recordAttempt(100, BOTH_OIDS, new long[] {1, 1}, NONE);
    recordAttempt(101, BOTH_OIDS, new long[] {2, 2}, NONE);
    recordAttempt(102, BOTH_OIDS, new long[] {1, 2}, NONE);
    assertThat(runCheck().formatCounts()).endsWith("1 of 3");
    assertThat(runCheck().hasViolation()).isFalse();
  }

  @Test
  void reportsLostUpdate() {
    recordCommit(3, BOTH_OIDS, new long[] {2, 1});
    assertThat(runCheck().hasViolation()).isTrue();
  }

  @Test
  void reportsReadOfUnsavedVersion() {
    recordAttempt(3, BOTH_OIDS, new long[] {2, 2}, BOTH_OIDS);
    recordAttempt(100, BOTH_OIDS, new long[] {3, 3}, NONE);
    assertThat(runCheck().hasViolation()).isTrue();
  }

  private VersionCheck runCheck() {
    return new VersionCheck(List.of(History.of("client", "clock", events)), true);
  }

  private void recordCommit(long id, long[] readOids, long[] readWriteIds) {
    recordAttempt(id, readOids, readWriteIds, BOTH_OIDS);
    events.add(new HistoryEvent.Saved(id, id, 0));
  }

  private void recordAttempt(long id, long[] readOids, long[] readWriteIds, long[] writtenOids) {
    events.add(
        new HistoryEvent.Attempt(
            HistoryEvent.Freshness.DEFAULT,
            0,
            0,
            0,
            0,
            0,
            readOids,
            readWriteIds,
            id,
            writtenOids,
            NONE));
  }
}
