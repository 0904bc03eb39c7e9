package dev.tidemark.server.commit.validation;

import dev.tidemark.protocol.LoggedCommit;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.server.commit.lock.MapFootprint;
import dev.tidemark.server.state.NodeCachingStore;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.NodeSource;
import dev.tidemark.tree.TreeTail;
import dev.tidemark.tree.WriteSet;
import dev.tidemark.tree.WrittenMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** The {@link StoredMapValidation} of a tree. */
final class StoredTreeValidation implements StoredMapValidation {
  private final NodeCachingStore store;
  private final NodeSource nodes;
  private final MapFootprint map;
  private final MapWrite write;
  private final long publishedTid;
  private final long snapshotTid;

  StoredTreeValidation(
      NodeCachingStore store, long publishedTid, MapFootprint map, long snapshotTid) {
    this.store = store;
    this.nodes = store.viewNodes(publishedTid);
    this.map = map;
    this.write = map.write();
    this.publishedTid = publishedTid;
    this.snapshotTid = snapshotTid;
  }

  @Override
  public void readRequiredNodes() {
    // DiskValidation has read those of the key operations, together with the other trees'.
    if (write.action() != MapWrite.Action.UPDATE) {
      store.readRequiredNodes(publishedTid, map.rootOid(), write, /* blocking= */ true);
    }
  }

  /**
   * Every operation versions its leaf, so this may report a needless conflict but misses none.
   * Additions change a leaf without a conflict, so {@code changeLog} decides about them.
   */
  @Override
  public @Nullable Conflict findNewerWrite(ChangeLog changeLog) {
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

  @Override
  public @Nullable Refused findWrongNodeBytes() {
    if (map.matchesHandle(nodes)) {
      return null;
    }
    return map.hasOtherKind()
        ? StoredMapValidation.createKindRefusal(map.rootOid(), map.uncached())
        : StoredMapValidation.createNodeBytesRefusal(
            map, nodes.getNode(map.rootOid()).maxNodeBytes());
  }

  @Override
  public @Nullable Conflict findCacheFault() {
    return map.matchesReads(key -> nodes.findEntry(map.rootOid(), key))
        ? null
        : createConflict(snapshotTid, true);
  }

  /** Returns the leaves of the additions, or else those of the other writes. */
  private LongSet collectWrittenLeaves(boolean additions) {
    LongSet leafOids = new LongOpenHashSet();
    if (map.writesEveryKey() && !additions) {
      TreeTail.visitDeletedLeaves(nodes, map.rootOid(), write, leafOids::add);
    }
    for (int index = 0; index < map.keyIds().length; index++) {
      if (map.isAddition(index) == additions) {
        leafOids.add(nodes.findLeafOid(map.rootOid(), write.operations().getKey(index)));
      }
    }
    return leafOids;
  }

  private Conflict createConflict(long tid, boolean cacheFault) {
    return StoredMapValidation.createConflict(map, tid, cacheFault);
  }
}
