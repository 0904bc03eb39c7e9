package dev.tidemark.client.blocking;

import dev.tidemark.client.WaitListener;
import dev.tidemark.client.core.ClientCore;
import dev.tidemark.client.core.ReadGate;
import dev.tidemark.client.core.Snapshot;
import dev.tidemark.client.internal.CallerProgress;
import dev.tidemark.client.session.OverloadLimiter;
import dev.tidemark.client.session.TransactionCounters;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Passes one transaction through the limiters of the CPUs and of the loads. Both only delay it,
 * because until its vote it may turn out to write nothing or to be a batch job, and neither may be
 * refused. It belongs to the transaction's caller.
 *
 * <p>A transaction waits before it has a snapshot, since an old one would conflict. Only a
 * read-only one passes the limiter of the loads at its first miss, so that cached reads never wait
 * there.
 */
final class TransactionAdmission implements ReadGate {
  /** The work of a miss or a round trip, in cache hits. */
  private static final long MISS_WORK = 8;

  private static final long SENT_BYTES_PER_WORK = 128;

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final BlockingReadTransaction transaction;
  private final Snapshot snapshot;
  private final boolean readOnly;
  private final @Nullable OverloadLimiter cpuLimiter;
  private final OverloadLimiter loadLimiter;
  private boolean hasLoaded;

  /** The counters of an attempt of {@code run} or {@code read} include the earlier attempts. */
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
  }

  /** Waits until a transaction may choose its snapshot. Returns the wait's nanoseconds, or 0. */
  static long admitBegin(ClientCore core, @Nullable OverloadLimiter cpuLimiter, boolean readOnly) {
    CallerProgress.recordBegin(core.getNanos());
    long waitNanos = 0;
    if (cpuLimiter != null) {
      waitNanos += awaitAdmission(core, cpuLimiter, readOnly, CallerProgress.HAS_BEGUN);
      cpuLimiter.recordService(0);
    }
    if (!readOnly) {
      waitNanos +=
          awaitAdmission(core, core.getLoadQueue().limiter, false, CallerProgress.HAS_LOADED);
    }
    return waitNanos;
  }

  @Override
  public void admitRoundTrip() {
    if (readOnly && !hasLoaded) {
      long waitNanos =
          awaitAdmission(transaction.core, loadLimiter, true, CallerProgress.HAS_LOADED);
      if (waitNanos > 0) {
        transaction.recordWait(WaitListener.Cause.LOAD, waitNanos);
      }
    }
    hasLoaded = true;
  }

  @Override
  public boolean expectsDelay() {
    return readOnly
        && !hasLoaded
        && loadLimiter.isAtLimit(true)
        && !CallerProgress.HAS_LOADED.isReached();
  }

  @Override
  public void onClosed() {
    long work = estimateWork() - earlierWork;
    try {
      if (hasLoaded || !readOnly) {
        loadLimiter.recordWork(readOnly, hasLoaded ? work : 0);
        loadLimiter.admitWaiters(transaction.core::getNanos);
      }
      if (cpuLimiter != null) {
        cpuLimiter.recordWork(readOnly, work);
        cpuLimiter.admitWaiters(transaction.core::getNanos);
      }
    } catch (OutOfMemoryError _) {
      // The caller must still learn the outcome of its commit, and one sample does not matter.
    }
  }

  /** Notes that the counters so far belong to earlier attempts. */
  void excludeEarlierWork() {
    earlierWork = estimateWork();
  }

  /**
   * Waits unless the thread has reached {@code next} before. An interrupt ends the wait, and stays
   * set for the transaction's next one.
   */
  private static long awaitAdmission(
      ClientCore core, OverloadLimiter limiter, boolean readOnly, CallerProgress next) {
    long startNanos = core.getNanos();
    boolean delayable = !next.isReached();
    next.markReached();
    if (limiter.tryAdmitTransaction(readOnly, delayable, startNanos)) {
      return 0;
    }
    CompletableFuture<Void> admission = limiter.addWaiter();
    try {
      limiter.admitWaiters(core::getNanos);
      startPolling(core, limiter);
      admission.get();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException e) {
      throw new IllegalStateException("An admission completed exceptionally", e);
    } finally {
      limiter.endWait(admission);
    }
    return core.getNanos() - startNanos;
  }

  /** One thread polls for all waiters, whose own timers would fill the queue for the CPUs. */
  private static void startPolling(ClientCore core, OverloadLimiter limiter) {
    if (limiter.tryStartPolling()) {
      try {
        Thread.ofVirtual().name("tidemark-admission").start(() -> pollWaiters(core, limiter));
      } catch (OutOfMemoryError e) {
        limiter.stopPolling();
        throw e;
      }
    }
  }

  private static void pollWaiters(ClientCore core, OverloadLimiter limiter) {
    do {
      try {
        LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        limiter.admitWaiters(core::getNanos);
      } catch (OutOfMemoryError _) {
        // The waiters depend on the next poll.
      } finally {
        limiter.stopPolling();
      }
    } while (limiter.tryStartPolling());
  }

  private long estimateWork() {
    TransactionCounters counters = snapshot.counters;
    return counters.hitCount
        + MISS_WORK * (counters.missCount + counters.roundTripCount)
        + counters.sentBytes / SENT_BYTES_PER_WORK;
  }
}
