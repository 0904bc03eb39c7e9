package dev.tidemark.server.node;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Sets how long event loops poll before they sleep. Polling saves a wake-up in most loads, but on a
 * busy host it takes the CPUs that other threads wait for. So it only fills the host's load up to a
 * target (journal/server-request-path.md). Thread-safe.
 */
final class PollingController implements AutoCloseable {
  static final long MAX_POLL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** Below this load, sleeping and waking costs about as much CPU time as polling does. */
  private static final double TARGET_CPU_LOAD = 0.85;

  /** With fewer, one polling loop is a large share of the host. */
  private static final int MIN_CPU_COUNT = 8;

  private static final long SAMPLE_INTERVAL_MILLIS = 200;

  private final ScheduledExecutorService sampler =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("tidemark-cpu-load").daemon().factory());
  private volatile long pollNanos;

  PollingController() {
    if (Runtime.getRuntime().availableProcessors() >= MIN_CPU_COUNT) {
      OperatingSystemMXBean system =
          ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
      var _ =
          sampler.scheduleWithFixedDelay(
              () -> pollNanos = computePollNanos(pollNanos, system.getCpuLoad()),
              SAMPLE_INTERVAL_MILLIS,
              SAMPLE_INTERVAL_MILLIS,
              TimeUnit.MILLISECONDS);
    }
  }

  long getPollNanos() {
    return pollNanos;
  }

  /** {@code cpuLoad} is the host's share of busy CPU time, or negative if that is unknown. */
  static long computePollNanos(long previousNanos, double cpuLoad) {
    if (!(cpuLoad >= 0)) {
      return 0;
    }
    long changeNanos = (long) ((TARGET_CPU_LOAD - cpuLoad) * 2 * MAX_POLL_NANOS);
    return Math.clamp(previousNanos + changeNanos, 0, MAX_POLL_NANOS);
  }

  @Override
  public void close() {
    sampler.close();
  }
}
