package dev.tidemark.server.commit.validation;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * What the commits above a floor did that the store does not show: the references that they added.
 * The commit scheduler owns it.
 *
 * <p>It keeps two generations. When the newer one is full, the older one is dropped and the floor
 * rises to its last TID, so the memory is bounded without any bookkeeping per entry.
 */
final class RecentCommits {
  /** An entry's 16 bytes, in two generations of hash tables that are half full. */
  private static final int ENTRY_BYTES = 64;

  private static final class Generation {
    final Long2LongOpenHashMap referenceTids = new Long2LongOpenHashMap();
    long lastTid;
  }

  private final int generationCapacity;
  private Generation newer = new Generation();
  private Generation older = new Generation();
  private long floorTid;

  RecentCommits(int capacityBytes) {
    this.generationCapacity = Math.max(1, capacityBytes / ENTRY_BYTES);
  }

  /** Returns the TID above which every commit is recorded. */
  long getFloorTid() {
    return floorTid;
  }

  void raiseFloor(long tid) {
    floorTid = Math.max(floorTid, tid);
  }

  /** Returns the last recorded commit that added a reference to {@code oid}, or 0. */
  long findReferenceTid(long oid) {
    return Math.max(newer.referenceTids.get(oid), older.referenceTids.get(oid));
  }

  /** Records a commit. TIDs ascend from call to call. */
  void recordReferences(long tid, long[] targetOids) {
    if (targetOids.length > generationCapacity) {
      raiseFloor(tid);
      return;
    }
    if (newer.referenceTids.size() + targetOids.length > generationCapacity) {
      Generation dropped = older;
      raiseFloor(dropped.lastTid);
      dropped.referenceTids.clear();
      older = newer;
      newer = dropped;
    }
    for (long oid : targetOids) {
      newer.referenceTids.put(oid, tid);
      newer.lastTid = tid;
    }
  }
}
