package dev.tidemark.server.commit;

import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.VoteCost;
import dev.tidemark.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** The locks of a reservation, and the heap that they take while it is granted. */
record ReservedLocks(LockSet lockSet, long heapBytes) {
  private static final long[] NO_IDS = {};

  /** Returns the smallest form, in which {@link KeyBounds} replace the checked ranges. */
  ReservedLocks createCompactCopy() {
    SortedLocks sorted = SortedLocks.createFromLockSet(lockSet).createUnindexedCopy();
    return createFromSortedLocks(sorted, List.of(), ReceivedRequest.OVERHEAD_BYTES);
  }

  private static ReservedLocks createFromSortedLocks(
      SortedLocks sorted, List<MapFootprint> indexedMaps, long otherHeapBytes) {
    return new ReservedLocks(
        new LockSet(NO_IDS, NO_IDS, indexedMaps, sorted),
        otherHeapBytes + Long.BYTES * sorted.countLocks());
  }

  /**
   * Takes a reservation's maps as they are decoded, so that a large one never holds them all.
   *
   * <p>A reservation above a 16th of the budget gets {@link SortedLocks}. Its maps stay in the
   * tables, up to half the budget. A map whose ranges or keys do not fit is locked whole.
   */
  static final class Builder {
    private static final int INDEXED_SHARE_DIVISOR = 16;

    /** More are probably counters, which lose nothing without an index but would fill it. */
    private static final int MAX_INDEXED_SINGLE_KEY_MAPS = 1_000;

    private final Reserve request;
    private final boolean large;
    private final long maxIndexedBytes;
    private final List<MapFootprint> indexedMaps = new ArrayList<>(0);
    private final SortedLocks.Builder sortedLocks = new SortedLocks.Builder();
    private long indexedBytes;
    private long remainingBytes;

    Builder(Reserve request, long costBytes, CommitMemory memory) {
      this.request = request;
      maxIndexedBytes = memory.getReservationBytes() / 2;
      int mapCount = request.mapWrites().size();
      large =
          CommitCost.computeReservationHeapBytes(costBytes, mapCount, List.of())
              > memory.getReservationBytes() / INDEXED_SHARE_DIVISOR;
      // A root can be both written and locked whole, and all deletes share one more lock.
      remainingBytes =
          memory.getLargeReservationBytes()
              - ReceivedRequest.OVERHEAD_BYTES
              - Long.BYTES * (request.getOidCount() + 2L * mapCount + 1);
    }

    /** {@code map} is the decoded form of {@code write}. */
    void addMap(Write write, MapFootprint map) {
      long mapBytes =
          CommitCost.computeReservationHeapBytes(
              VoteCost.computeBytes(List.of(write), 0), 1, List.of(map));
      long keyBytes = (long) Long.BYTES * map.keyIds().length;
      boolean isIndexed =
          (map.hasRanges()
                  || map.keyIds().length > 1
                  || request.mapWrites().size() <= MAX_INDEXED_SINGLE_KEY_MAPS)
              && mapBytes <= Math.min(maxIndexedBytes - indexedBytes, remainingBytes - keyBytes);
      if (!large || isIndexed) {
        indexedMaps.add(map);
        indexedBytes += mapBytes;
        remainingBytes -= mapBytes;
      }
      if (!large) {
        return;
      }
      boolean locksWholeMap =
          map.writesEveryKey() || (map.hasRanges() && !isIndexed) || keyBytes > remainingBytes;
      sortedLocks.addRoot(map, locksWholeMap, isIndexed);
      if (!locksWholeMap) {
        sortedLocks.addKeys(map);
        remainingBytes -= keyBytes;
      }
    }

    /** A checked root excludes the writers of its map, as in {@link LockSet#withNodeLocks}. */
    ReservedLocks build(LongFunction<ObjectKind> currentKinds) {
      long[] checkedRootOids =
          LongStream.of(request.checkedOids())
              .filter(oid -> currentKinds.apply(oid).isRoot())
              .toArray();
      long heapBytes = ReceivedRequest.OVERHEAD_BYTES + indexedBytes;
      if (!large) {
        long objectCostBytes = VoteCost.computeBytes(List.of(), request.getOidCount());
        LockSet lockSet =
            LockSet.createFromReserve(request, indexedMaps)
                .withNodeLocks(checkedRootOids, currentKinds);
        List<MapFootprint> addedMaps =
            lockSet.maps().subList(indexedMaps.size(), lockSet.maps().size());
        long addedBytes =
            CommitCost.computeReservationHeapBytes(objectCostBytes, addedMaps.size(), addedMaps);
        ReservedLocks locks = new ReservedLocks(lockSet, heapBytes + addedBytes);
        return addedBytes > maxIndexedBytes ? locks.createCompactCopy() : locks;
      }
      sortedLocks.addLockedRoots(checkedRootOids);
      sortedLocks.addLockIds(LockSet.createFromReserve(request, List.of()));
      return createFromSortedLocks(sortedLocks.build(), indexedMaps, heapBytes);
    }
  }
}
