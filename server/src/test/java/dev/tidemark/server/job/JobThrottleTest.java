package dev.tidemark.server.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.server.state.DelayCounter;
import dev.tidemark.server.state.ServerCounters;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

final class JobThrottleTest {
  private static final long MEBIBYTE = 1 << 20;
  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** Without a limit, the job processes 2,000 MiB a second. */
  private static final long CHUNK_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private final ServerCounters counters = new ServerCounters();
  private long nowNanos;
  private final JobThrottle throttle = new JobThrottle(counters, () -> nowNanos);

  @Test
  void doesNotLimitJobWithoutClientRequests() {
    assertThat(runJob(10, _ -> counters.roundDelays.recordDelay(LATE_NANOS))).isEqualTo(2000);
  }

  @Test
  void reachesFullRateWhileRequestsAreOnTime() {
    LongConsumer load = createLoad(counters.roundDelays, Long.MAX_VALUE);
    runJob(20, load);
    assertThat(runJob(10, load)).isEqualTo(2000);
  }

  @Test
  void staysBelowRateThatDelaysCommits() {
    LongConsumer load = createLoad(counters.roundDelays, 500);
    runJob(20, load);
    assertThat(runJob(30, load)).isBetween(350L, 500L);
  }

  @Test
  void staysBelowRateThatDelaysLoads() {
    LongConsumer load = createLoad(counters.diskLoadDelays, 300);
    runJob(20, load);
    assertThat(runJob(30, load)).isBetween(200L, 300L);
  }

  @Test
  void yieldsOnlyToDelaysThatItCauses() {
    Random random = new Random(1);
    LongConsumer load =
        rate -> {
          for (int count = 0; count < 100; count++) {
            boolean isLate = random.nextDouble() < (rate > 400 ? 0.5 : 0.05);
            counters.diskLoadDelays.recordDelay(isLate ? LATE_NANOS : 0);
          }
        };
    runJob(20, load);
    assertThat(runJob(200, load)).isBetween(200L, 400L);
  }

  @Test
  void keepsMinimumRateWhileRequestsAreAlwaysLate() {
    LongConsumer load = createLoad(counters.roundDelays, -1);
    runJob(5, load);
    assertThat(runJob(10, load)).isBetween(31L, 32L);
  }

  /** Returns a load whose requests are late above {@code maxRate} MiB a second. */
  private LongConsumer createLoad(DelayCounter delays, long maxRate) {
    return rate -> {
      counters.appliedCommits.increment();
      delays.recordDelay(rate > maxRate ? LATE_NANOS : 0);
    };
  }

  /** Returns the job's mean rate in MiB a second, and passes each recent one to {@code load}. */
  private long runJob(int seconds, LongConsumer load) {
    long endNanos = nowNanos + TimeUnit.SECONDS.toNanos(seconds);
    long chunkCount = 0;
    while (nowNanos < endNanos) {
      long startNanos = nowNanos;
      long sampleCount = 0;
      for (; nowNanos - startNanos < SAMPLE_NANOS; sampleCount++) {
        nowNanos = throttle.reserveBytes(MEBIBYTE) + CHUNK_NANOS;
      }
      load.accept(sampleCount * TimeUnit.SECONDS.toNanos(1) / (nowNanos - startNanos));
      chunkCount += sampleCount;
    }
    return chunkCount / seconds;
  }
}
