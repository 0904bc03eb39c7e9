package dev.tidemark.server.commit.lock;

import dev.tidemark.protocol.AddedReferences;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.ObjectKind;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * The locks of one vote or reservation.
 *
 * <p>An object has two locks. Its OID guards its version. The complement of its OID guards its
 * existence: a delete takes that lock exclusively and an added reference shares it, so those two
 * exclude each other while an update excludes neither kind of reference.
 *
 * <p>A map's key has a lock too, under its ID. Additions share it, and other writes take it
 * exclusively.
 *
 * <p>A map write changes nodes without locking their OIDs. So the check of a root locks the range
 * of all its keys, and the check of another node, whose map is unknown here, excludes all map
 * writes.
 *
 * @param maps their checked ranges, and the maps that are written whole, are {@link RangeLocks}
 */
public record LockSet(long[] exclusiveIds, long[] sharedIds, List<MapFootprint> maps)
    implements Locks {
  /** Locking millions of targets one by one would stall the commit scheduler for seconds. */
  private static final int MAX_LOCKED_TARGETS = 100_000;

  /** Every delete shares this lock, and a vote with more targets takes it exclusively instead. */
  private static final long ALL_DELETES_LOCK = Long.MIN_VALUE;

  /**
   * Every map write shares this lock, and the check of a node below a root takes it exclusively.
   */
  private static final long ALL_NODES_LOCK = Long.MIN_VALUE + 1;

  /** A lock's slot in the table, and its claim once another request names it too. */
  private static final int TABLE_BYTES_PER_LOCK = 80;

  /** A map's entries among the {@link RangeLocks}, and the footprint of a checked root. */
  private static final int TABLE_BYTES_PER_MAP = 256;

  public static LockSet createFromReserve(Reserve request, List<MapFootprint> maps) {
    return createFromOids(
        request.writtenOids(),
        request.checkedOids(),
        request.deletedOids(),
        AddedReferences.NONE,
        maps);
  }

  public static LockSet createFromOids(
      long[] writtenOids,
      long[] checkedOids,
      long[] deletedOids,
      long[] addedReferences,
      List<MapFootprint> maps) {
    if (maps.isEmpty() && deletedOids.length == 0 && addedReferences.length == 0) {
      return new LockSet(writtenOids, checkedOids, maps);
    }
    int keyCount = 0;
    for (MapFootprint map : maps) {
      keyCount += map.keyIds().length;
    }
    LongArrayList exclusiveIds = new LongArrayList(writtenOids.length + keyCount);
    exclusiveIds.addElements(0, writtenOids);
    LongArrayList sharedIds = new LongArrayList(checkedOids);
    addExistenceLocks(exclusiveIds, deletedOids);
    if (addedReferences.length > MAX_LOCKED_TARGETS) {
      exclusiveIds.add(ALL_DELETES_LOCK);
    } else {
      addExistenceLocks(sharedIds, addedReferences);
      if (deletedOids.length > 0) {
        sharedIds.add(ALL_DELETES_LOCK);
      }
    }
    for (MapFootprint map : maps) {
      for (int index = 0; index < map.keyIds().length; index++) {
        (map.isAddition(index) ? sharedIds : exclusiveIds).add(map.keyIds()[index]);
      }
    }
    if (!maps.isEmpty()) {
      sharedIds.add(ALL_NODES_LOCK);
    }
    return new LockSet(exclusiveIds.toLongArray(), sharedIds.toLongArray(), maps);
  }

  /** Adds the locks that keep map writes from changing the nodes among {@code checkedOids}. */
  public LockSet withNodeLocks(long[] checkedOids, LongFunction<ObjectKind> currentKinds) {
    LongArrayList rootOids = new LongArrayList();
    boolean checksLowerNode = false;
    for (long oid : checkedOids) {
      ObjectKind kind = currentKinds.apply(oid);
      if (kind.isRoot()) {
        rootOids.add(oid);
      } else {
        checksLowerNode |= !kind.isObject();
      }
    }
    if (checksLowerNode) {
      return new LockSet(
          LongStream.concat(LongStream.of(exclusiveIds), LongStream.of(ALL_NODES_LOCK)).toArray(),
          LongStream.of(sharedIds).filter(lockId -> lockId != ALL_NODES_LOCK).toArray(),
          maps);
    }
    if (rootOids.isEmpty()) {
      return this;
    }
    Map<Long, MapFootprint> mapsByRoot = new LinkedHashMap<>();
    maps.forEach(map -> mapsByRoot.put(map.rootOid(), map));
    for (long rootOid : rootOids) {
      mapsByRoot.compute(rootOid, MapFootprint::createFullRangeCheck);
    }
    return new LockSet(exclusiveIds, sharedIds, List.copyOf(mapsByRoot.values()));
  }

  /**
   * Returns the locks without the exclusive ones of the OIDs that match {@code omitsExclusive}, and
   * the shared ones of those that match {@code omitsShared}. It must have no {@code maps}.
   */
  public LockSet withoutObjects(LongPredicate omitsExclusive, LongPredicate omitsShared) {
    return new LockSet(
        omitObjects(exclusiveIds, omitsExclusive), omitObjects(sharedIds, omitsShared), maps);
  }

  private static long[] omitObjects(long[] lockIds, LongPredicate omitsOid) {
    return LongStream.of(lockIds)
        .filter(lockId -> lockId <= ALL_NODES_LOCK || !omitsOid.test(Math.max(lockId, ~lockId)))
        .toArray();
  }

  @Override
  public PackedLocks toPackedLocks() {
    return new PackedLocks(ByteBuffer.wrap(PackedLocks.encodeLocks(this)));
  }

  @Override
  public long countLocks() {
    return (long) exclusiveIds.length + sharedIds.length;
  }

  @Override
  public LongStream streamIds() {
    return LongStream.concat(LongStream.of(exclusiveIds), LongStream.of(sharedIds));
  }

  /** Returns the heap that these locks take while they are in the {@link LockTable}. */
  public long estimateTableBytes() {
    return TABLE_BYTES_PER_LOCK * countLocks() + (long) TABLE_BYTES_PER_MAP * maps.size();
  }

  private static void addExistenceLocks(LongArrayList lockIds, long[] oids) {
    for (long oid : oids) {
      lockIds.add(~oid);
    }
  }
}
