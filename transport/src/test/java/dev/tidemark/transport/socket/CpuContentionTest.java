package dev.tidemark.transport.socket;

import static dev.tidemark.transport.socket.CpuContention.MAX_SUSPENSION_NANOS;
import static dev.tidemark.transport.socket.CpuContention.MIN_SUSPENSION_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CpuContentionTest {
  private long nowNanos = Long.MAX_VALUE - MAX_SUSPENSION_NANOS;
  private final CpuContention contention = new CpuContention(nowNanos);

  @Test
  void suspensionsStartAtTheEighthSlowYieldAndDoubleUpToTheirLimit() {
    assertThat(LongStream.generate(this::measureSuspensionNanos).limit(15))
        .map(TimeUnit.NANOSECONDS::toMillis)
        .containsExactly(0L, 0L, 0L, 0L, 0L, 0L, 0L, 20L, 40L, 80L, 160L, 320L, 640L, 1000L, 1000L);
  }

  @Test
  void slowYieldInEveryEighthWaitSuspendsNothing() {
    for (int count = 0; count < 1000; count++) {
      recordUncontendedWaits(7);
      assertThat(measureSuspensionNanos()).isZero();
    }
  }

  @Test
  void suspensionsAreShortAgainAfterTheContentionHasEnded() {
    LongStream.generate(this::measureSuspensionNanos).limit(20).forEach(_ -> {});

    recordUncontendedWaits(100);

    assertThat(LongStream.generate(this::measureSuspensionNanos).limit(8).max())
        .hasValue(MIN_SUSPENSION_NANOS);
  }

  @Test
  void pollersThatWereAlreadyYieldingDoNotProlongASuspension() {
    for (int count = 0; count < 100; count++) {
      contention.recordContendedWait(nowNanos);
    }

    assertThat(contention.allowsPolling(nowNanos + MIN_SUSPENSION_NANOS)).isTrue();
  }

  private void recordUncontendedWaits(int waitCount) {
    for (int count = 0; count < waitCount; count++) {
      contention.recordUncontendedWait();
    }
  }

  /** Records one contended wait, and advances the time until polling is allowed. */
  private long measureSuspensionNanos() {
    long startNanos = nowNanos;
    contention.recordContendedWait(nowNanos);
    while (!contention.allowsPolling(nowNanos)) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(1);
    }
    return nowNanos - startNanos;
  }
}
