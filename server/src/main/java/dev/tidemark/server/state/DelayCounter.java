package dev.tidemark.server.state;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/** Counts operations, and those whose delay exceeds a threshold. Thread-safe. */
public final class DelayCounter {
  /** The counts since the server started. */
  public record Totals(long operationCount, long lateCount) {}

  private final long thresholdNanos;
  private final LongAdder operationCount = new LongAdder();
  private final LongAdder lateCount = new LongAdder();

  DelayCounter(Duration threshold) {
    thresholdNanos = threshold.toNanos();
  }

  public void recordDelay(long delayNanos) {
    operationCount.increment();
    if (delayNanos > thresholdNanos) {
      lateCount.increment();
    }
  }

  public Totals getTotals() {
    return new Totals(operationCount.sum(), lateCount.sum());
  }
}
