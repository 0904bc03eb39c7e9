package dev.tidemark.server.commit.validation;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.MapKey;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.server.commit.lock.MapFootprint;
import dev.tidemark.server.state.NodeCachingStore;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.run.UnappliedWrites;
import dev.tidemark.tree.MalformedTreeException;
import dev.tidemark.tree.MapWrite;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The checks of one vote that may wait for the disk or take long. They run off the commit
 * scheduler, while the vote holds its locks.
 */
final class DiskValidation {
  private final ValidationContext context;
  private final NodeCachingStore store;
  private final Footprint footprint;
  private final Vote vote;
  private final LongSet absentTargets;
  private final long floorTid;
  private final boolean belowKeyFloor;
  private final RecentKeys.@Nullable Writes deferredWrites;
  private final Map<Long, UnappliedWrites> unreadRunMaps;

  /**
   * Prepares the checks.
   *
   * @param absentTargets the declared targets of added references that do not exist
   * @param floorTid the commits up to which the validation in memory has not covered
   * @param belowKeyFloor whether the memory of written keys does not reach the snapshot
   * @param deferredWrites those with which the vote's large map writes are not compared yet
   * @param unreadRunMaps those whose merges may need objects that nothing has read, by root OID
   */
  DiskValidation(
      ValidationContext context,
      Footprint footprint,
      LongSet absentTargets,
      long floorTid,
      boolean belowKeyFloor,
      RecentKeys.@Nullable Writes deferredWrites,
      Map<Long, UnappliedWrites> unreadRunMaps) {
    this.unreadRunMaps = unreadRunMaps;
    this.deferredWrites = deferredWrites;
    this.belowKeyFloor = belowKeyFloor;
    this.context = context;
    this.store = context.store();
    this.footprint = footprint;
    this.vote = footprint.vote();
    this.absentTargets = absentTargets;
    this.floorTid = floorTid;
  }

  /** If {@code countsNodes}, the verdict adds the nodes of the maps to {@code knownCost}. */
  ConflictIndex.Verdict computeVerdict(
      CommitCost knownCost, boolean countsNodes, ReplacedVersions versions) {
    CommitCost cost = knownCost;
    PrimaryReply rejection;
    try {
      rejection = findDeferredKeyConflict();
      if (rejection == null) {
        rejection = GrantValidation.findRefusal(footprint, context, versions);
      }
      if (rejection == null) {
        rejection = findReferenceToDeletedObject();
      }
      if (rejection == null) {
        rejection = findMapRejection();
      }
      if (rejection == null) {
        rejection = findDanglingReference(versions);
      }
      if (rejection == null && countsNodes) {
        cost = cost.addNodes(footprint.maps(), store, context.state().get());
      }
    } catch (MalformedTreeException e) {
      rejection = new Refused(ErrorCode.DAMAGED_RECORD, e.toString());
    } catch (DamagedRecordException e) {
      context.damagedRecordCount().increment();
      rejection = new Refused(ErrorCode.DAMAGED_RECORD, e.toString());
    }
    // The reads are at or above the snapshot, and are arbitrary if the horizon has passed them.
    Refused tooOld = context.state().get().findSnapshotError(vote.snapshotTid());
    return new ConflictIndex.Verdict(tooOld != null ? tooOld : rejection, cost);
  }

  private @Nullable Conflict findDeferredKeyConflict() {
    for (MapFootprint map : footprint.maps()) {
      if (deferredWrites == null || !RecentKeys.isLarge(map) || map.write().action().isCreate()) {
        continue;
      }
      long tid = deferredWrites.findConflictTid(map, vote.snapshotTid());
      if (tid > vote.snapshotTid()) {
        byte[] key = deferredWrites.findConflictKey(map, vote.snapshotTid(), tid);
        List<MapKey> keys = key == null ? List.of() : List.of(new MapKey(map.rootOid(), key));
        return new Conflict(new long[] {map.rootOid()}, new long[] {tid}, false, tid, keys);
      }
    }
    return null;
  }

  private @Nullable PrimaryReply findMapRejection() {
    readUpdatedNodes();
    for (MapFootprint map : footprint.maps()) {
      if (map.write().action().isCreate()) {
        continue;
      }
      StoredMapValidation validation = createMapValidation(map);
      Refused refusal = validation.findWrongNodeBytes();
      if (refusal != null) {
        return refusal;
      }
      Conflict conflict = belowKeyFloor ? validation.findNewerWrite(context.changeLog()) : null;
      if (conflict == null && !footprint.readsVerified()) {
        conflict = validation.findCacheFault();
      }
      if (conflict != null) {
        return conflict;
      }
      validation.readRequiredNodes();
      readMergeInputs(map.rootOid());
    }
    return CheckedRoots.findRejection(vote, context, belowKeyFloor);
  }

  private void readMergeInputs(long rootOid) {
    UnappliedWrites writes = unreadRunMaps.get(rootOid);
    if (writes != null) {
      long tid = context.state().get().getLastTid();
      store
          .getRuns()
          .getMergeInputs()
          .readInputs(rootOid, tid, writes, context.scheduler()::getNanos);
    }
  }

  /** It comes first, because the other checks of a tree read those nodes one at a time (M10). */
  private void readUpdatedNodes() {
    Map<Long, MapWrite> writes = new LinkedHashMap<>();
    for (MapFootprint map : footprint.maps()) {
      if (!store.getRuns().isRunMap(map.rootOid())) {
        writes.put(map.rootOid(), map.write());
      }
    }
    store.readRequiredNodes(context.state().get().getLastTid(), writes);
  }

  /** Searches the commits between the snapshot and the floor for a reference that they added. */
  private @Nullable PrimaryReply findReferenceToDeletedObject() {
    if (footprint.deletedOids().length == 0 || vote.snapshotTid() >= floorTid) {
      return null;
    }
    List<Conflict> conflicts = new ArrayList<>(1);
    boolean retained =
        context
            .changeLog()
            .visitCommits(
                vote.snapshotTid(),
                floorTid,
                commit -> {
                  Arrays.stream(commit.record().getAddedReferences())
                      .filter(footprint::deletesObject)
                      .findFirst()
                      .ifPresent(oid -> conflicts.add(createConflict(oid, commit.tid())));
                  return conflicts.isEmpty();
                });
    if (!conflicts.isEmpty()) {
      return conflicts.getFirst();
    }
    return retained
        ? null
        : new Refused(
            ErrorCode.SNAPSHOT_TOO_OLD,
            "A delete is checked against the commits after its snapshot %s, which are not retained"
                .formatted(vote.snapshotTid()));
  }

  /**
   * A client declares every reference of an object whose previous version it lacks. So the stored
   * versions decide whether a reference to an absent target is new.
   */
  private @Nullable PrimaryReply findDanglingReference(ReplacedVersions versions) {
    if (absentTargets.isEmpty()) {
      return null;
    }
    long lastTid = context.state().get().getLastTid();
    Refused refusal = null;
    for (long oid :
        DanglingReferences.findAddedTargets(footprint, absentTargets, store, versions, lastTid)) {
      long deleteTid = -store.getCurrentTid(oid);
      if (deleteTid > vote.snapshotTid()) {
        return createConflict(oid, deleteTid);
      }
      // An undo may have restored the target since the validation in memory found it deleted.
      long restoreTid = -deleteTid;
      if (restoreTid > vote.snapshotTid()
          && !footprint.deletesObject(oid)
          && store.load(oid, vote.snapshotTid()).envelope() != null) {
        return createConflict(oid, restoreTid);
      }
      refusal = refusal == null ? createDanglingRefusal(oid, deleteTid) : refusal;
    }
    return refusal;
  }

  private StoredMapValidation createMapValidation(MapFootprint map) {
    return StoredMapValidation.create(
        store, context.state().get().getLastTid(), map, vote.snapshotTid());
  }

  private Refused createDanglingRefusal(long targetOid, long deleteTid) {
    String absence = deleteTid > 0 ? "was deleted at TID " + deleteTid : "was never created";
    return new Refused(
        ErrorCode.DANGLING_REFERENCE,
        "The commit adds a reference to object %s, which %s. Remove the reference, or refer to an object that exists"
            .formatted(targetOid, footprint.deletesObject(targetOid) ? "it deletes" : absence));
  }

  private static Conflict createConflict(long oid, long tid) {
    return new Conflict(new long[] {oid}, new long[] {tid}, false, tid);
  }
}
