package dev.tidemark.server.state;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.ImportMarker;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.storage.ObjectStore;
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
          "OID %s was never allocated; it is reserved for 'tidemark import' of release 0.3 or later"
              .formatted(ImportMarker.OID));

  private ImportGuard() {}

  public static boolean isMarker(long oid, ReplicatedState state) {
    return oid == ImportMarker.OID && oid >= state.getNextOid();
  }

  /** Returns the refusal of {@code load}, or null. */
  public static @Nullable Refused findRefusal(Load load, ObjectStore store, ReplicatedState state) {
    return load.oids().length == 1 && load.oids()[0] == ImportMarker.OID
        ? null
        : findSnapshotRefusal(load.snapshotTid(), store, state);
  }

  /** Returns the refusal of {@code vote}, whose OIDs ascend, or null. */
  public static @Nullable Refused findRefusal(Vote vote, ObjectStore store, ReplicatedState state) {
    boolean writesMarker =
        !vote.writes().isEmpty() && vote.writes().getLast().oid() == ImportMarker.OID;
    if (writesMarker
        && vote.writes().getLast().envelope() != null
        && isMarker(ImportMarker.OID, state)
        && !ImportMarker.isImportLabel(vote.label())) {
      return RESERVED;
    }
    boolean namesMarker =
        writesMarker || Arrays.binarySearch(vote.checkedOids(), ImportMarker.OID) >= 0;
    return namesMarker ? null : findSnapshotRefusal(vote.snapshotTid(), store, state);
  }

  /** Returns the refusal of any other read at {@code snapshotTid}, or null. */
  public static @Nullable Refused findSnapshotRefusal(
      long snapshotTid, ObjectStore store, ReplicatedState state) {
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
