package dev.tidemark.server.state;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.ImportMarker;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.storage.StoreReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the partial states of an import from every request but its own: see {@link ImportMarker}.
 */
public final class ImportGuard {
  private static final Refused UNFINISHED =
      new Refused(
          ErrorCode.UNAVAILABLE,
          "An import into this database is unfinished; if it has stopped, repeat its command");

  private static final Refused RESERVED =
      new Refused(
          ErrorCode.INVALID_REQUEST,
          "OID %s was never allocated; it is reserved for 'tidemark import'"
              .formatted(ImportMarker.OID));

  private ImportGuard() {}

  public static boolean isMarker(long oid, ReplicatedState state) {
    return oid == ImportMarker.OID && oid >= state.getNextOid();
  }

  public static boolean isImportUnfinished(StoreReader store, ReplicatedState state) {
    return store.getCurrentTid(ImportMarker.OID) > 0 && isMarker(ImportMarker.OID, state);
  }

  /** Returns the refusal of {@code load}, or null. */
  public static @Nullable Refused findRefusal(Load load, StoreReader store, ReplicatedState state) {
    return load.oids().length == 1 && load.oids()[0] == ImportMarker.OID
        ? null
        : findSnapshotRefusal(load.snapshotTid(), store, state);
  }

  /** Returns the refusal of {@code vote}, whose OIDs ascend, or null. */
  public static @Nullable Refused findRefusal(Vote vote, StoreReader store, ReplicatedState state) {
    boolean writesMarker =
        !vote.writes().isEmpty() && vote.writes().getLast().oid() == ImportMarker.OID;
    // The tombstone of an absent marker would count as the end of an import.
    if (writesMarker
        && (vote.writes().getLast().envelope() != null
            || store.getCurrentTid(ImportMarker.OID) <= 0)
        && isMarker(ImportMarker.OID, state)
        && !ImportMarker.isImportLabel(vote.label())) {
      return RESERVED;
    }
    boolean namesMarker =
        writesMarker || Arrays.binarySearch(vote.checkedOids(), ImportMarker.OID) >= 0;
    return namesMarker ? null : findSnapshotRefusal(vote.snapshotTid(), store, state);
  }

  /**
   * Returns the refusal of {@code allocation}, or null. Only an import claims above {@link
   * Limits#MAX_CLAIMED_OID}, and no application gets an OID that the import is about to claim.
   */
  public static @Nullable Refused findRefusal(
      AllocateOids allocation, StoreReader store, ReplicatedState state) {
    if (isImportUnfinished(store, state)) {
      return allocation.count() > 0 && allocation.minimumOid() == 0 ? UNFINISHED : null;
    }
    return allocation.minimumOid() <= Math.max(Limits.MAX_CLAIMED_OID, state.getNextOid())
        ? null
        : new Refused(
            ErrorCode.INVALID_REQUEST,
            "Cannot claim OID %s. A claim may reach OID %s, so that others can still create objects"
                .formatted(allocation.minimumOid(), Limits.MAX_CLAIMED_OID));
  }

  /** Returns the refusal of any other read at {@code snapshotTid}, or null. */
  public static @Nullable Refused findSnapshotRefusal(
      long snapshotTid, StoreReader store, ReplicatedState state) {
    long markerTid = store.getCurrentTid(ImportMarker.OID);
    if (markerTid == 0 || !isMarker(ImportMarker.OID, state)) {
      return null;
    }
    if (markerTid > 0) {
      return UNFINISHED;
    }
    return snapshotTid >= -markerTid
        ? null
        : new Refused(
            ErrorCode.SNAPSHOT_TOO_OLD,
            "Snapshot %s precedes the end of an import at TID %s"
                .formatted(snapshotTid, -markerTid));
  }
}
