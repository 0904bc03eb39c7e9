package dev.tidemark.server.commit.validation;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.server.commit.lock.MapFootprint;
import dev.tidemark.server.state.NodeCachingStore;
import dev.tidemark.storage.ChangeLog;
import org.jspecify.annotations.Nullable;

/**
 * The checks of a map write that read the stored map (M2). They run off the commit scheduler, while
 * the vote holds its locks, and read at the published TID.
 */
sealed interface StoredMapValidation permits StoredTreeValidation, StoredRunValidation {
  static StoredMapValidation create(
      NodeCachingStore store, long publishedTid, MapFootprint map, long snapshotTid) {
    return store.getRuns().isRunMap(map.rootOid())
        ? new StoredRunValidation(store.getRuns(), publishedTid, map, snapshotTid)
        : new StoredTreeValidation(store, publishedTid, map, snapshotTid);
  }

  /** Repairs the nodes that apply may need, or throws: a logged commit cannot be refused. */
  void readRequiredNodes();

  /** Replaces the memory of written keys. It may report a needless conflict, but misses none. */
  @Nullable Conflict findNewerWrite(ChangeLog changeLog);

  @Nullable Refused findWrongNodeBytes();

  /** None of the written keys changed after the snapshot, so the client must have read these. */
  @Nullable Conflict findCacheFault();

  static Conflict createConflict(MapFootprint map, long tid, boolean cacheFault) {
    return new Conflict(new long[] {map.rootOid()}, new long[] {tid}, cacheFault, tid);
  }

  static Refused createKindRefusal(long rootOid, boolean isStoredUncached) {
    return new Refused(
        ErrorCode.INVALID_REQUEST,
        "Map %s has uncached=%s, but its handle has uncached=%s"
            .formatted(rootOid, isStoredUncached, !isStoredUncached));
  }

  static Refused createNodeBytesRefusal(MapFootprint map, int storedNodeBytes) {
    return new Refused(
        ErrorCode.INVALID_REQUEST,
        "Map %s has maxNodeBytes=%s, but its handle has maxNodeBytes=%s"
            .formatted(map.rootOid(), storedNodeBytes, map.write().maxNodeBytes()));
  }
}
