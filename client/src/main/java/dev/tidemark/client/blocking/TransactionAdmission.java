package dev.tidemark.client.blocking;

import dev.tidemark.client.core.ReadGate;
import dev.tidemark.client.core.Snapshot;
import dev.tidemark.client.internal.CallerProgress;
import dev.tidemark.client.session.OverloadLimiter;
import dev.tidemark.client.session.TransactionCounters;
import org.jspecify.annotations.Nullable;

/**
 * Passes one transaction through the limiters: that of the CPUs at its first read, and that of the
 * loads at its first miss. Until then it may still set its priority. It belongs to the
 * transaction's caller.
 */
final class TransactionAdmission implements ReadGate {
  /** The work of a miss or a round trip, in cache hits. */
  private static final long MISS_WORK = 8;

  private static final long SENT_BYTES_PER_WORK = 128;

  private final BlockingReadTransaction transaction;
  private final Snapshot snapshot;
  private final boolean readOnly;
  private final @Nullable OverloadLimiter cpuLimiter;
  private final OverloadLimiter loadLimiter;
  private boolean batch;
  private boolean hasRead;
  private boolean hasLoaded;

  /** The counters include the earlier attempts. */
  private long earlierWork;

  TransactionAdmission(
      BlockingReadTransaction transaction,
      Snapshot snapshot,
      @Nullable OverloadLimiter cpuLimiter) {
    this.transaction = transaction;
    this.snapshot = snapshot;
    this.readOnly = !(transaction instanceof BlockingTransaction);
    this.cpuLimiter = cpuLimiter;
    this.loadLimiter = transaction.core.getLoadQueue().limiter;
    CallerProgress.recordBegin(snapshot.getNanos());
  }

  void setBatch(boolean enabled) {
    batch = enabled;
  }

  @Override
  public void admitRead() {
    if (hasRead) {
      return;
    }
    if (cpuLimiter != null) {
      passLimiter(cpuLimiter, CallerProgress.HAS_READ);
      cpuLimiter.recordService(0);
    }
    hasRead = true;
    earlierWork = estimateWork();
  }

  @Override
  public void admitRoundTrip() {
    if (hasLoaded) {
      return;
    }
    admitRead();
    passLimiter(loadLimiter, CallerProgress.HAS_LOADED);
    hasLoaded = true;
  }

  @Override
  public boolean expectsRefusal() {
    return (loadLimiter.isAtLimit(readOnly) && isRefusable(CallerProgress.HAS_LOADED))
        || (cpuLimiter != null
            && cpuLimiter.isAtLimit(readOnly)
            && isRefusable(CallerProgress.HAS_READ));
  }

  @Override
  public void onClosed() {
    long work = estimateWork() - earlierWork;
    try {
      if (hasLoaded) {
        loadLimiter.recordWork(readOnly, work);
      }
      if (hasRead && cpuLimiter != null) {
        cpuLimiter.recordWork(readOnly, work);
      }
    } catch (OutOfMemoryError _) {
      // The caller must still learn the outcome of its commit, and one sample does not matter.
    }
  }

  private void passLimiter(OverloadLimiter limiter, CallerProgress next) {
    limiter.admitTransaction(readOnly, isRefusable(next), snapshot.getNanos());
    next.markReached();
  }

  /** A batch job waits instead, and the holder of a reservation delays others until it ends. */
  private boolean isRefusable(CallerProgress next) {
    return snapshot.counters.roundTripCount == 0
        && !batch
        && !transaction.holdsReservation()
        && !next.isReached();
  }

  private long estimateWork() {
    TransactionCounters counters = snapshot.counters;
    return counters.hitCount
        + MISS_WORK * (counters.missCount + counters.roundTripCount)
        + counters.sentBytes / SENT_BYTES_PER_WORK;
  }
}
