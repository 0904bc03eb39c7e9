package dev.tidemark.replication.microraft;

import dev.tidemark.replication.microraft.store.DurableLog;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides which entries below the checkpoint are purged. Every server keeps an eighth of {@code
 * retainedBytes}. While a member lags and the disk has room, the leader keeps up to all of them.
 * Entries under a hold are kept regardless. Thread-safe.
 */
final class Retention {
  private static final int RESERVE_DIVISOR = 8;

  private final DurableLog log;
  private final long retainedBytes;
  private final Map<Object, Long> holds = new HashMap<>();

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
  synchronized void purgeEntries(long checkpointIndex, long replicatedIndex) throws IOException {
    long maxIndex =
        holds.isEmpty()
            ? checkpointIndex
            : Math.min(checkpointIndex, Collections.min(holds.values()) - 1);
    long usableBytes = log.getUsableBytes();
    // Leases are renewed through the log, so it must not outgrow a disk that refuses commits.
    long reserveBytes = Math.min(retainedBytes / RESERVE_DIVISOR, usableBytes / 2);
    log.purgeThrough(Math.min(maxIndex, replicatedIndex), reserveBytes);
    if (replicatedIndex < maxIndex) {
      log.purgeThrough(maxIndex, usableBytes > retainedBytes / 2 ? retainedBytes : reserveBytes);
    }
  }
}
