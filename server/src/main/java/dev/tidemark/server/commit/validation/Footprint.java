package dev.tidemark.server.commit.validation;

import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.ImportMarker;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.commit.lock.LockSet;
import dev.tidemark.server.commit.lock.MapFootprint;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.WriteSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What a vote writes and depends on, in the units in which {@link ConflictIndex} works.
 *
 * @param objectWrites the writes that replace an object, in ascending OID order. Of the map writes,
 *     only those that create a map do
 * @param deletedOids in ascending order, with the roots of deleted maps
 * @param loggedWrites the writes that change something
 * @param readsVerified whether {@link ResidentReads} has matched every entry that the vote read,
 *     and found every node that apply may need
 * @param fromPrimary whether the primary has made the vote, which may then write the access policy
 * @param writeSet the encoded {@link WriteSet}; empty unless it writes a map
 */
public record Footprint(
    Vote vote,
    List<Write> objectWrites,
    long[] deletedOids,
    List<MapFootprint> maps,
    List<Write> loggedWrites,
    boolean readsVerified,
    boolean fromPrimary,
    byte[] writeSet) {
  /** {@code maps} has the decoded form of each map write of the vote. */
  public static Footprint createFromVote(
      Vote vote, List<MapFootprint> maps, boolean readsVerified) {
    return create(vote, maps, readsVerified, /* fromPrimary= */ false);
  }

  /** Returns the footprint of a vote of the primary that writes no map. */
  public static Footprint createFromOwnVote(Vote vote) {
    return create(vote, List.of(), /* readsVerified= */ true, /* fromPrimary= */ true);
  }

  private static Footprint create(
      Vote vote, List<MapFootprint> maps, boolean readsVerified, boolean fromPrimary) {
    List<Write> objectWrites = new ArrayList<>(vote.writes().size());
    List<Write> loggedWrites = new ArrayList<>(vote.writes().size());
    int mapIndex = 0;
    LongArrayList deletedOids = new LongArrayList(0);
    for (Write write : vote.writes()) {
      MapFootprint map = write.isMapWrite() ? maps.get(mapIndex++) : null;
      MapWrite mapWrite = map == null ? null : map.write();
      if (mapWrite == null || mapWrite.action().isCreate()) {
        objectWrites.add(write);
      }
      if (mapWrite == null || !mapWrite.isReadOnly()) {
        loggedWrites.add(map == null ? write : map.toLoggedWrite(write));
      }
      if (mapWrite == null
          ? write.envelope() == null
          : mapWrite.action() == MapWrite.Action.DELETE) {
        deletedOids.add(write.oid());
      }
    }
    return new Footprint(
        vote,
        objectWrites,
        deletedOids.toLongArray(),
        maps,
        loggedWrites,
        readsVerified,
        fromPrimary,
        encodeWriteSet(vote, maps));
  }

  private static byte[] encodeWriteSet(Vote vote, List<MapFootprint> maps) {
    int writtenMapCount = 0;
    for (MapFootprint map : maps) {
      writtenMapCount += map.write().isReadOnly() ? 0 : 1;
    }
    if (writtenMapCount == 0) {
      return new byte[0];
    }
    WriteSet.Encoder encoder = new WriteSet.Encoder(writtenMapCount);
    for (MapFootprint map : maps) {
      if (!map.write().isReadOnly()) {
        boolean isIndex = Arrays.binarySearch(vote.protectedOids(), map.rootOid()) >= 0;
        encoder.addMap(map.rootOid(), map.uncached(), isIndex, map.write());
      }
    }
    LongArrayList objectOids = new LongArrayList(vote.writes().size() - maps.size());
    for (Write write : vote.writes()) {
      if (!write.isMapWrite()) {
        objectOids.add(write.oid());
      }
    }
    return encoder.complete(objectOids.toLongArray());
  }

  /** Returns the commit's record, without its times (H1). */
  public CommitRecord createRecord() {
    return CommitRecord.EMPTY
        .withClientName(vote.clientName())
        .withWriter(vote.writer())
        .withLabel(vote.label())
        .withMetadata(vote.metadata())
        .withUndoneTids(vote.undoneTids())
        .withField(CommitRecord.Field.WRITE_SET, writeSet)
        .withAddedReferences(vote.addedReferences());
  }

  /** Every vote shares the marker's lock, so that none that was granted finishes in an import. */
  private static long[] addImportMarker(long[] checkedOids) {
    long[] sharedOids = Arrays.copyOf(checkedOids, checkedOids.length + 1);
    sharedOids[checkedOids.length] = ImportMarker.OID;
    return sharedOids;
  }

  /** The store must have reached the snapshot, or it cannot tell which objects are nodes. */
  public LockSet createLocks(ValidationContext context) {
    long[] writtenOids = new long[objectWrites.size()];
    Arrays.setAll(writtenOids, index -> objectWrites.get(index).oid());
    LockSet locks =
        LockSet.createFromOids(
            writtenOids,
            addImportMarker(vote.checkedOids()),
            deletedOids,
            vote.addedReferences(),
            maps);
    return vote.checkedOids().length == 0
        ? locks
        : locks.withNodeLocks(vote.checkedOids(), context.store()::getCurrentKind);
  }

  boolean deletesObject(long oid) {
    return Arrays.binarySearch(deletedOids, oid) >= 0;
  }
}
