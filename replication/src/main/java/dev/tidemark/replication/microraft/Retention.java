package dev.tidemark.replication.microraft;

import dev.tidemark.replication.microraft.store.DurableLog;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides which entries below the checkpoint are purged. Every server keeps a small reserve. While
 * a member lags, it keeps up to {@code retainedBytes}, but no more than stays free on its disk
 * above {@code protectedFreeBytes}. So the log yields to the store, and a member that never returns
 * fills no disk. Entries under a hold are kept regardless. Thread-safe.
 */
final class Retention {
  private static final int RESERVE_DIVISOR = 8;
  private static final long MAX_RESERVE_BYTES = 1L << 30;

  private final DurableLog log;
  private final long retainedBytes;
  private final long protectedFreeBytes;
  private final Map<Object, Long> holds = new HashMap<>();
  private volatile long releasableBytes;

  Retention(DurableLog log, long retainedBytes, long protectedFreeBytes) {
    this.log = log;
    this.retainedBytes = retainedBytes;
    this.protectedFreeBytes = protectedFreeBytes;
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
   * @param replicatedIndex on the leader, the index that every member is known to have
   */
  synchronized void purgeEntries(long checkpointIndex, long replicatedIndex) throws IOException {
    long maxIndex =
        holds.isEmpty()
            ? checkpointIndex
            : Math.min(checkpointIndex, Collections.min(holds.values()) - 1);
    long usableBytes = log.getUsableBytes();
    // Leases are renewed through the log, so it must not outgrow a disk that refuses commits.
    long reserveBytes =
        Math.min(Math.min(retainedBytes / RESERVE_DIVISOR, MAX_RESERVE_BYTES), usableBytes / 2);
    // A follower keeps what another voter lacks, since it may become the leader.
    long unneededIndex = Math.min(replicatedIndex, log.getUnanimousIndex());
    log.purgeThrough(Math.min(maxIndex, unneededIndex), reserveBytes);
    if (unneededIndex < maxIndex) {
      long allowedBytes = usableBytes / 2 + log.getSizeBytes() / 2 - protectedFreeBytes / 2;
      log.purgeThrough(maxIndex, Math.clamp(allowedBytes, reserveBytes, retainedBytes));
    }
    releasableBytes = log.computeReleasableBytes(checkpointIndex, reserveBytes);
  }

  /** Returns the space beyond the reserve that the last purge left below the checkpoint. */
  long getReleasableBytes() {
    return releasableBytes;
  }
}
