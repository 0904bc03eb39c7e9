package dev.tidemark.client.blocking;

import dev.tidemark.base.Escapes;
import dev.tidemark.client.WaitListener;
import dev.tidemark.client.core.Snapshot;
import dev.tidemark.client.internal.TransactionCaller;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports the waits of one client's transactions to its listeners, and logs the slow transactions.
 * It never throws, since its caller may have saved a commit. Thread-safe.
 */
final class TransactionMonitor {
  private static final Logger LOG = LoggerFactory.getLogger("dev.tidemark.client.SlowTransactions");
  private static final long LOG_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** In an outage, every transaction is slow. */
  private static final int MAX_LINES_PER_PERIOD = 10;

  private final long slowThresholdNanos;
  private volatile WaitListener[] listeners = {};

  // Guarded by this.
  private long periodStartNanos = System.nanoTime();
  private int periodLineCount;
  private long omittedCount;

  /** A {@code slowThreshold} of zero turns the log off. */
  TransactionMonitor(Duration slowThreshold) {
    slowThresholdNanos = slowThreshold.toNanos();
  }

  synchronized void addListener(WaitListener listener) {
    WaitListener[] extended = Arrays.copyOf(listeners, listeners.length + 1);
    extended[listeners.length] = listener;
    listeners = extended;
  }

  void reportWait(WaitListener.Cause cause, long nanos) {
    for (WaitListener listener : listeners) {
      try {
        listener.onWait(cause, nanos);
      } catch (Throwable failure) {
        logFailure(failure);
      }
    }
  }

  /** {@code lastFailure} ended an attempt of the transaction, or the transaction itself. */
  void logIfSlow(Snapshot snapshot, @Nullable RuntimeException lastFailure) {
    if (slowThresholdNanos == 0
        || snapshot.getNanos() - snapshot.counters.getStartNanos() < slowThresholdNanos) {
      return;
    }
    try {
      long previousOmittedCount = tryAcquireLine();
      if (previousOmittedCount >= 0) {
        LOG.warn(
            "Slow transaction{} at {} took {}{}{}",
            snapshot.getLabel().isEmpty()
                ? ""
                : " '" + Escapes.escapeText(snapshot.getLabel()) + "'",
            TransactionCaller.findCaller(),
            snapshot.getStatistics(),
            lastFailure == null
                ? ""
                : "; last failure: " + Escapes.escapeText(String.valueOf(lastFailure.getMessage())),
            previousOmittedCount == 0
                ? ""
                : " (" + previousOmittedCount + " more were not logged)");
      }
    } catch (Throwable failure) {
      logFailure(failure);
    }
  }

  /** Returns how many lines were omitted since the last one, or -1 if this one must be omitted. */
  private synchronized long tryAcquireLine() {
    long nowNanos = System.nanoTime();
    if (nowNanos - periodStartNanos >= LOG_PERIOD_NANOS) {
      periodStartNanos = nowNanos;
      periodLineCount = 0;
    }
    if (periodLineCount == MAX_LINES_PER_PERIOD) {
      omittedCount++;
      return -1;
    }
    periodLineCount++;
    long count = omittedCount;
    omittedCount = 0;
    return count;
  }

  private static void logFailure(Throwable failure) {
    try {
      LOG.error("Cannot report the statistics of a transaction", failure);
    } catch (OutOfMemoryError | StackOverflowError _) {
      // The caller must still learn the outcome of its commit.
    }
  }
}
