package dev.tidemark.server.commit.validation;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.server.commit.lock.MapFootprint;
import dev.tidemark.server.state.NodeCachingStore;
import dev.tidemark.server.state.RecentOverwrites;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.NodeSource;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/**
 * The checks of a map write that read the stored tree (M2). They run off the commit scheduler,
 * while the vote holds its locks, and read at the published TID.
 */
final class StoredMapValidation {
  private final NodeCachingStore store;
  private final NodeSource nodes;
  private final MapFootprint map;
  private final MapWrite write;
  private final long publishedTid;
  private final long snapshotTid;

  StoredMapValidation(
      NodeCachingStore store, long publishedTid, MapFootprint map, long snapshotTid) {
    this.store = store;
    this.nodes = store.viewNodes(publishedTid);
    this.map = map;
    this.write = map.write();
    this.publishedTid = publishedTid;
    this.snapshotTid = snapshotTid;
  }

  /** Repairs the nodes that apply may need, or throws: a logged commit cannot be refused. */
  void readRequiredNodes() {
    store.readRequiredNodes(publishedTid, map.rootOid(), write, /* blocking= */ true);
  }

  /**
   * Every operation versions its leaf, so this may report a needless conflict but misses none. An
   * addition is exempt if {@code overwrites} shows that the map has had only additions.
   */
  @Nullable Conflict findNewerLeaf(RecentOverwrites overwrites) {
    LongSet leafOids =
        collectWrittenLeaves(overwrites.hasOnlyAdditionsAfter(map.rootOid(), snapshotTid));
    write.checks().forEach(check -> nodes.visitLeafOids(map.rootOid(), check, leafOids::add));
    long newestTid =
        leafOids.longStream().map(oid -> Math.abs(store.getCurrentTid(oid))).max().orElse(0);
    return newestTid > snapshotTid ? createConflict(newestTid, false) : null;
  }

  @Nullable Refused findWrongNodeBytes() {
    return map.matchesNodeBytes(nodes)
        ? null
        : new Refused(
            ErrorCode.INVALID_REQUEST,
            "Map %s has maxNodeBytes=%s, but its handle has maxNodeBytes=%s"
                .formatted(
                    map.rootOid(),
                    nodes.getNode(map.rootOid()).maxNodeBytes(),
                    write.maxNodeBytes()));
  }

  /** None of the written keys changed after the snapshot, so the client must have read these. */
  @Nullable Conflict findCacheFault() {
    return map.matchesReads(nodes) ? null : createConflict(snapshotTid, true);
  }

  private LongSet collectWrittenLeaves(boolean skipsAdditions) {
    LongSet leafOids = new LongOpenHashSet();
    if (map.writesEveryKey()) {
      nodes.visitLeafOids(map.rootOid(), KeyInterval.ALL, leafOids::add);
    }
    for (int index = 0; index < map.keyIds().length; index++) {
      if (!skipsAdditions || !map.isAddition(index)) {
        leafOids.add(nodes.findLeafOid(map.rootOid(), write.operations().getKey(index)));
      }
    }
    return leafOids;
  }

  private Conflict createConflict(long tid, boolean cacheFault) {
    return new Conflict(new long[] {map.rootOid()}, new long[] {tid}, cacheFault, tid);
  }
}
