package dev.tidemark.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.BackwardStep;
import dev.tidemark.protocol.CommitTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ClockHistoryTest {
  private static final long SECOND = 1_000_000;

  @Test
  void stepsContainExactlyTheTimesAtWhichCommitsAreOutOfOrder() {
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      List<Long> times = new ArrayList<>();
      ClockHistory history = ClockHistory.EMPTY;
      for (long seconds = 2000; times.size() < 30; ) {
        seconds += 2L * (random.nextInt(8) == 0 ? random.nextInt(-30, 30) : random.nextInt(3));
        history = history.addCommit(times.size(), CommitTime.createExact(seconds * SECOND));
        times.add(seconds * SECOND);
      }
      for (long target = 1800 * SECOND; target < 2200 * SECOND; target += SECOND) {
        long micros = target;
        assertThat(containsTime(history, micros))
            .isEqualTo(
                times.stream().dropWhile(time -> time <= micros).anyMatch(time -> time <= micros));
      }
    }
  }

  @Test
  void correctionsWithinTheToleranceCountOnlyOnceTheirSumExceedsIt() {
    ClockHistory history =
        addCommits(createExact(100), CommitTime.UNKNOWN, CommitTime.createExact(99_400_000));
    assertThat(history.listSteps(3)).isEmpty();
    assertThat(history.addCommit(3, CommitTime.createExact(98_800_000)).listSteps(4))
        .containsExactly(new BackwardStep(3, 100 * SECOND, 98_800_000));
  }

  @Test
  void disputeCountsUntilTheClocksAgreeOnTheLaterTime() {
    ClockHistory disputed =
        addCommits(
            createExact(100),
            new CommitTime(110 * SECOND, 10 * SECOND),
            new CommitTime(120 * SECOND, 20 * SECOND));
    BackwardStep expected = new BackwardStep(3, 120 * SECOND, 10 * SECOND);

    assertThat(disputed.listSteps(3)).containsExactly(expected);
    assertThat(disputed.addCommit(3, createExact(30)).listSteps(4)).containsExactly(expected);
    assertThat(disputed.addCommit(3, createExact(130)).listSteps(4)).isEmpty();
  }

  @Test
  void boundedStepsStillContainEveryAmbiguousTimeAfterACheckpoint() {
    ReplicatedState state = ReplicatedState.createEmpty(new UUID(1, 1));
    state.formatLevel = FormatLevels.RELEASE_0_5;
    for (int index = 1; index <= 1000; index++) {
      state.clockHistory =
          state
              .clockHistory
              .addCommit(2L * index, createExact(10L * index + 5))
              .addCommit(2L * index + 1, createExact(10L * index));
    }
    ClockHistory decoded = CheckpointCodec.decode(CheckpointCodec.encode(state)).clockHistory;

    assertThat(decoded).isEqualTo(state.clockHistory);
    assertThat(decoded.steps()).hasSize(ClockHistory.MAX_STEP_COUNT);
    for (int index = 1; index <= 1000; index++) {
      assertThat(containsTime(decoded, 10L * index * SECOND)).isTrue();
    }
  }

  private static boolean containsTime(ClockHistory history, long micros) {
    return history.steps().stream().anyMatch(step -> step.containsTime(micros));
  }

  private static CommitTime createExact(long seconds) {
    return CommitTime.createExact(seconds * SECOND);
  }

  private static ClockHistory addCommits(CommitTime... times) {
    ClockHistory history = ClockHistory.EMPTY;
    for (int index = 0; index < times.length; index++) {
      history = history.addCommit(index, times[index]);
    }
    return history;
  }
}
