package dev.tidemark.server.commit;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.server.state.NodeCachingStore;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.NodeSource;
import dev.tidemark.tree.TreeEntry;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The checks of a map write that read the stored tree (M2). They run off the commit scheduler,
 * while the vote holds its locks, and read at the published TID.
 */
final class StoredMapValidation {
  /** Apply holds all the leaves that one commit changes in memory. Leaves are about half full. */
  private static final long MAX_CHANGED_LEAF_BYTES = 2L * Limits.MAX_COMMIT_BYTES;

  private final ObjectStore store;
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

  /** Returns whether {@link #findRejection} has anything to check. */
  static boolean isRequired(MapFootprint map, boolean belowFloor) {
    return !map.write().action().isCreate()
        && (belowFloor || !map.write().reads().isEmpty() || mayChangeTooManyLeaves(map));
  }

  /** {@code belowFloor} says that the memory of recent writes does not reach the snapshot. */
  @Nullable PrimaryReply findRejection(boolean belowFloor) {
    if (write.action().isCreate()) {
      return null;
    }
    PrimaryReply rejection = null;
    if (belowFloor || mayChangeTooManyLeaves(map)) {
      LongSet leafOids = collectWrittenLeaves();
      rejection = findSizeRefusal(leafOids.size());
      if (rejection == null && belowFloor) {
        write.checks().forEach(check -> nodes.visitLeafOids(map.rootOid(), check, leafOids::add));
        rejection = findNewerLeaf(leafOids);
      }
    }
    return rejection != null ? rejection : findCacheFault();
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

  private static boolean mayChangeTooManyLeaves(MapFootprint map) {
    return map.writesEveryKey() || map.keyIds().length > getMaxChangedLeaves(map);
  }

  /** A leaf that is only deleted takes no memory. */
  private static long getMaxChangedLeaves(MapFootprint map) {
    return map.writesEveryKey()
        ? Limits.MAX_COMMIT_OBJECTS
        : Math.min(Limits.MAX_COMMIT_OBJECTS, MAX_CHANGED_LEAF_BYTES / map.write().maxNodeBytes());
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

  private @Nullable Refused findSizeRefusal(int leafCount) {
    return leafCount <= getMaxChangedLeaves(map)
        ? null
        : new Refused(
            ErrorCode.INVALID_REQUEST,
            "The commit changes %s leaves of map %s; the limit is %s. Use several commits"
                .formatted(leafCount, map.rootOid(), getMaxChangedLeaves(map)));
  }

  /** Every operation versions its leaf, so this may report a needless conflict but misses none. */
  private @Nullable Conflict findNewerLeaf(LongSet leafOids) {
    long newestTid =
        leafOids.longStream().map(oid -> Math.abs(store.getCurrentTid(oid))).max().orElse(0);
    return newestTid > snapshotTid ? createConflict(newestTid, false) : null;
  }

  /** None of the written keys changed after the snapshot, so the client must have read these. */
  private @Nullable Conflict findCacheFault() {
    for (MapWrite.KeyRead read : write.reads()) {
      TreeEntry stored = nodes.findEntry(map.rootOid(), read.key());
      if (TreeEntry.computeChecksum(stored) != read.checksum()) {
        return createConflict(snapshotTid, true);
      }
    }
    return null;
  }

  private Conflict createConflict(long tid, boolean cacheFault) {
    return new Conflict(new long[] {map.rootOid()}, new long[] {tid}, cacheFault, tid);
  }
}
