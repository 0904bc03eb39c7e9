package dev.tidemark.server.commit.collection;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ImportMarker;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.ZodbRecords;
import dev.tidemark.protocol.ZodbState;
import dev.tidemark.storage.StoreReader;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The preconditions of a collection in a database of ZODB. They read the disk. */
final class ZodbChecks {
  private static final String OVERRIDE =
      "use 'tidemark gc --ignore-zodb-state', or pack with pack-gc true";

  private ZodbChecks() {}

  /** Refuses unless object 0 is known to reach everything that is in use at {@code tid}. */
  static void checkState(StoreReader store, long tid) {
    ByteBuffer stateBytes = loadData(store, Limits.CLIENT_STATE_OID, tid);
    if (stateBytes == null) {
      ByteBuffer root = loadData(store, 0, tid);
      if (root != null && ZodbRecords.startsLikeRoot(root)) {
        throw new Marker.RefusalException(
            "Object 0 is a ZODB record, and no state records whether other databases refer to this one. If none does, "
                + OVERRIDE);
      }
      return;
    }
    ZodbState state = ZodbState.tryDecode(stateBytes);
    if (state == null) {
      throw new Marker.RefusalException(
          "ZODB's state, object %s, has an unknown format. Upgrade the servers"
              .formatted(Limits.CLIENT_STATE_OID));
    }
    if (state.isMounted()) {
      throw new Marker.RefusalException(
          "This ZODB database may have been opened beside others, whose references to it are invisible. If they have none, "
              + OVERRIDE);
    }
    if (state.isCopying()) {
      throw new Marker.RefusalException(
          "This ZODB database has only copied transactions, and their source may link its garbage again. Collect after the first commit, or "
              + OVERRIDE);
    }
  }

  /** An application's own bytes may start like the header, so the database must confirm it. */
  static boolean isImportedRecord(StoreReader store, ByteBuffer data) {
    return ZodbRecords.hasHeader(data)
        && (store.getCurrentTid(Limits.CLIENT_STATE_OID) > 0
            || (store.getCurrentTid(ImportMarker.OID) != 0
                && ZodbRecords.hasRecordAfterHeader(data)));
  }

  private static @Nullable ByteBuffer loadData(StoreReader store, long oid, long tid) {
    byte[] stored = store.load(oid, tid).envelope();
    // The marking reports a malformed root.
    return stored == null || (oid == 0 && !Compression.isWellFormed(stored))
        ? null
        : Envelope.viewData(ByteBuffer.wrap(Compression.expand(stored)));
  }
}
