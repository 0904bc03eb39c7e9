package dev.tidemark.server.state;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.ImportMarker;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Write;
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

  private static final Refused NODES_NOT_ADMITTED =
      new Refused(
          ErrorCode.INVALID_REQUEST,
          "Only an import that began in a database without any object may create the nodes of maps");

  private ImportGuard() {}

  public static boolean isMarker(long oid, ReplicatedState state) {
    return oid == ImportMarker.OID && oid >= state.getNextOid();
  }

  public static boolean isImportUnfinished(StoreReader store, ReplicatedState state) {
    return store.getCurrentTid(ImportMarker.OID) > 0 && isMarker(ImportMarker.OID, state);
  }

  /** Returns the refusal of {@code load} while an import is unfinished, or null. */
  public static @Nullable Refused findRefusal(Load load, StoreReader store, ReplicatedState state) {
    return isImportUnfinished(store, state) && !readsOnlyMarker(load) ? UNFINISHED : null;
  }

  /**
   * Returns the refusal that applies if the marker exists at the snapshot of {@code load}, or null
   * if it cannot. A snapshot from before an import is complete.
   */
  public static @Nullable Refused findRefusalIfMarked(
      Load load, StoreReader store, ReplicatedState state) {
    return readsOnlyMarker(load) ? null : findSnapshotRefusal(load.snapshotTid(), store, state);
  }

  private static boolean readsOnlyMarker(Load load) {
    return load.oids().length == 1 && load.oids()[0] == ImportMarker.OID;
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
    boolean checksMarker = Arrays.binarySearch(vote.checkedOids(), ImportMarker.OID) >= 0;
    if (checksMarker
        && !admitsNodes(store, state)
        && vote.writes().stream().anyMatch(ImportGuard::isNode)) {
      return NODES_NOT_ADMITTED;
    }
    if (writesMarker
        && getKind(vote.writes().getLast()) == ImportMarker.NODE_ADMITTING_KIND
        && isMarker(ImportMarker.OID, state)
        && store.listOids(0, Limits.END_CLIENT_OID, 1).length > 0) {
      return NODES_NOT_ADMITTED;
    }
    return writesMarker || checksMarker
        ? null
        : findSnapshotRefusal(vote.snapshotTid(), store, state);
  }

  private static boolean admitsNodes(StoreReader store, ReplicatedState state) {
    return isMarker(ImportMarker.OID, state)
        && store.getCurrentKind(ImportMarker.OID) == ImportMarker.NODE_ADMITTING_KIND;
  }

  private static boolean isNode(Write write) {
    return !write.isMapWrite() && !getKind(write).isObject();
  }

  private static ObjectKind getKind(Write write) {
    byte[] envelope = write.envelope();
    return envelope == null ? ObjectKind.PLAIN : Envelope.getKind(envelope);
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
