package dev.tidemark.server.state;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/**
 * The last overwrite of each recently written map: any write that does more than add to counters.
 * Every server records them as it applies the log, so a new primary knows those of earlier terms.
 * Thread-safe.
 */
public final class RecentOverwrites {
  /** About 800 KiB. */
  static final int MAX_MAP_COUNT = 16_384;

  /** In ascending TID order. */
  private final Long2LongLinkedOpenHashMap tidsByRootOid = new Long2LongLinkedOpenHashMap();

  /** Every overwrite above this TID is recorded. */
  private long floorTid = Long.MAX_VALUE;

  /** Announces that the commits after {@code lastCommitTid} follow. */
  synchronized void startAfter(long lastCommitTid) {
    tidsByRootOid.clear();
    floorTid = lastCommitTid;
  }

  /** {@code tid} does not descend from call to call. */
  synchronized void recordOverwrite(long rootOid, long tid) {
    tidsByRootOid.putAndMoveToLast(rootOid, tid);
    if (tidsByRootOid.size() > MAX_MAP_COUNT) {
      floorTid = Math.max(floorTid, tidsByRootOid.removeFirstLong());
    }
  }

  /** Returns whether the map has certainly had no overwrite after {@code snapshotTid}. */
  public synchronized boolean hasOnlyAdditionsAfter(long rootOid, long snapshotTid) {
    return Math.max(floorTid, tidsByRootOid.get(rootOid)) <= snapshotTid;
  }
}
