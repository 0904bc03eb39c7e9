package dev.tidemark.server.commit.validation;

import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.server.commit.lock.MapFootprint;
import dev.tidemark.server.state.NodeCachingStore;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.run.NotResidentException;
import dev.tidemark.tree.MalformedTreeException;
import dev.tidemark.tree.NodeSource;
import dev.tidemark.tree.RequiredNodes;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Compares the checksums of the entries that a vote read with nodes in memory, on any thread and
 * without locks (M2). It also checks that the {@link RequiredNodes} of its writes are in memory.
 *
 * <p>It reads at a TID from the snapshot on. The vote passes only if none of those keys was written
 * after its snapshot, and then the entries were the same throughout. So a match is final. Anything
 * else is left to {@link StoredMapValidation}, under the locks.
 */
final class ResidentReads {
  /** More would hold up the receiving thread's other connections for a millisecond. */
  private static final int MAX_READS = 512;

  /** An operation costs only a search of the inner nodes. */
  private static final int MAX_OPERATIONS = 2048;

  private ResidentReads() {}

  static boolean areVerified(Vote vote, List<MapFootprint> maps, ValidationContext context) {
    if (maps.isEmpty()) {
      return true;
    }
    long readCount = 0;
    long operationCount = 0;
    for (MapFootprint map : maps) {
      if (map.writesEveryKey() && !map.write().action().isCreate()) {
        return false;
      }
      readCount += map.write().reads().size();
      operationCount += map.isRunMap() ? 0 : map.keyIds().length;
    }
    long publishedTid = context.state().get().getLastTid();
    if (readCount > MAX_READS || operationCount > MAX_OPERATIONS) {
      return false;
    }
    NodeCachingStore store = context.store();
    NodeSource nodes = store.viewResidentNodes(publishedTid);
    try {
      for (MapFootprint map : maps) {
        if (map.write().action().isCreate()
            || (map.write().reads().isEmpty() && map.write().isReadOnly())) {
          continue;
        }
        if (store.getRuns().isRunMap(map.rootOid())) {
          if (!new StoredRunValidation(store.getRuns(), publishedTid, map, vote.snapshotTid())
              .isVerifiedInMemory()) {
            return false;
          }
          continue;
        }
        if (!isOwnedRoot(store, map.rootOid(), publishedTid)
            || !map.matchesHandle(nodes)
            || !map.matchesReads(key -> nodes.findEntry(map.rootOid(), key))) {
          return false;
        }
        store.readRequiredNodes(publishedTid, map.rootOid(), map.write(), /* blocking= */ false);
      }
    } catch (NotResidentException
        | MalformedTreeException
        | DamagedRecordException
        | UncheckedIOException _) {
      return false;
    }
    return context.state().get().findSnapshotError(publishedTid) == null;
  }

  /** Plain objects need not form a tree, so a search through them might never end. */
  private static boolean isOwnedRoot(NodeCachingStore store, long rootOid, long tid) {
    if (!store.getCurrentKind(rootOid).isRoot()) {
      return false;
    }
    long rootTid = store.getCurrentTid(rootOid);
    return rootTid > 0 && rootTid <= tid;
  }
}
