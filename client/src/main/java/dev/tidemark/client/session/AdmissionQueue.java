package dev.tidemark.client.session;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/**
 * The new transactions that wait in front of an overloaded queue, in arrival order. They would wait
 * as long inside it, but would then delay the running transactions too. Thread-safe.
 */
final class AdmissionQueue {
  /** After this many periods without service, all waiters are admitted, to get their timeouts. */
  private static final int OUTAGE_PERIOD_COUNT = 3;

  /** While other work keeps the queue full, the admissions double after this many periods. */
  private static final int DOUBLING_PERIOD_COUNT = 2;

  private final LongSupplier queueLength;
  private final Queue<CompletableFuture<Void>> waiters = new ConcurrentLinkedQueue<>();

  /** The admitted waiters whose threads have not run again. */
  private final AtomicInteger resumingCount = new AtomicInteger();

  private final AtomicBoolean polled = new AtomicBoolean();
  private final ReentrantLock admissionLock = new ReentrantLock();
  private volatile boolean hadCapacity;

  // Guarded by the limiter. The counts start when the queue was last below its limit.
  private int stagnantPeriodCount;
  private int unservedPeriodCount;
  private long lastLength;

  AdmissionQueue(LongSupplier queueLength) {
    this.queueLength = queueLength;
  }

  boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  CompletableFuture<Void> addWaiter() {
    CompletableFuture<Void> admission = new CompletableFuture<>();
    waiters.add(admission);
    return admission;
  }

  /** Must follow each {@link #addWaiter}, also if the wait has failed. */
  void endWait(CompletableFuture<Void> admission) {
    if (!admission.complete(null)) {
      resumingCount.decrementAndGet();
    }
  }

  boolean tryStartPolling() {
    return hasWaiters() && !polled.get() && polled.compareAndSet(false, true);
  }

  void stopPolling() {
    polled.set(false);
  }

  /** Admits waiters until the queue has the length {@code limit}, unless another thread does. */
  void admitWaiters(long limit) {
    if (!admissionLock.tryLock()) {
      return;
    }
    try {
      long length = queueLength.getAsLong() + Math.max(0, resumingCount.get());
      if (length < limit) {
        hadCapacity = true;
        admitOldest(limit - length);
      }
    } finally {
      admissionLock.unlock();
    }
  }

  /** Admits waiters beyond {@code limit} if the queue of {@code length} does not drain. */
  void endPeriod(long limit, long length, boolean wasServed) {
    boolean isFull = hasWaiters() && !hadCapacity;
    unservedPeriodCount = isFull && !wasServed ? unservedPeriodCount + 1 : 0;
    if (!isFull) {
      stagnantPeriodCount = 0;
    } else if (unservedPeriodCount >= OUTAGE_PERIOD_COUNT) {
      admitOldest(Long.MAX_VALUE);
    } else if (length >= lastLength && ++stagnantPeriodCount >= DOUBLING_PERIOD_COUNT) {
      int exponent = stagnantPeriodCount / DOUBLING_PERIOD_COUNT - 1;
      admitOldest((long) Math.scalb((double) limit, exponent));
    }
    hadCapacity = false;
    lastLength = length;
  }

  private void admitOldest(long maxCount) {
    CompletableFuture<Void> admission;
    for (long count = 0; count < maxCount && (admission = waiters.poll()) != null; ) {
      if (admission.complete(null)) {
        resumingCount.incrementAndGet();
        count++;
      }
    }
  }
}
