package dev.tidemark.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Limits;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OidHistoryTest {
  private static final Duration CLOCK_ERROR = Duration.ofMinutes(40);

  /** Clients take all that they may at random times, over seconds or over decades. */
  @ParameterizedTest
  @ValueSource(longs = {1, 1000, 60_000, 86_400_000, 2_000_000_000})
  void restoreOfAnyEarlierStateStartsAboveEveryIssuedOid(long maxTickMillis) {
    Random random = new Random(maxTickMillis);
    long nextOid = random.nextLong(1, Limits.MAX_CLAIMED_OID);
    OidHistory history = OidHistory.createAt(nextOid);
    Instant now = Instant.EPOCH;
    List<DataEnd> backups = new ArrayList<>();
    for (int tick = 0; tick < 1000; tick++) {
      long elapsedMillis = 1 + random.nextLong(maxTickMillis);
      now = now.plusMillis(elapsedMillis);
      // Late in the interval, as when the primary was paused for all of it.
      backups.add(new DataEnd(1, 1, 1, nextOid, now));
      nextOid = random.nextBoolean() ? nextOid : Math.max(nextOid, history.computeClientEndOid());
      history = history.advance(elapsedMillis, nextOid);
      nextOid = random.nextBoolean() ? nextOid : Math.max(nextOid, history.computeClientEndOid());

      Instant restoreTime = now.minus(CLOCK_ERROR);
      assertThat(
              backups.stream()
                  .mapToLong(end -> end.computeFirstOid(restoreTime))
                  .min()
                  .orElseThrow())
          .isGreaterThanOrEqualTo(nextOid);
    }
  }

  @Test
  void bulkLoadGetsHalfABillionOidsAtOnceAndThenMostOfTheMarginsGrowth() {
    OidHistory history = OidHistory.createAt(1);
    assertThat(history.computeClientEndOid()).isGreaterThan(500_000_000);
    long nextOid = 1;
    for (int second = 0; second < 86_400; second++) {
      nextOid = Math.max(nextOid, history.computeClientEndOid());
      history = history.advance(1000, nextOid);
    }

    assertThat(nextOid).isGreaterThan(500_000_000 + 86_400 * 170_000L);
  }

  @Test
  void yearsOfSteadyAllocationsAreNotLimitedAndNeedFewSamples() {
    OidHistory history = OidHistory.createAt(1);
    long nextOid = 1;
    for (int hour = 0; hour < 5 * 365 * 24; hour++) {
      nextOid += 3000 * 3600;
      assertThat(nextOid).isLessThan(history.computeClientEndOid());
      history = history.advance(Duration.ofHours(1).toMillis(), nextOid);
    }

    assertThat(history.samples()).hasSizeLessThan(200);
  }

  @Test
  void checkpointKeepsTheHistoryButASuccessorStartsItsOwn() {
    ReplicatedState state = ReplicatedState.createEmpty(new UUID(1, 1));
    state.oidHistory = OidHistory.createAt(1).advance(1000, 50).advance(2000, 70);

    assertThat(CheckpointCodec.decode(CheckpointCodec.encode(state)).getOidHistory())
        .isEqualTo(state.oidHistory);
    DataEnd end = new DataEnd(1, 1, 1, 70, Instant.EPOCH);
    ReplicatedState successor = state.createSuccessor(end, new UUID(2, 2), Instant.EPOCH);
    assertThat(successor.getOidHistory().isStarted()).isFalse();
  }
}
