package dev.tidemark.server.commit.spool;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Refused;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits the part of the {@link Spool}'s heap that requests hold while they wait for locks, so that
 * they never push other commits into files, or make the spool shed them. The waiters for one holder
 * take at most half of what is free. The commit scheduler owns it.
 *
 * <p>A further waiter is refused, and its client sends it again. The refusals spread those requests
 * over time, since each must be received and decoded before it can be refused again.
 */
public final class WaiterBudget {
  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The mean distance between two resent requests, until their delay reaches the maximum. */
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final SharedLimit bytesByBlocker = new SharedLimit();
  private final long capacityBytes;
  private long retryNanos;
  private long lastRefusalNanos;

  WaiterBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Charges a request that waits for {@code blockerId}, or returns its refusal. */
  public @Nullable Refused chargeOrRefuse(long blockerId, long sizeBytes, long nowNanos) {
    if (sizeBytes == 0 || bytesByBlocker.hasRoom(blockerId, sizeBytes, capacityBytes)) {
      bytesByBlocker.addAmount(blockerId, sizeBytes);
      return null;
    }
    long remainingNanos = retryNanos == 0 ? 0 : retryNanos - (nowNanos - lastRefusalNanos);
    retryNanos =
        Math.clamp(remainingNanos + RETRY_INTERVAL_NANOS, MIN_RETRY_NANOS, MAX_RETRY_NANOS);
    lastRefusalNanos = nowNanos;
    return new Refused(
        ErrorCode.OVERLOADED,
        "Requests that wait for locks fill their part of the server's spool",
        (int) TimeUnit.NANOSECONDS.toMillis(retryNanos));
  }

  public void releaseCharge(long blockerId, long sizeBytes) {
    bytesByBlocker.addAmount(blockerId, -sizeBytes);
  }

  public long getUsedBytes() {
    return bytesByBlocker.getUsedAmount();
  }
}
