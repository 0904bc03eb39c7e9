package dev.tidemark.client.session;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * The callers of one client that wait for one kind of reply. A wait lasts until its caller runs
 * again, so it includes the queues of the server, the network and this machine. Thread-safe.
 */
public final class WaitQueue {
  private static final int MIN_BACKLOG_COUNT = 16;

  public final OverloadLimiter limiter;
  private final LongSupplier clockNanos;
  private final AtomicInteger waitingCount = new AtomicInteger();

  /** See {@link OverloadLimiter} for {@code targetDelay}. */
  public WaitQueue(Duration targetDelay, LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
    limiter =
        new OverloadLimiter(
            MIN_BACKLOG_COUNT, targetDelay, waitingCount::get, clockNanos.getAsLong());
  }

  public void startWait(long nowNanos) {
    limiter.endPeriodIfDue(nowNanos);
    waitingCount.incrementAndGet();
  }

  /** Ends a wait of {@code nanos}. It shows the capacity only if it was {@code served}. */
  public void endWait(boolean served, long nanos) {
    waitingCount.decrementAndGet();
    if (served) {
      limiter.recordService(nanos);
    }
    limiter.admitWaiters(clockNanos);
  }
}
