package dev.tidemark.benchmark.load;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** Finds the half seconds in which too many transactions were slow, by their start. Thread-safe. */
public final class SlowIntervals {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final double MAX_SLOW_SHARE = 0.01;

  private record Counts(LongAdder total, LongAdder slow) {}

  private final Map<Long, Counts> countsByInterval = new ConcurrentHashMap<>();

  void recordTransaction(long intendedNanos, long endNanos) {
    Counts counts =
        countsByInterval.computeIfAbsent(
            Math.floorDiv(intendedNanos, INTERVAL_NANOS),
            _ -> new Counts(new LongAdder(), new LongAdder()));
    counts.total().increment();
    if (endNanos - intendedNanos > SLOW_NANOS) {
      counts.slow().increment();
    }
  }

  /**
   * Returns the time from {@code startNanos} until the first two seconds in which every half second
   * has a p99 within 50 ms, or until the last transaction if there are none.
   */
  public double measureRecoverySeconds(long startNanos) {
    long lastInterval =
        countsByInterval.keySet().stream().max(Long::compare).orElse(Long.MIN_VALUE);
    long normalInterval = Math.floorDiv(startNanos, INTERVAL_NANOS);
    for (long index = normalInterval;
        index <= lastInterval && index < normalInterval + 4;
        index++) {
      Counts counts = countsByInterval.get(index);
      if (counts == null || counts.slow().sum() > MAX_SLOW_SHARE * counts.total().sum()) {
        normalInterval = index + 1;
      }
    }
    return Math.max(0, normalInterval * INTERVAL_NANOS - startNanos) / 1e9;
  }
}
