package dev.tidemark.server.commit;

import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.server.state.NodeCachingStore;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.tree.MalformedTreeException;
import dev.tidemark.tree.NodeSource;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Compares the checksums of the entries that a vote read with nodes in memory, on any thread and
 * without locks (M2).
 *
 * <p>It reads at a TID from the snapshot on. The vote passes only if none of those keys was written
 * after its snapshot, and then the entries were the same throughout. So a match is final. Anything
 * else is left to {@link StoredMapValidation}, under the locks.
 */
final class ResidentReads {
  /** More would hold up the receiving thread's other connections for a millisecond. */
  private static final int MAX_READS = 512;

  private ResidentReads() {}

  static boolean areVerified(Vote vote, List<MapFootprint> maps, CommitContext context) {
    long readCount = 0;
    for (MapFootprint map : maps) {
      readCount += map.write().reads().size();
    }
    if (readCount == 0) {
      return true;
    }
    long publishedTid = context.state().get().getLastTid();
    if (readCount > MAX_READS || publishedTid < vote.snapshotTid()) {
      return false;
    }
    NodeCachingStore store = context.environment().store();
    NodeSource nodes = store.viewResidentNodes(publishedTid);
    try {
      for (MapFootprint map : maps) {
        if (!map.write().reads().isEmpty()
            && !(isOwnedRoot(store, map.rootOid(), publishedTid) && map.matchesReads(nodes))) {
          return false;
        }
      }
    } catch (NodeCachingStore.NotResidentException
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
