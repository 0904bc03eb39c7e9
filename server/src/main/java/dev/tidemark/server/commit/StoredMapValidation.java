package dev.tidemark.server.commit;

import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.server.state.NodeCachingStore;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.NodeSource;
import dev.tidemark.tree.RequiredNodes;
import dev.tidemark.tree.TreeEntry;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The checks of a map write that read the stored tree (M2). They run off the commit scheduler,
 * while the vote holds its locks, and read at the published TID.
 */
final class StoredMapValidation {
  /** What apply holds for a leaf that it only deletes. */
  private static final int DELETED_LEAF_BYTES = 512;

  private final NodeCachingStore store;
  private final NodeSource nodes;
  private final MapFootprint map;
  private final MapWrite write;
  private final long snapshotTid;

  StoredMapValidation(
      NodeCachingStore store, long publishedTid, MapFootprint map, long snapshotTid) {
    this.store = store;
    this.nodes = store.viewNodes(publishedTid);
    this.map = map;
    this.write = map.write();
    this.snapshotTid = snapshotTid;
  }

  /** Returns whether the leaves that {@code maps} change may take more than {@code maxBytes}. */
  static boolean mayExceedLeafBytes(List<MapFootprint> maps, long maxBytes) {
    long sizeBytes = 0;
    for (MapFootprint map : maps) {
      if (map.writesEveryKey() && !map.write().action().isCreate()) {
        return true;
      }
      sizeBytes += (long) map.keyIds().length * map.write().maxNodeBytes();
    }
    return sizeBytes > maxBytes;
  }

  /** Returns the memory that the stored leaves which it changes take at apply. */
  long computeLeafBytes() {
    return (long) collectWrittenLeaves().size()
        * (map.writesEveryKey() ? DELETED_LEAF_BYTES : write.maxNodeBytes());
  }

  /** Repairs the nodes that apply may need, or throws: a logged commit cannot be refused. */
  void readRequiredNodes() {
    RequiredNodes.readNodes(nodes, store::isCached, map.rootOid(), write);
  }

  /** Every operation versions its leaf, so this may report a needless conflict but misses none. */
  @Nullable Conflict findNewerLeaf() {
    LongSet leafOids = collectWrittenLeaves();
    write.checks().forEach(check -> nodes.visitLeafOids(map.rootOid(), check, leafOids::add));
    long newestTid =
        leafOids.longStream().map(oid -> Math.abs(store.getCurrentTid(oid))).max().orElse(0);
    return newestTid > snapshotTid ? createConflict(newestTid, false) : null;
  }

  /** None of the written keys changed after the snapshot, so the client must have read these. */
  @Nullable Conflict findCacheFault() {
    return map.matchesReads(nodes) ? null : createConflict(snapshotTid, true);
  }

  /** Adds the targets in {@code absentTargets} that an entry refers to and did not before. */
  void collectAddedTargets(LongSet absentTargets, LongSet addedTargets) {
    KeyOperations operations = write.operations();
    for (int index = 0; index < operations.getCount(); index++) {
      for (long oid : operations.getEntry(index).referencedOids()) {
        if (absentTargets.contains(oid) && !hasStoredReference(operations.getKey(index), oid)) {
          addedTargets.add(oid);
        }
      }
    }
  }

  private boolean hasStoredReference(byte[] key, long targetOid) {
    TreeEntry stored = write.action().isCreate() ? null : nodes.findEntry(map.rootOid(), key);
    return stored != null
        && Arrays.stream(stored.referencedOids()).anyMatch(oid -> oid == targetOid);
  }

  private LongSet collectWrittenLeaves() {
    LongSet leafOids = new LongOpenHashSet();
    if (map.writesEveryKey()) {
      nodes.visitLeafOids(map.rootOid(), KeyInterval.ALL, leafOids::add);
    }
    for (int index = 0; index < map.keyIds().length; index++) {
      leafOids.add(nodes.findLeafOid(map.rootOid(), write.operations().getKey(index)));
    }
    return leafOids;
  }

  private Conflict createConflict(long tid, boolean cacheFault) {
    return new Conflict(new long[] {map.rootOid()}, new long[] {tid}, cacheFault, tid);
  }
}
