package dev.tidemark.replication.microraft;

import dev.tidemark.replication.microraft.store.DurableLog;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides which entries below the checkpoint may be purged. After a store copy, the log keeps as
 * many bytes as it had then for as long as a follower is catching up: enough for any follower that
 * is faster than the writers, and a bound for one that is not. It belongs to the Raft thread,
 * except for {@link #holdFrom}.
 */
final class Retention {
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

  synchronized void purgeEntries(long checkpointIndex, boolean followerCatchingUp, long nowNanos) {
    if (!holds.isEmpty() || followerCatchingUp) {
      lastNeededNanos = nowNanos;
    } else if (nowNanos - lastNeededNanos > CATCH_UP_START_NANOS) {
      heldBytes = 0;
    }
    if (holds.isEmpty()) {
      log.purgeThrough(checkpointIndex, Math.max(retainedBytes, heldBytes));
    } else {
      long index = Math.min(checkpointIndex, Collections.min(holds.values()) - 1);
      log.purgeThrough(index, retainedBytes);
      heldBytes = Math.max(heldBytes, log.countObsoleteBytes(checkpointIndex));
    }
  }
}
