package dev.tidemark.server.commit.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.CommitTime;
import dev.tidemark.protocol.Tids;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest {
  private static final long START_MICROS = 1_800_000_000_000_000L;
  private static final long HOUR_MICROS = 3_600_000_000L;
  private static final long YEAR_MICROS = 365 * 24 * HOUR_MICROS;

  private final long[] wallErrorMicros = new long[4];
  private final long[] monotonicErrorMicros = new long[4];
  private List<Integer> voterIds = List.of(0, 1, 2);
  private long elapsedMicros;
  private List<ClusterClock> clocks = IntStream.range(0, 4).mapToObj(this::createClock).toList();

  @ParameterizedTest
  @ValueSource(longs = {YEAR_MICROS, -HOUR_MICROS, 2_000_000, -2_000_000})
  void primaryIgnoresItsOwnWrongClockWithOneVoterDown(long errorMicros) {
    exchangeBarriers(0, 1, 2, 1, 2);
    wallErrorMicros[0] = errorMicros;
    for (int second = 0; second < 3600; second++) {
      assertTimeIsCorrect(0);
      advanceTime(Duration.ofSeconds(1));
      exchangeBarriers(0, 1);
    }
    wallErrorMicros[0] = 0;
    assertTimeIsCorrect(0);
  }

  @ParameterizedTest
  @ValueSource(longs = {YEAR_MICROS, -HOUR_MICROS})
  void newPrimaryWithAWrongClockKeepsItsPredecessorsTime(long errorMicros) {
    wallErrorMicros[1] = errorMicros;
    exchangeBarriers(0, 1, 2, 1, 2);
    advanceTime(Duration.ofSeconds(5));

    assertThat(clocks.get(1).readCommitTime())
        .isEqualTo(new CommitTime(getTrueMicros(), getTrueMicros() + errorMicros));
    exchangeBarriers(1, 2);
    assertTimeIsCorrect(1);
  }

  @Test
  void timeIsUnknownAfterAStartUntilAMajorityOfVotersAgrees() {
    wallErrorMicros[0] = YEAR_MICROS;
    wallErrorMicros[3] = YEAR_MICROS;
    exchangeBarriers(0, 0, 1, 3);
    assertThat(clocks.getFirst().readCommitTime()).isEqualTo(CommitTime.UNKNOWN);

    exchangeBarriers(0, 2, 2);
    assertTimeIsCorrect(0);
  }

  @Test
  void followsAStepOfTheMajority() {
    exchangeBarriers(0, 1, 2);
    wallErrorMicros[1] = HOUR_MICROS;
    wallErrorMicros[2] = HOUR_MICROS;
    exchangeBarriers(0, 1, 2, 1, 2);

    assertThat(clocks.getFirst().readCommitTime())
        .isEqualTo(CommitTime.createExact(getTrueMicros() + HOUR_MICROS));
  }

  @Test
  void majorityStopsAGradualDriftOfThePrimary() {
    for (int second = 0; second < 1000; second++) {
      advanceTime(Duration.ofSeconds(1));
      wallErrorMicros[0] += 50_000;
      exchangeBarriers(0, 1, 2);
      assertThat(clocks.getFirst().readCommitTime().micros() - getTrueMicros())
          .isBetween(0L, ClusterClock.TOLERANCE_MICROS);
    }
  }

  /** Generates drifts and steps of one voter's clocks, while a second voter is down or running. */
  @Test
  void recordedTimesBoundTheTrueTimeWhileOneVoterHasWrongClocks() {
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Arrays.fill(wallErrorMicros, 0);
      Arrays.fill(monotonicErrorMicros, 0);
      clocks = IntStream.range(0, 4).mapToObj(this::createClock).toList();
      exchangeBarriers(0, 1, 2, 1, 2);
      int faultyId = random.nextInt(2);
      int[] senderIds = random.nextInt(4) == 0 ? new int[] {1, 2} : new int[] {1};
      long driftMicros = random.nextLong(-83_000, 83_000);
      boolean slewsMonotonicClock = random.nextBoolean();
      for (int second = 0; second < 300; second++) {
        advanceTime(Duration.ofSeconds(1));
        wallErrorMicros[faultyId] += driftMicros;
        monotonicErrorMicros[faultyId] += slewsMonotonicClock ? driftMicros : 0;
        if (random.nextInt(200) == 0) {
          wallErrorMicros[faultyId] += random.nextLong(-HOUR_MICROS, HOUR_MICROS);
        }
        exchangeBarriers(0, senderIds);
        CommitTime time = clocks.getFirst().readCommitTime();
        if (time.isKnown() || senderIds.length == 2) {
          assertThat(getTrueMicros())
              .as("the true time in second %s of seed %s", second, seed)
              .isBetween(
                  time.getEarliestMicros() - ClusterClock.TOLERANCE_MICROS,
                  time.getLatestMicros() + ClusterClock.TOLERANCE_MICROS);
        }
      }
    }
  }

  @Test
  void timeStaysExactWhileThePrimarysWallClockDriftsWithOneVoterDown() {
    exchangeBarriers(0, 1, 2, 1, 2);
    for (int second = 0; second < 1000; second++) {
      advanceTime(Duration.ofSeconds(1));
      wallErrorMicros[0] -= 80_000;
      exchangeBarriers(0, 1);
      CommitTime time = clocks.getFirst().readCommitTime();
      assertThat(time.isDisputed()).isFalse();
      assertThat(getTrueMicros() - time.micros()).isBetween(0L, ClusterClock.TOLERANCE_MICROS);
    }
  }

  @Test
  void ignoresReadingsThatWaitedForAPausedPrimary() {
    exchangeBarriers(0, 1, 2);
    long sentMicros = getTrueMicros();
    advanceTime(Duration.ofSeconds(10));
    clocks.getFirst().recordReading(1, sentMicros, sentMicros);
    clocks.getFirst().recordReading(2, sentMicros, sentMicros);

    assertTimeIsCorrect(0);
  }

  @Test
  void standaloneServerRecordsBothTimesUntilAStepHasLasted() {
    voterIds = List.of(0);
    assertTimeIsCorrect(0);
    wallErrorMicros[0] = YEAR_MICROS;
    advanceTime(Duration.ofMinutes(9));
    assertThat(clocks.getFirst().readCommitTime())
        .isEqualTo(new CommitTime(getTrueMicros(), getTrueMicros() + YEAR_MICROS));
    wallErrorMicros[0] = 0;
    assertTimeIsCorrect(0);

    wallErrorMicros[0] = HOUR_MICROS;
    advanceTime(Duration.ofMinutes(9));
    assertThat(clocks.getFirst().readCommitTime().isDisputed()).isTrue();
    advanceTime(Duration.ofMinutes(2));
    assertThat(clocks.getFirst().readCommitTime())
        .isEqualTo(CommitTime.createExact(getTrueMicros() + HOUR_MICROS));
  }

  @Test
  void onlyAStandaloneServerRecordsTheClientsTimeAndAddsTheLockWait() {
    ClusterClock clock = clocks.getFirst();
    long receivedNanos = getNanos();
    advanceTime(Duration.ofSeconds(5));
    assertThat(clock.computeClientMicros(START_MICROS, receivedNanos)).isZero();

    voterIds = List.of(0);
    assertThat(clock.computeClientMicros(START_MICROS, receivedNanos)).isEqualTo(getTrueMicros());
    assertThat(clock.computeClientMicros(0, receivedNanos)).isZero();
  }

  private ClusterClock createClock(int memberId) {
    return new ClusterClock(
        () -> Tids.toInstant(getTrueMicros() + wallErrorMicros[memberId]),
        () -> getNanos() + 1000 * monotonicErrorMicros[memberId],
        memberId,
        () -> voterIds);
  }

  private void exchangeBarriers(int primaryId, int... senderIds) {
    ClusterClock primary = clocks.get(primaryId);
    for (int senderId : senderIds) {
      ClusterClock sender = clocks.get(senderId);
      primary.recordReading(senderId, sender.getWallMicros(), sender.getClusterMicros());
      sender.adoptPrimaryTime(
          primary.getClusterMicros(), getNanos() + 1000 * monotonicErrorMicros[senderId]);
    }
  }

  private void assertTimeIsCorrect(int primaryId) {
    assertThat(clocks.get(primaryId).readCommitTime())
        .isEqualTo(CommitTime.createExact(getTrueMicros()));
  }

  private void advanceTime(Duration duration) {
    elapsedMicros += duration.toNanos() / 1000;
  }

  private long getTrueMicros() {
    return START_MICROS + elapsedMicros;
  }

  /** Overflows after a second, as a monotonic clock may. */
  private long getNanos() {
    return Long.MAX_VALUE - 1_000_000_000 + 1000 * elapsedMicros;
  }
}
