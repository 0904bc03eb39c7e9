package dev.tidemark.replication.microraft;

import dev.tidemark.replication.microraft.store.DurableLog;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides which entries below the checkpoint are purged. Every server keeps an eighth of {@code
 * retainedBytes}. While a member lags and the disk has room, the leader keeps up to all of them.
 * After a store copy, it keeps as many bytes as it had then until the follower has caught up:
 * enough for any follower that is faster than the writers, and a bound for one that is not.
 * Thread-safe.
 */
final class Retention {
  private static final int RESERVE_DIVISOR = 8;
  private static final long CATCH_UP_START_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final DurableLog log;
  private final long retainedBytes;
  private final Map<Object, Long> holds = new HashMap<>();
  private long heldBytes;
  private long lastNeededNanos;

  Retention(DurableLog log, long retainedBytes) {
    this.log = log;
    this.retainedBytes = retainedBytes;
  }

  synchronized Runnable holdFrom(long index) {
    Object hold = new Object();
    holds.put(hold, index);
    return () -> releaseHold(hold);
  }

  private synchronized void releaseHold(Object hold) {
    holds.remove(hold);
  }

  /**
   * Purges what is no longer needed.
   *
   * @param replicatedIndex the index that every member is known to have
   */
  synchronized void purgeEntries(
      long checkpointIndex, long replicatedIndex, boolean followerCatchingUp, long nowNanos)
      throws IOException {
    long maxIndex = checkpointIndex;
    if (!holds.isEmpty()) {
      maxIndex = Math.min(checkpointIndex, Collections.min(holds.values()) - 1);
      heldBytes = log.countObsoleteBytes(checkpointIndex);
    }
    if (!holds.isEmpty() || followerCatchingUp) {
      lastNeededNanos = nowNanos;
    } else if (nowNanos - lastNeededNanos > CATCH_UP_START_NANOS) {
      heldBytes = 0;
    }
    long reserveBytes = retainedBytes / RESERVE_DIVISOR;
    log.purgeThrough(Math.min(maxIndex, replicatedIndex), reserveBytes);
    if (replicatedIndex < maxIndex) {
      long limitBytes = log.getUsableBytes() > retainedBytes / 2 ? retainedBytes : reserveBytes;
      log.purgeThrough(maxIndex, holds.isEmpty() ? Math.max(limitBytes, heldBytes) : limitBytes);
    }
  }
}
