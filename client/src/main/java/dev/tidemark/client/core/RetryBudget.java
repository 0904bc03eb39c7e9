package dev.tidemark.client.core;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Limits one client's retries of commits that an overloaded cluster has shed (F4). It covers a
 * short burst, and then about a tenth of the saved commits, so retries cannot multiply the load.
 * Thread-safe.
 */
final class RetryBudget {
  private static final double MAX_RETRY_COUNT = 20;
  private static final double RETRIES_PER_COMMIT = 0.1;
  private static final double NANOS_PER_RETRY = TimeUnit.SECONDS.toNanos(1);

  private final LongSupplier savedCommitCount;
  private final LongSupplier clockNanos;
  private double retryCount = MAX_RETRY_COUNT;
  private long creditedCommitCount;
  private long creditedNanos;

  RetryBudget(LongSupplier savedCommitCount, LongSupplier clockNanos) {
    this.savedCommitCount = savedCommitCount;
    this.clockNanos = clockNanos;
    this.creditedNanos = clockNanos.getAsLong();
  }

  synchronized boolean tryAcquireRetry() {
    long commitCount = savedCommitCount.getAsLong();
    long nowNanos = clockNanos.getAsLong();
    double earnedCount =
        RETRIES_PER_COMMIT * (commitCount - creditedCommitCount)
            + (nowNanos - creditedNanos) / NANOS_PER_RETRY;
    retryCount = Math.min(MAX_RETRY_COUNT, retryCount + earnedCount);
    creditedCommitCount = commitCount;
    creditedNanos = nowNanos;
    if (retryCount < 1) {
      return false;
    }
    retryCount--;
    return true;
  }
}
