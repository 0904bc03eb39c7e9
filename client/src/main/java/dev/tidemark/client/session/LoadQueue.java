package dev.tidemark.client.session;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * The callers of one client that wait for a load, or for the lease that a saturated link delays. A
 * wait lasts until its caller runs again, so it includes the queues of the server, the network and
 * this machine. Thread-safe.
 */
public final class LoadQueue {
  private static final int MIN_BACKLOG_COUNT = 16;

  public final OverloadLimiter limiter;
  private final AtomicInteger waitingCount = new AtomicInteger();

  public LoadQueue(long nowNanos) {
    limiter =
        new OverloadLimiter(
            "transactions have waited for loads", MIN_BACKLOG_COUNT, waitingCount::get, nowNanos);
  }

  public void startWait(long nowNanos) {
    limiter.endPeriodIfDue(nowNanos);
    waitingCount.incrementAndGet();
  }

  /** Ends a wait of {@code nanos}. It shows the capacity only if it has {@code loaded} data. */
  public void endWait(boolean loaded, long nanos) {
    waitingCount.decrementAndGet();
    if (loaded) {
      limiter.recordService(nanos);
    }
  }
}
