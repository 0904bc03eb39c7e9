package dev.tidemark.replication.simulation;

import java.time.Duration;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Simulated time and its events, which run on the test's thread within {@link #runFor}. */
final class EventQueue {
  /** The interval at which a blocked thread or connection checks its condition again. */
  static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private record Due(long nanos, long sequence) {}

  final SplittableRandom random;
  private final TreeMap<Due, Runnable> actions =
      new TreeMap<>(Comparator.comparingLong(Due::nanos).thenComparingLong(Due::sequence));
  private long nowNanos;
  private long eventCount;

  EventQueue(long seed) {
    random = new SplittableRandom(seed);
  }

  long getNanos() {
    return nowNanos;
  }

  void schedule(long delayNanos, Runnable action) {
    actions.put(new Due(nowNanos + Math.max(0, delayNanos), eventCount++), action);
  }

  void runFor(Duration period) {
    long endNanos = nowNanos + period.toNanos();
    while (!actions.isEmpty() && actions.firstKey().nanos() <= endNanos) {
      nowNanos = actions.firstKey().nanos();
      actions.pollFirstEntry().getValue().run();
    }
    nowNanos = endNanos;
  }
}
