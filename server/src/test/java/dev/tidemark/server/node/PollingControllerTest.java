package dev.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongToDoubleFunction;
import org.junit.jupiter.api.Test;

class PollingControllerTest {
  @Test
  void idleHostPollsForTheLongestTime() {
    assertThat(findSteadyPollNanos(_ -> 0.1)).isEqualTo(PollingController.MAX_POLL_NANOS);
  }

  @Test
  void busyHostOrUnknownLoadEndsPolling() {
    assertThat(findSteadyPollNanos(_ -> 0.95)).isZero();
    assertThat(findSteadyPollNanos(_ -> -1)).isZero();
    assertThat(findSteadyPollNanos(_ -> Double.NaN)).isZero();
  }

  @Test
  void pollingThatLoadsTheHostSettlesInBetween() {
    long maxNanos = PollingController.MAX_POLL_NANOS;

    assertThat(findSteadyPollNanos(nanos -> 0.7 + 0.3 * nanos / maxNanos))
        .isStrictlyBetween(maxNanos / 5, maxNanos * 4 / 5);
  }

  private static long findSteadyPollNanos(LongToDoubleFunction cpuLoad) {
    long pollNanos = PollingController.MAX_POLL_NANOS / 10;
    for (int count = 0; count < 20; count++) {
      pollNanos = PollingController.computePollNanos(pollNanos, cpuLoad.applyAsDouble(pollNanos));
    }
    return pollNanos;
  }
}
