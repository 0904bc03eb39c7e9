package dev.tidemark.server.commit;

import dev.tidemark.protocol.AddedReferences;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Write;
import dev.tidemark.tree.MapWrite;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What a vote writes and depends on, in the units in which {@link ConflictIndex} works.
 *
 * <p>An object has two locks. Its OID guards its version. The complement of its OID guards its
 * existence: a delete takes that lock exclusively and an added reference shares it, so those two
 * exclude each other while an update excludes neither kind of reference.
 *
 * <p>A map's key has a lock too, under its ID. Additions share it, and other writes take it
 * exclusively. {@link RangeLocks} has the locks on checked keys and on whole maps.
 *
 * @param objectWrites the writes that replace an object, in ascending OID order. Of the map writes,
 *     only those that create a map do
 * @param deletedOids in ascending order, with the roots of deleted maps
 * @param loggedWrites the writes that change something
 */
record Footprint(
    Vote vote,
    List<Write> objectWrites,
    long[] deletedOids,
    List<MapFootprint> maps,
    List<Write> loggedWrites) {
  /** Locking millions of targets one by one would stall the commit scheduler for seconds. */
  private static final int MAX_LOCKED_TARGETS = 100_000;

  /** Every delete shares this lock, and a vote with more targets takes it exclusively instead. */
  private static final long ALL_DELETES_LOCK = Long.MIN_VALUE;

  static Footprint createFromVote(Vote vote) {
    List<Write> objectWrites = new ArrayList<>(vote.writes().size());
    List<Write> loggedWrites = new ArrayList<>(vote.writes().size());
    List<MapFootprint> maps = new ArrayList<>(0);
    LongArrayList deletedOids = new LongArrayList(0);
    for (Write write : vote.writes()) {
      MapWrite mapWrite = null;
      if (write.isMapWrite()) {
        maps.add(MapFootprint.createFromWrite(write));
        mapWrite = maps.getLast().write();
      }
      if (mapWrite == null || mapWrite.action().isCreate()) {
        objectWrites.add(write);
      }
      if (mapWrite == null || !mapWrite.isReadOnly()) {
        loggedWrites.add(write);
      }
      if (mapWrite == null
          ? write.envelope() == null
          : mapWrite.action() == MapWrite.Action.DELETE) {
        deletedOids.add(write.oid());
      }
    }
    return new Footprint(vote, objectWrites, deletedOids.toLongArray(), maps, loggedWrites);
  }

  boolean deletesObject(long oid) {
    return Arrays.binarySearch(deletedOids, oid) >= 0;
  }

  long[] listExclusiveLocks() {
    LongArrayList locks = new LongArrayList(objectWrites.size());
    objectWrites.forEach(write -> locks.add(write.oid()));
    if (excludesAllDeletes()) {
      locks.add(ALL_DELETES_LOCK);
    }
    return appendLocks(locks, deletedOids, false);
  }

  long[] listSharedLocks() {
    LongArrayList locks = new LongArrayList(vote.checkedOids());
    if (excludesAllDeletes()) {
      return appendLocks(locks, AddedReferences.NONE, true);
    }
    if (deletedOids.length > 0) {
      locks.add(ALL_DELETES_LOCK);
    }
    return appendLocks(locks, vote.addedReferences(), true);
  }

  private boolean excludesAllDeletes() {
    return vote.addedReferences().length > MAX_LOCKED_TARGETS;
  }

  private long[] appendLocks(LongArrayList locks, long[] existenceOids, boolean additions) {
    for (long oid : existenceOids) {
      locks.add(~oid);
    }
    for (MapFootprint map : maps) {
      for (int index = 0; index < map.keyIds().length; index++) {
        if (map.isAddition(index) == additions) {
          locks.add(map.keyIds()[index]);
        }
      }
    }
    return locks.toLongArray();
  }
}
