package dev.tidemark.benchmark.load;

import java.util.concurrent.atomic.AtomicLong;

/** Measures the longest time between two commits of any of its callers. It is thread-safe. */
public final class CommitGapMeter {
  private final AtomicLong lastCommitNanos;
  private final AtomicLong longestGapNanos = new AtomicLong();

  /** The first gap begins at {@code startNanos}. */
  public CommitGapMeter(long startNanos) {
    lastCommitNanos = new AtomicLong(startNanos);
  }

  public void recordCommit(long nanos) {
    long gapNanos = nanos - lastCommitNanos.getAndAccumulate(nanos, Math::max);
    if (gapNanos > longestGapNanos.get()) {
      longestGapNanos.accumulateAndGet(gapNanos, Math::max);
    }
  }

  /** Returns the longest gap that has ended since the previous call, or 0. */
  public long takeLongestGapNanos() {
    return longestGapNanos.getAndSet(0);
  }
}
