package dev.tidemark.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.CommitTime;
import dev.tidemark.protocol.Tids;
import dev.tidemark.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest {
  private static final long START_MICROS = 1_800_000_000_000_000L;
  private static final long HOUR_MICROS = 3_600_000_000L;
  private static final long YEAR_MICROS = 365 * 24 * HOUR_MICROS;
  private static final List<Long> CLOCK_ERRORS_MICROS =
      List.of(
          -YEAR_MICROS,
          -72 * HOUR_MICROS,
          -8_000_000L,
          0L,
          8_000_000L,
          72 * HOUR_MICROS,
          YEAR_MICROS);

  private final long[] wallErrorMicros = new long[4];
  private List<Integer> voterIds = List.of(0, 1, 2);
  private long elapsedMicros;
  private final List<ClusterClock> clocks =
      IntStream.range(0, 4).mapToObj(this::createClock).toList();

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

  @ParameterizedTest
  @ValueSource(longs = {-12_000_000, -4_000_000})
  void standaloneServerRecordsAClientsTimeAfterAStep(long steppedErrorMicros) {
    voterIds = List.of(0);
    ClusterClock clock = clocks.getFirst();
    wallErrorMicros[0] = -20_000_000;
    var _ = clock.readCommitTime();
    clock
        .getClientClocks()
        .recordReading(
            "client", new ClientClocks.Reading(START_MICROS, -1, getNanos(), getNanos()));

    wallErrorMicros[0] = steppedErrorMicros;

    assertThat(clock.readCommitTime())
        .isEqualTo(new CommitTime(START_MICROS - 20_000_000, START_MICROS, true));
  }

  @Test
  void earlierAlternativeIsAClientsUnlessTheWallClockAgreesWithIt() {
    voterIds = List.of(0);
    ClusterClock clock = clocks.getFirst();
    wallErrorMicros[0] = YEAR_MICROS;
    clock
        .getClientClocks()
        .recordReading(
            "client", new ClientClocks.Reading(START_MICROS, -1, getNanos(), getNanos()));
    assertThat(clock.readCommitTime())
        .isEqualTo(new CommitTime(START_MICROS + YEAR_MICROS, START_MICROS, true));

    wallErrorMicros[0] = 0;
    assertThat(clock.readCommitTime())
        .isEqualTo(new CommitTime(START_MICROS + YEAR_MICROS, START_MICROS, false));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clientBetweenBothTimesDisputesAWallClockThatWasSetBack(boolean hasCorrectClient) {
    voterIds = List.of(0);
    ClusterClock clock = clocks.getFirst();
    ClientClocks clients = clock.getClientClocks();
    wallErrorMicros[0] = YEAR_MICROS;
    var _ = clock.readCommitTime();
    clients.recordReading(
        "local",
        new ClientClocks.Reading(START_MICROS + YEAR_MICROS, getNanos(), getNanos(), getNanos()));
    if (hasCorrectClient) {
      clients.recordReading(
          "remote", new ClientClocks.Reading(START_MICROS, -1, getNanos(), getNanos()));
    }

    wallErrorMicros[0] = -8_000_000;

    assertThat(clock.readCommitTime())
        .isEqualTo(
            new CommitTime(START_MICROS + YEAR_MICROS, START_MICROS - 8_000_000, hasCorrectClient));
  }

  @Test
  void firstCommitAfterAMachinePauseHasNoUndisputedEarlierTime() {
    voterIds = List.of(0);
    ClusterClock clock = clocks.getFirst();
    clock
        .getClientClocks()
        .recordReading(
            "client", new ClientClocks.Reading(START_MICROS, -1, getNanos(), getNanos()));
    assertTimeIsCorrect(0);
    // The pause stops the server's wall clock and monotonic clock, so elapsedMicros stays 0.
    long resumeMicros = START_MICROS + 4_000_000;
    clock
        .getClientClocks()
        .recordCommitReading(
            "client", new ClientClocks.Reading(resumeMicros, -1, getNanos(), getNanos()));

    assertThat(clock.readCommitTime())
        .as("the time of the first commit after the pause")
        .matches(
            time ->
                time.equals(CommitTime.UNKNOWN)
                    || time.alternativeMicros() >= resumeMicros - ClusterClock.TOLERANCE_MICROS);
  }

  @ParameterizedTest
  @MethodSource("listClockErrors")
  void recordedTimesBoundEveryClock(
      long startErrorMicros, long steppedErrorMicros, long clientErrorMicros) {
    voterIds = List.of(0);
    long clusterMicros = START_MICROS + startErrorMicros;
    long wallMicros = START_MICROS + steppedErrorMicros;
    long clientMicros = START_MICROS + clientErrorMicros;
    for (long initialClientErrorMicros : CLOCK_ERRORS_MICROS) {
      ClusterClock clock = createClock(0);
      wallErrorMicros[0] = startErrorMicros;
      recordRemoteReading(clock, "client", initialClientErrorMicros);
      var _ = clock.readCommitTime();
      wallErrorMicros[0] = steppedErrorMicros;
      recordRemoteReading(clock, "client", clientErrorMicros);

      CommitTime time = clock.readCommitTime();

      assertThat(clock.getClusterMicros()).isEqualTo(clusterMicros);
      if (Long.signum(wallMicros - clusterMicros) * Long.signum(clientMicros - clusterMicros) < 0) {
        assertThat(time).isEqualTo(CommitTime.UNKNOWN);
        continue;
      }
      assertThat(time.micros()).isEqualTo(clusterMicros);
      assertThat(Math.min(time.micros(), time.alternativeMicros()))
          .isEqualTo(Math.min(clusterMicros, Math.min(wallMicros, clientMicros)));
      assertThat(Math.max(time.micros(), time.alternativeMicros()))
          .isEqualTo(Math.max(clusterMicros, Math.max(wallMicros, clientMicros)));
      if (!time.disputedByClient()) {
        assertThat(Math.min(time.micros(), time.alternativeMicros()))
            .as("the time that remains if a restore discards the later one")
            .isEqualTo(clientMicros);
      }
    }
  }

  @Test
  @ExpectedFailure(bug = 57, message = "the earlier recorded time")
  void fasterClientDoesNotOverruleACorrectClientOfAFastServer() {
    voterIds = List.of(0);
    ClusterClock clock = clocks.getFirst();
    wallErrorMicros[0] = 8_000_000;
    recordRemoteReading(clock, "correct", 0);
    recordRemoteReading(clock, "fast", 16_000_000);

    CommitTime time = clock.readCommitTime();

    assertThat(Math.min(time.micros(), time.alternativeMicros()))
        .as("the earlier recorded time")
        .isLessThanOrEqualTo(START_MICROS);
  }

  private static List<Arguments> listClockErrors() {
    List<Arguments> combinations = new ArrayList<>();
    for (long startErrorMicros : CLOCK_ERRORS_MICROS) {
      for (long steppedErrorMicros : CLOCK_ERRORS_MICROS) {
        for (long clientErrorMicros : CLOCK_ERRORS_MICROS) {
          combinations.add(Arguments.of(startErrorMicros, steppedErrorMicros, clientErrorMicros));
        }
      }
    }
    return combinations;
  }

  private void recordRemoteReading(ClusterClock clock, String address, long errorMicros) {
    clock
        .getClientClocks()
        .recordReading(
            address,
            new ClientClocks.Reading(getTrueMicros() + errorMicros, -1, getNanos(), getNanos()));
  }

  private ClusterClock createClock(int memberId) {
    return new ClusterClock(
        () -> Tids.toInstant(getTrueMicros() + wallErrorMicros[memberId]),
        this::getNanos,
        memberId,
        () -> voterIds);
  }

  private void exchangeBarriers(int primaryId, int... senderIds) {
    ClusterClock primary = clocks.get(primaryId);
    for (int senderId : senderIds) {
      ClusterClock sender = clocks.get(senderId);
      primary.recordReading(senderId, sender.getWallMicros(), sender.getClusterMicros());
      sender.adoptPrimaryTime(primary.getClusterMicros(), getNanos());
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
