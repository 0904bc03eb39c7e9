package dev.tidemark.server.commit.validation;

import dev.tidemark.base.Invariant;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.ImportMarker;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.MapKey;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.commit.lock.MapFootprint;
import dev.tidemark.server.state.ImportGuard;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.ObjectStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compares one vote with the store's index and the recent commits. A pass counts only while its
 * locks are held. It trusts no claim of the client's cache, so even a faulty cache cannot get a
 * stale object written back (P4).
 */
final class VoteValidation {
  private final Footprint footprint;
  private final Vote vote;
  private final ObjectStore store;
  private final RecentCommits recentCommits;
  private final RecentKeys recentKeys;
  private final LongArrayList conflictOids = new LongArrayList();
  private final LongArrayList conflictTids = new LongArrayList();
  private final List<MapKey> conflictKeys = new ArrayList<>(0);
  private long winnerTid;
  private boolean cacheFault;

  private VoteValidation(
      Footprint footprint, ObjectStore store, RecentCommits recentCommits, RecentKeys recentKeys) {
    this.recentKeys = recentKeys;
    this.footprint = footprint;
    this.recentCommits = recentCommits;
    this.vote = footprint.vote();
    this.store = store;
  }

  /** Returns the {@link Conflict} or {@link Refused} that rejects {@code vote}, or null. */
  static @Nullable PrimaryReply findRejection(
      Footprint footprint,
      ObjectStore store,
      RecentCommits recentCommits,
      RecentKeys recentKeys,
      ReplicatedState state) {
    Vote vote = footprint.vote();
    Invariant.check(
        vote.snapshotTid() <= state.getLastTid(),
        "a vote is validated after its snapshot is applied",
        vote.snapshotTid(),
        state.getLastTid());
    Refused tooOld = state.findSnapshotError(vote.snapshotTid());
    Refused refusal = tooOld != null ? tooOld : ImportGuard.findRefusal(vote, store, state);
    refusal = refusal != null ? refusal : NodeMirrorGuard.findRefusal(footprint, store);
    return refusal != null
        ? refusal
        : new VoteValidation(footprint, store, recentCommits, recentKeys).validate(state);
  }

  private @Nullable PrimaryReply validate(ReplicatedState state) {
    Refused refusal = null;
    for (Write write : footprint.objectWrites()) {
      long oid = write.oid();
      boolean marker = ImportGuard.isMarker(oid, state);
      boolean policyUpdate = oid == Limits.ACCESS_POLICY_OID && footprint.fromPrimary();
      if (!state.isOidIssued(oid) && !marker && !policyUpdate) {
        return new Refused(ErrorCode.INVALID_REQUEST, "OID " + oid + " was never allocated");
      }
      long currentTid = store.getCurrentTid(oid);
      if (currentTid == 0 && state.getAbandonedOids().containsOid(oid) && !continuesCopy()) {
        return new Refused(
            ErrorCode.INVALID_REQUEST,
            "OID %s was allocated before a restore, to an object that was created after its target"
                .formatted(oid));
      }
      if (compareRead(oid, write.readTid(), Math.abs(currentTid)) && write.envelope() == null) {
        long referenceTid = recentCommits.findReferenceTid(oid);
        if (referenceTid > vote.snapshotTid()) {
          addConflict(oid, referenceTid);
        }
      }
      if (currentTid < 0 && !marker && !isRestored(write)) {
        refusal =
            new Refused(
                ErrorCode.OBJECT_DELETED, "Object " + oid + " was deleted at TID " + -currentTid);
      }
    }
    for (Write write : footprint.objectWrites()) {
      ObjectKind kind = store.getCurrentKind(write.oid());
      if (kind.isProtected() && !isProtectedWrite(write.oid())) {
        refusal = createProtectionRefusal(write.oid());
      } else if (kind.isBlobPart() && kind != ObjectKind.BLOB_UPLOAD && write.envelope() != null) {
        refusal =
            new Refused(
                ErrorCode.INVALID_REQUEST,
                "Object %s is a blob or a chunk of one, and cannot change. Create another blob"
                    .formatted(write.oid()));
      } else if (!kind.isObject()) {
        refusal =
            new Refused(
                ErrorCode.INVALID_REQUEST,
                "Object %s is a node of a map or a counter. Change or delete it through that map or counter"
                    .formatted(write.oid()));
      }
    }
    for (MapFootprint map : footprint.maps()) {
      Refused mapRefusal = validateMap(map, state);
      refusal = mapRefusal == null ? refusal : mapRefusal;
    }
    for (int index = 0; index < vote.checkedOids().length; index++) {
      long oid = vote.checkedOids()[index];
      if (compareRead(oid, vote.checkedTids()[index], Math.abs(store.getCurrentTid(oid)))) {
        long keyTid = CheckedRoots.findConflictTid(vote, index, store, recentKeys);
        if (keyTid > vote.snapshotTid()) {
          addConflict(oid, keyTid);
        }
      }
    }

    return conflictOids.isEmpty()
        ? refusal
        : new Conflict(
            conflictOids.toLongArray(),
            conflictTids.toLongArray(),
            cacheFault,
            winnerTid,
            conflictKeys);
  }

  /** Adds the conflicts of a map write (M1), and returns its refusal or null. */
  private @Nullable Refused validateMap(MapFootprint map, ReplicatedState state) {
    long rootOid = map.rootOid();
    // The commits in flight cannot use up the other half of the OIDs that are left for nodes.
    if (state.getNextOid() > (Limits.END_CLIENT_OID + Limits.MAX_OID) / 2) {
      return new Refused(ErrorCode.INVALID_REQUEST, "No OIDs are left for the nodes of maps");
    }
    if (map.write().action().isCreate()) {
      return null;
    }
    // The kind is read first, so that a delete in between shows as a delete.
    ObjectKind kind = store.getCurrentKind(rootOid);
    long rootTid = store.getCurrentTid(rootOid);
    RecentKeys.Writes writes = recentKeys.viewInlineWrites(map);
    long conflictTid = Math.max(-rootTid, writes.findConflictTid(map, vote.snapshotTid()));
    if (footprint.deletesObject(rootOid)) {
      conflictTid = Math.max(conflictTid, recentCommits.findReferenceTid(rootOid));
    }
    if (conflictTid > vote.snapshotTid()) {
      addConflict(rootOid, conflictTid);
      addConflictKey(writes, map, conflictTid);
    }
    if (rootTid < 0) {
      return new Refused(
          ErrorCode.OBJECT_DELETED, "Map " + rootOid + " was deleted at TID " + -rootTid);
    }
    if (!map.write().isReadOnly()
        && rootOid > 0
        && store.getCurrentKind(rootOid - 1) == ObjectKind.MAP_DESCRIPTOR
        && !isProtectedWrite(rootOid)) {
      return createProtectionRefusal(rootOid);
    }
    if (kind.isRoot() && kind.isUncached() != map.uncached()) {
      return StoredMapValidation.createKindRefusal(rootOid, kind.isUncached());
    }
    if (kind == ObjectKind.RUN_ROOT && !map.isRunMap() && !map.write().operations().fitsRunMap()) {
      return new Refused(
          ErrorCode.INVALID_REQUEST,
          "The operations on map %s are malformed: %s"
              .formatted(rootOid, MapFootprint.RUN_MAP_RESTRICTION));
    }
    return kind.isRoot()
        ? null
        : new Refused(ErrorCode.INVALID_REQUEST, "Object " + rootOid + " is not the root of a map");
  }

  /** An import, or a ZODB copy with its state, creates the objects that a restore has removed. */
  private boolean continuesCopy() {
    return ImportMarker.isImportLabel(vote.label())
        || vote.writes().getLast().oid() == Limits.CLIENT_STATE_OID;
  }

  /** Only an undo may write a deleted object (U1). */
  private boolean isRestored(Write write) {
    return vote.undoneTids().length > 0 && write.envelope() != null;
  }

  private boolean isProtectedWrite(long oid) {
    return Arrays.binarySearch(vote.protectedOids(), oid) >= 0;
  }

  private static Refused createProtectionRefusal(long oid) {
    return new Refused(ErrorCode.INVALID_REQUEST, ObjectKind.describeProtection(oid));
  }

  /** Returns whether the read is current, and otherwise adds a conflict. */
  private boolean compareRead(long oid, long readTid, long currentTid) {
    boolean current;
    if (readTid <= Write.CREATE) {
      current = currentTid == Write.toExplicit(readTid);
    } else if (readTid == Write.BLIND) {
      current = currentTid <= vote.snapshotTid();
    } else {
      current = currentTid == readTid;
      cacheFault |= !current && currentTid <= vote.snapshotTid();
    }
    if (!current) {
      addConflict(oid, currentTid);
    }
    return current;
  }

  private void addConflict(long oid, long tid) {
    winnerTid = Math.max(winnerTid, tid);
    if (conflictOids.size() < Limits.MAX_REQUEST_OIDS) {
      conflictOids.add(oid);
      conflictTids.add(tid);
    }
  }

  private void addConflictKey(RecentKeys.Writes writes, MapFootprint map, long conflictTid) {
    if (conflictKeys.size() < MapKey.MAX_KEYS_PER_CONFLICT) {
      byte[] key = writes.findConflictKey(map, vote.snapshotTid(), conflictTid);
      if (key != null) {
        conflictKeys.add(new MapKey(map.rootOid(), key));
      }
    }
  }
}
