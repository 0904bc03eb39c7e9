package dev.tidemark.server.commit.validation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.server.commit.lock.MapFootprint;
import dev.tidemark.server.commit.lock.RandomMapWrite;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentKeysTest {
  private final SplittableRandom random = new SplittableRandom(1);

  /** The write at index N has the TID N + 1. */
  private final List<RandomMapWrite> history = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 200, 3_000, 40_000})
  void reportsExactlyTheConflictsAboveItsFloorAndNoFalseOneBelow(int capacityBytes) {
    RecentKeys recentKeys = new RecentKeys(capacityBytes, capacityBytes);
    for (int step = 0; step < 20_000; step++) {
      recordWrites(recentKeys, 1);
      RandomMapWrite vote = RandomMapWrite.create(random);
      int snapshotTid = Math.max(0, history.size() - random.nextInt(1 << random.nextInt(9)));
      boolean expected =
          IntStream.range(snapshotTid, history.size())
              .anyMatch(index -> vote.conflictsWith(history.get(index)));
      boolean actual =
          recentKeys.viewAllWrites().findConflictTid(vote.footprint(), snapshotTid) > snapshotTid;
      if (actual || snapshotTid >= recentKeys.getFloorTid()) {
        assertThat(actual).as("step %s", step).isEqualTo(expected);
      }
    }
    // A write takes at least 128 bytes, and these take under 400.
    assertThat(history.size() - recentKeys.getFloorTid())
        .isBetween(capacityBytes / 400L, 10 + capacityBytes / 64L);
  }

  @Test
  void pinKeepsTheFloorDownUntilItsOwnBound() {
    RecentKeys recentKeys = new RecentKeys(5_000, 500_000);
    recordWrites(recentKeys, 100);
    RecentKeys.Pin pin = recentKeys.pinAfter(100);
    RecentKeys.Pin laterPin = recentKeys.pinAfter(100);
    recentKeys.unpin(pin);
    recordWrites(recentKeys, 1_000);
    assertThat(recentKeys.getFloorTid()).isBetween(90L, 100L);

    recordWrites(recentKeys, 5_000);
    assertThat(recentKeys.getFloorTid()).isBetween(1_000L, 5_000L);

    recentKeys.unpin(laterPin);
    recordWrites(recentKeys, 100);
    assertThat(recentKeys.getFloorTid()).isGreaterThan(history.size() - 100L);
  }

  @Test
  void handoverAtAnOldTidConflictsOnlyWithOlderSnapshots() {
    RecentKeys recentKeys = new RecentKeys(40_000, 40_000);
    recordWrites(recentKeys, 50);
    recentKeys.recordEveryKey(20, 7);
    recordWrites(recentKeys, 50);
    MapFootprint vote =
        MapFootprint.createFromWrite(7, false, history.getFirst().footprint().write());

    assertThat(recentKeys.viewAllWrites().findConflictTid(vote, 19)).isEqualTo(20);
    assertThat(recentKeys.viewAllWrites().findConflictTid(vote, 20)).isZero();
  }

  private void recordWrites(RecentKeys recentKeys, int count) {
    for (int index = 0; index < count; index++) {
      history.add(RandomMapWrite.create(random));
      recentKeys.recordWrite(history.size(), history.getLast().footprint());
    }
  }
}
