package dev.tidemark.server.commit;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * Locks as sorted arrays, which take 8 bytes for each object, key or map. A large reservation has
 * this form: the {@link LockTable} compares it with other requests instead of inserting it.
 * Immutable.
 */
final class SortedLocks {
  private final long[] exclusiveIds;
  private final long[] sharedIds;

  /** The written maps, except {@link #unindexedRootOids}. */
  private final long[] writtenRootOids;

  /** The maps in which it excludes every other writer. */
  private final long[] lockedRootOids;

  /** The written maps whose keys {@link RangeLocks} lacks. Any range may contain one of them. */
  private final long[] unindexedRootOids;

  /** The maps whose checked ranges {@link RangeLocks} has. */
  private final long[] checkedRootOids;

  /** Limits the locks on roots, so that requests in disjoint parts of a map are compatible. */
  private final KeyBounds keyBounds;

  private SortedLocks(Builder builder, KeyBounds keyBounds) {
    this.keyBounds = keyBounds;
    exclusiveIds = toSortedArray(builder.exclusiveIds);
    sharedIds = toSortedArray(builder.sharedIds);
    writtenRootOids = toSortedArray(builder.writtenRootOids);
    lockedRootOids = toSortedArray(builder.lockedRootOids);
    unindexedRootOids = toSortedArray(builder.unindexedRootOids);
    checkedRootOids = toSortedArray(builder.checkedRootOids);
  }

  /** Returns all of {@code locks} except the bounds of its checked ranges. */
  static SortedLocks createFromLockSet(LockSet locks) {
    if (locks.sortedLocks() != null) {
      return locks.sortedLocks();
    }
    Builder builder = new Builder();
    builder.addLockIds(locks);
    for (MapFootprint map : locks.maps()) {
      builder.addRoot(map, map.writesEveryKey(), true);
      if (map.locksKeysAsRanges()) {
        builder.addKeys(map);
      }
    }
    return builder.build();
  }

  /** Returns locks that cover these and their ranges without {@link RangeLocks}. */
  SortedLocks createUnindexedCopy() {
    Builder builder = new Builder();
    builder.exclusiveIds.addElements(0, exclusiveIds);
    builder.sharedIds.addElements(0, sharedIds);
    builder.unindexedRootOids.addElements(0, unindexedRootOids);
    builder.unindexedRootOids.addElements(0, writtenRootOids);
    builder.lockedRootOids.addElements(0, lockedRootOids);
    builder.lockedRootOids.addElements(0, checkedRootOids);
    return new SortedLocks(builder, keyBounds);
  }

  long countLocks() {
    return (long) exclusiveIds.length
        + sharedIds.length
        + writtenRootOids.length
        + lockedRootOids.length
        + unindexedRootOids.length
        + checkedRootOids.length;
  }

  boolean sharesExclusiveLock(SortedLocks other) {
    return haveCommonId(exclusiveIds, other.exclusiveIds);
  }

  /** Returns whether it writes an object, key or map that {@code other} locks in any mode. */
  boolean writesLockOf(SortedLocks other) {
    LongPredicate boundsOverlap = rootOid -> keyBounds.overlapsInMap(other.keyBounds, rootOid);
    return sharesExclusiveLock(other)
        || haveCommonId(exclusiveIds, other.sharedIds)
        || haveCommonId(writtenRootOids, other.lockedRootOids, boundsOverlap)
        || haveCommonId(unindexedRootOids, other.lockedRootOids, boundsOverlap)
        || haveCommonId(unindexedRootOids, other.checkedRootOids, boundsOverlap);
  }

  private static boolean haveCommonId(long[] firstIds, long[] secondIds) {
    return haveCommonId(firstIds, secondIds, _ -> true);
  }

  private static boolean haveCommonId(long[] firstIds, long[] secondIds, LongPredicate filter) {
    if (firstIds.length > secondIds.length) {
      return haveCommonId(secondIds, firstIds, filter);
    }
    int startIndex = 0;
    for (long id : firstIds) {
      if (startIndex == secondIds.length) {
        return false;
      }
      if (id >= secondIds[startIndex]) {
        int index = Arrays.binarySearch(secondIds, startIndex, secondIds.length, id);
        if (index >= 0 && filter.test(id)) {
          return true;
        }
        startIndex = index >= 0 ? index : -index - 1;
      }
    }
    return false;
  }

  private static long[] toSortedArray(LongArrayList ids) {
    long[] sortedIds = ids.toLongArray();
    Arrays.sort(sortedIds);
    return sortedIds;
  }

  /** Collects locks, and keeps no reference to their request or footprints. */
  static final class Builder {
    private final LongArrayList exclusiveIds = new LongArrayList();
    private final LongArrayList sharedIds = new LongArrayList();
    private final LongArrayList writtenRootOids = new LongArrayList();
    private final LongArrayList lockedRootOids = new LongArrayList();
    private final LongArrayList unindexedRootOids = new LongArrayList();
    private final LongArrayList checkedRootOids = new LongArrayList();
    private final KeyBounds keyBounds = new KeyBounds();

    void addLockIds(LockSet locks) {
      exclusiveIds.addElements(exclusiveIds.size(), locks.exclusiveIds());
      sharedIds.addElements(sharedIds.size(), locks.sharedIds());
    }

    void addRoot(MapFootprint map, boolean locksWholeMap, boolean isIndexed) {
      if (isIndexed && !locksWholeMap) {
        keyBounds.addMap(map);
      } else {
        keyBounds.addWholeMap(map.rootOid());
      }
      if (!map.write().isReadOnly()) {
        (isIndexed ? writtenRootOids : unindexedRootOids).add(map.rootOid());
      }
      if (locksWholeMap) {
        lockedRootOids.add(map.rootOid());
      } else if (map.hasRanges()) {
        checkedRootOids.add(map.rootOid());
      }
    }

    void addLockedRoots(long[] rootOids) {
      lockedRootOids.addElements(lockedRootOids.size(), rootOids);
      Arrays.stream(rootOids).forEach(keyBounds::addWholeMap);
    }

    void addKeys(MapFootprint map) {
      for (int index = 0; index < map.keyIds().length; index++) {
        (map.isAddition(index) ? sharedIds : exclusiveIds).add(map.keyIds()[index]);
      }
    }

    SortedLocks build() {
      return new SortedLocks(this, keyBounds);
    }
  }
}
