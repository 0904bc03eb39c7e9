package dev.tidemark.server.commit.validation;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.LoggedCommit;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.server.commit.lock.MapFootprint;
import dev.tidemark.server.state.NodeCachingStore;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.NodeSource;
import dev.tidemark.tree.WriteSet;
import dev.tidemark.tree.WrittenMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.concurrent.atomic.AtomicBoolean;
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
   * Every operation versions its leaf, so this may report a needless conflict but misses none.
   * Additions change a leaf without a conflict, so {@code changeLog} decides about them.
   */
  @Nullable Conflict findNewerLeaf(ChangeLog changeLog) {
    LongSet leafOids = collectWrittenLeaves(/* additions= */ false);
    write.checks().forEach(check -> nodes.visitLeafOids(map.rootOid(), check, leafOids::add));
    long newestTid = findNewestTid(leafOids);
    if (newestTid > snapshotTid) {
      return createConflict(newestTid, false);
    }
    long additionTid = findNewestTid(collectWrittenLeaves(/* additions= */ true));
    return additionTid > snapshotTid && mayHaveOverwrite(changeLog, additionTid)
        ? createConflict(additionTid, false)
        : null;
  }

  private long findNewestTid(LongSet leafOids) {
    return leafOids.longStream().map(oid -> Math.abs(store.getCurrentTid(oid))).max().orElse(0);
  }

  /** Searches the commits after the snapshot for one that overwrote a key of an addition. */
  private boolean mayHaveOverwrite(ChangeLog changeLog, long maxTid) {
    AtomicBoolean found = new AtomicBoolean();
    boolean retained =
        changeLog.visitCommits(
            snapshotTid,
            Math.min(maxTid, publishedTid),
            commit -> {
              found.set(
                  overwritesAddition(new LoggedCommit(commit.invalidation(), commit.record())));
              return !found.get();
            });
    return found.get() || !retained;
  }

  private boolean overwritesAddition(LoggedCommit commit) {
    WriteSet writeSet = WriteSet.decode(commit, oid -> oid == map.rootOid());
    for (WrittenMap written : writeSet.maps()) {
      for (int index = 0; index < map.keyIds().length; index++) {
        WrittenMap.WrittenKey key =
            map.isAddition(index) ? written.findKey(write.operations().getKey(index)) : null;
        if (key != null && key.addedAmount() == null) {
          return true;
        }
      }
    }
    // Until a handover has written the root, clients may have written any node directly.
    return writeSet.containsObject(map.rootOid());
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

  /** Returns the leaves of the additions, or else those of the other writes. */
  private LongSet collectWrittenLeaves(boolean additions) {
    LongSet leafOids = new LongOpenHashSet();
    if (map.writesEveryKey() && !additions) {
      nodes.visitLeafOids(map.rootOid(), KeyInterval.ALL, leafOids::add);
    }
    for (int index = 0; index < map.keyIds().length; index++) {
      if (map.isAddition(index) == additions) {
        leafOids.add(nodes.findLeafOid(map.rootOid(), write.operations().getKey(index)));
      }
    }
    return leafOids;
  }

  private Conflict createConflict(long tid, boolean cacheFault) {
    return new Conflict(new long[] {map.rootOid()}, new long[] {tid}, cacheFault, tid);
  }
}
