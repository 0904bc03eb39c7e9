package dev.tidemark.server.state;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Write;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.Patch;
import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.NodeStore;
import dev.tidemark.tree.TreeNode;
import dev.tidemark.tree.TreeUpdate;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Replaces each write of map operations with versions of the nodes that it changes (M4), and keeps
 * the node cache current. Whether a version is whole or a patch depends on that cache, and so
 * differs between servers; its bytes do not.
 *
 * <p>The vote has checked the operations and read the nodes, which the servers own, so nothing here
 * may refuse. A node that was damaged since and cannot be repaired stops the server: its content
 * decides the OIDs of all later objects. {@link SalvagingEvaluator} continues in a new cluster.
 */
public final class MapEvaluator implements CommitEvaluator {
  /** The signature of {@link TreeUpdate#applyWrite}. */
  interface TreeUpdater {
    void applyWrite(NodeStore nodes, long rootOid, MapWrite write);
  }

  private final NodeCachingStore store;
  private final TreeUpdater updater;
  private final LeafHints leafHints = new LeafHints();
  private final RecentOverwrites overwrites = new RecentOverwrites();

  /** What is left of the current commit's allowance for changed nodes that will be cached. */
  private long cacheableBytes;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the prefetching loads.
  private int touchedSum;

  public MapEvaluator(NodeCachingStore store) {
    this(store, TreeUpdate::applyWrite);
  }

  MapEvaluator(NodeCachingStore store, TreeUpdater updater) {
    this.updater = updater;
    this.store = store;
  }

  public RecentOverwrites getOverwrites() {
    return overwrites;
  }

  @Override
  public void startAt(long lastCommitTid) {
    overwrites.startAfter(lastCommitTid);
    store.startAt(lastCommitTid);
  }

  @Override
  public Result evaluateCommit(Command.Commit commit, long previousTid, LongSupplier oidAllocator) {
    try {
      return store.updateTable(
          commit.tid(), table -> evaluateWrites(commit, previousTid, oidAllocator, table));
    } catch (DamagedRecordException damage) {
      throw new DamagedRecordException(
          "Commit %s needs a damaged node of a map. If no server can apply it, use 'tidemark member recover': %s"
              .formatted(commit.tid(), damage.getMessage()));
    }
  }

  private Result evaluateWrites(
      Command.Commit commit, long previousTid, LongSupplier oidAllocator, NodeTable table) {
    PendingVersions versions =
        new PendingVersions(commit.writes().size(), bytes -> store.recordWrittenNodes(1, bytes));
    cacheableBytes = table.getSlackBytes();
    List<Patch> patches = new ArrayList<>();
    ChangedOids changedOids = new ChangedOids();
    for (Write write : commit.writes()) {
      if (write.isMapWrite()) {
        ChangedNodes nodes =
            new ChangedNodes(table, write, commit.tid(), previousTid, oidAllocator);
        MapWrite mapWrite = decodeWrite(write);
        if (!hasOnlyAdditions(mapWrite)) {
          overwrites.recordOverwrite(write.oid(), commit.tid());
        }
        updater.applyWrite(nodes, write.oid(), mapWrite);
        nodes.collectVersions(versions, patches, changedOids);
      } else {
        if (isRootHandover(write)) {
          overwrites.recordOverwrite(write.oid(), commit.tid());
        }
        table.removeNode(write.oid());
        versions.addWrite(write);
        changedOids.addInvalidated(write.oid());
      }
    }
    versions.sortByOid();
    return new Result(
        versions,
        patches,
        changedOids.listInvalidated(),
        changedOids.extendRecord(commit.record()));
  }

  private static boolean hasOnlyAdditions(MapWrite write) {
    KeyOperations operations = write.operations();
    for (int index = 0; index < operations.getCount(); index++) {
      if (!operations.getKind(index).isAddition()) {
        return false;
      }
    }
    return write.action() == MapWrite.Action.UPDATE;
  }

  /** Until a handover has written the root, clients may have written any node directly. */
  private static boolean isRootHandover(Write write) {
    byte[] envelope = write.envelope();
    return envelope != null && Envelope.getKind(envelope).isRoot();
  }

  private static MapWrite decodeWrite(Write write) {
    byte[] envelope = Compression.expand(Objects.requireNonNull(write.envelope()));
    return MapWrite.decode(Envelope.viewData(ByteBuffer.wrap(envelope)));
  }

  /**
   * One map's nodes during one commit. Patches go into the cache at once, and the rest at the end.
   * The cache may evict any node meanwhile, so a commit holds only the new content of its nodes.
   */
  private final class ChangedNodes implements NodeStore {
    private final NodeTable table;
    private final Write mapWrite;
    private final long tid;
    private final long previousTid;
    private final LongSupplier oidAllocator;
    private final Long2ObjectOpenHashMap<ChangedNode> nodes = new Long2ObjectOpenHashMap<>(4);
    private final LongOpenHashSet deletedOids = new LongOpenHashSet(0);
    private final LongOpenHashSet createdOids = new LongOpenHashSet(0);
    private final List<Patch> leafPatches = new ArrayList<>();

    /** A prefix of {@link #leafPatches}, which only a cache miss extends. */
    private final Map<Long, Patch> patchesByOid = new HashMap<>();

    ChangedNodes(
        NodeTable table, Write mapWrite, long tid, long previousTid, LongSupplier oidAllocator) {
      this.table = table;
      this.mapWrite = mapWrite;
      this.tid = tid;
      this.previousTid = previousTid;
      this.oidAllocator = oidAllocator;
    }

    @Override
    public TreeNode getNode(long oid) {
      ChangedNode changed = nodes.get(oid);
      return changed != null ? changed.createNode() : getCachedNode(oid).createLatestNode();
    }

    /** Returns the entry of a stored node, with this commit's patch if it has one. */
    private CachedNode getCachedNode(long oid) {
      CachedNode cached = table.findNode(oid);
      if (cached != null) {
        cached.markReferenced();
        return cached;
      }
      cached = store.loadNode(oid, previousTid);
      for (Patch patch : leafPatches.subList(patchesByOid.size(), leafPatches.size())) {
        patchesByOid.put(patch.oid(), patch);
      }
      Patch evictedPatch = patchesByOid.get(oid);
      if (evictedPatch != null) {
        cached.restorePatch(tid, evictedPatch);
      }
      return cached;
    }

    @Override
    public List<TreeNode> getNodes(long[] oids) {
      @Nullable CachedNode[] entries = table.findNodes(oids);
      List<TreeNode> result = new ArrayList<>(oids.length);
      for (int index = 0; index < oids.length; index++) {
        CachedNode cached = entries[index];
        if (cached == null || cached.getBufferBytes() > 0 || nodes.containsKey(cached.oid)) {
          result.add(getNode(oids[index]));
        } else {
          cached.markReferenced();
          result.add(cached.base);
        }
      }
      return result;
    }

    @Override
    public long[] findLeafOids(long rootOid, TreeNode root, KeyOperations operations) {
      // A tree of two levels has one inner node, which stays in the CPU's cache.
      return root.level() == 1
          ? NodeStore.super.findLeafOids(rootOid, root, operations)
          : leafHints.findLeafOids(
              table,
              rootOid,
              operations,
              misses -> NodeStore.super.findLeafOids(rootOid, root, misses));
    }

    @Override
    public void prefetchNodes(long[] oids) {
      int sum = 0;
      for (CachedNode cached : table.findNodes(oids)) {
        sum += cached == null ? 0 : cached.touchBuffer();
      }
      touchedSum = sum;
    }

    @Override
    public boolean patchLeaf(
        long oid, KeyOperations operations, int start, int end, int minBytes, int maxBytes) {
      CachedNode leaf = getCachedNode(oid);
      int bufferBytes = leaf.getBufferBytes();
      Patch patch = leaf.appendWithinBounds(tid, operations, start, end, minBytes, maxBytes);
      return addPatch(patch, leaf.getBufferBytes() - bufferBytes);
    }

    @Override
    public void updateLeaf(long oid, TreeNode node, KeyOperations operations, int start, int end) {
      CachedNode leaf = getCachedNode(oid);
      int bufferBytes = leaf.getBufferBytes();
      int sizeBytes = node.getSizeBytes();
      Patch patch = leaf.appendPatch(tid, operations, start, end, sizeBytes, sizeBytes);
      if (!addPatch(patch, leaf.getBufferBytes() - bufferBytes)) {
        setNode(oid, node);
      }
    }

    private boolean addPatch(@Nullable Patch patch, int growthBytes) {
      table.addBytes(growthBytes);
      table.evictAboveSlack();
      return patch != null && leafPatches.add(patch);
    }

    @Override
    public long createNode(TreeNode node) {
      long oid = oidAllocator.getAsLong();
      createdOids.add(oid);
      setNode(oid, node);
      return oid;
    }

    @Override
    public void setNode(long oid, TreeNode node) {
      cacheableBytes -= CachedNode.computeWeightBytes(node);
      nodes.put(oid, new ChangedNode(oid, mapWrite, node, cacheableBytes >= 0));
    }

    @Override
    public void deleteNode(long oid) {
      nodes.remove(oid);
      deletedOids.add(oid);
    }

    void collectVersions(PendingVersions versions, List<Patch> patches, ChangedOids changedOids) {
      changedOids.startMap(mapWrite);
      int firstPatchIndex = patches.size();
      for (Patch patch : leafPatches) {
        // A merge with its neighbor may have replaced a leaf after it was patched.
        if (!nodes.containsKey(patch.oid()) && !deletedOids.contains(patch.oid())) {
          patches.add(patch);
          changedOids.addNode(patch.oid(), false);
        }
      }
      nodes.forEach(
          (oid, changed) -> {
            Patch patch = updateCache(changed);
            changedOids.addNode(oid, createdOids.contains(oid));
            if (patch == null) {
              versions.addVersion(changed);
            } else {
              patches.add(patch);
            }
          });
      deletedOids.forEach(
          (long oid) -> {
            table.removeNode(oid);
            changedOids.addNode(oid, createdOids.contains(oid));
            versions.addWrite(new Write(oid, Write.BLIND, null));
          });
      long patchBytes = 0;
      for (Patch patch : patches.subList(firstPatchIndex, patches.size())) {
        patchBytes += patch.getOperationBytes();
      }
      // Whole versions are counted whenever a store encodes them, so once for each copy too.
      int copyCount = store.getNodeCopyCount();
      int recordCount = patches.size() - firstPatchIndex + deletedOids.size();
      store.recordWrittenNodes(copyCount * recordCount, copyCount * patchBytes);
    }

    /** Returns the patch that may be stored instead of {@code changed}, or null. */
    private @Nullable Patch updateCache(ChangedNode changed) {
      long oid = changed.getOid();
      if (!changed.isCacheable()) {
        table.removeNode(oid);
        return null;
      }
      TreeNode node = changed.createNode();
      CachedNode previous = table.findNode(oid);
      Patch patch = previous == null ? null : previous.createInnerPatch(node);
      int chainLength = previous == null || patch == null ? 0 : previous.baseChainLength + 1;
      table.putNode(
          new CachedNode(
              oid, mapWrite.oid(), mapWrite.isUncachedMapWrite(), tid, node, chainLength));
      return patch;
    }
  }
}
