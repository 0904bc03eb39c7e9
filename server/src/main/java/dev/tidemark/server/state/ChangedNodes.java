package dev.tidemark.server.state;

import dev.tidemark.protocol.Mutation.Delete;
import dev.tidemark.server.state.PreparedCommit.DecodedMap;
import dev.tidemark.storage.Patch;
import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.LeafStore;
import dev.tidemark.tree.NodeEnvelopes;
import dev.tidemark.tree.NodeStore;
import dev.tidemark.tree.TreeNode;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One map's nodes during one commit. Patches go into the cache at once, and the rest at the end.
 * The cache may evict any node meanwhile, so a commit holds only the new content of its nodes.
 */
final class ChangedNodes implements NodeStore {
  /** Encoding fewer nodes takes less time than waking a worker. */
  private static final int MIN_PARALLEL_NODES = 32;

  private final CommitEvaluation evaluation;
  private final NodeCachingStore store;
  private final NodeTable table;
  private final DecodedMap map;
  private final long tid;
  private final Long2ObjectOpenHashMap<ChangedNode> nodes = new Long2ObjectOpenHashMap<>(4);
  private final LongOpenHashSet deletedOids = new LongOpenHashSet(0);
  private final LongOpenHashSet createdOids = new LongOpenHashSet(0);
  private final List<Patch> leafPatches = new ArrayList<>();

  /** Saves building, or loading again, the unchanged leaves that are about to split or merge. */
  private final Long2ObjectOpenHashMap<TreeNode> builtLeaves = new Long2ObjectOpenHashMap<>(0);

  /** A prefix of {@link #leafPatches}, which only a cache miss extends. */
  private final Map<Long, Patch> patchesByOid = new HashMap<>();

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the prefetching loads.
  private int touchedSum;

  ChangedNodes(CommitEvaluation evaluation, DecodedMap map) {
    this.evaluation = evaluation;
    this.store = evaluation.store;
    this.table = evaluation.table;
    this.map = map;
    this.tid = evaluation.tid;
  }

  DecodedMap getMap() {
    return map;
  }

  @Override
  public TreeNode getNode(long oid) {
    ChangedNode changed = nodes.get(oid);
    if (changed != null) {
      return changed.readNode();
    }
    TreeNode built = builtLeaves.remove(oid);
    return built != null ? built : getCachedNode(oid).createLatestNode();
  }

  /** Runs the parts in parallel, in rounds that each hold about the table's slack. */
  @Override
  public List<KeyOperations> updateParts(
      List<KeyOperations> parts, BiFunction<LeafStore, KeyOperations, KeyOperations> update) {
    KeyOperations[] remainders = new KeyOperations[parts.size()];
    for (int[] pending = IntStream.range(0, parts.size()).toArray(); pending.length > 0; ) {
      int[] indexes = pending;
      @Nullable LeafPart[] results = new LeafPart[indexes.length];
      AtomicLong heldBytes = new AtomicLong();
      store
          .getWorkers()
          .computations()
          .forEachIndex(
              indexes.length,
              position -> {
                if (heldBytes.get() <= table.getSlackBytes()) {
                  LeafPart part = new LeafPart(evaluation);
                  remainders[indexes[position]] = update.apply(part, parts.get(indexes[position]));
                  heldBytes.addAndGet(part.computeHeldBytes());
                  results[position] = part;
                }
              });
      Arrays.stream(results).filter(Objects::nonNull).forEach(this::addPart);
      table.evictAboveSlack();
      pending = Arrays.stream(indexes).filter(index -> remainders[index] == null).toArray();
    }
    return List.of(remainders);
  }

  private void addPart(LeafPart part) {
    table.addBytes(part.growthBytes);
    for (CachedNode node : part.loadedNodes.values()) {
      // Adjacent parts may both have loaded an inner node.
      if (table.findNode(node.oid) == null) {
        table.putNode(node);
      }
    }
    leafPatches.addAll(part.patches);
    part.wholeLeaves.forEach(this::setNode);
    part.builtLeaves.forEach(
        (oid, leaf) -> {
          if (evaluation.tryReserveBuiltBytes(leaf)) {
            builtLeaves.put(oid, leaf);
          }
        });
  }

  /** Returns the entry of a stored node, with this commit's patch if it has one. */
  private CachedNode getCachedNode(long oid) {
    CachedNode cached = table.findNode(oid);
    if (cached != null) {
      cached.markReferenced();
      return cached;
    }
    cached = evaluation.loadNode(map.rootOid(), oid);
    table.evictAboveSlack();
    table.putNode(cached);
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
        : evaluation.leafHints.findLeafOids(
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
    long oid = evaluation.oidAllocator.getAsLong();
    createdOids.add(oid);
    setNode(oid, node);
    return oid;
  }

  @Override
  public void setNode(long oid, TreeNode node) {
    nodes.put(
        oid,
        evaluation.tryReserveCacheBytes(node)
            ? new ChangedNode.Decoded(oid, map, node)
            : new ChangedNode.Buffered(
                oid,
                evaluation.envelopes.addEnvelope(
                    NodeEnvelopes.encodeNode(oid, node, map.rootOid(), map.uncached()))));
  }

  @Override
  public void deleteNode(long oid) {
    nodes.remove(oid);
    deletedOids.add(oid);
  }

  void collectVersions(PendingVersions versions, List<Patch> patches, ChangedOids changedOids) {
    changedOids.startMap(map.rootOid(), map.uncached());
    int firstPatchIndex = patches.size();
    for (Patch patch : leafPatches) {
      // A merge with its neighbor may have replaced a leaf after it was patched.
      if (!nodes.containsKey(patch.oid()) && !deletedOids.contains(patch.oid())) {
        patches.add(patch);
        changedOids.addNodes(patch.oid(), 1, false);
      }
    }
    List<ChangedNode.Decoded> encodedNodes = new ArrayList<>();
    nodes.forEach(
        (oid, changed) -> {
          Patch patch = updateCache(changed);
          changedOids.addNodes(oid, 1, createdOids.contains(oid));
          if (patch == null) {
            versions.addVersion(changed);
            if (changed instanceof ChangedNode.Decoded decoded
                && nodes.size() >= MIN_PARALLEL_NODES) {
              encodedNodes.add(decoded);
            }
          } else {
            patches.add(patch);
          }
        });
    store
        .getWorkers()
        .computations()
        .forEachIndex(encodedNodes.size(), index -> encodedNodes.get(index).encodeAhead());
    deletedOids.forEach(
        (long oid) -> {
          table.removeNode(oid);
          changedOids.addNodes(oid, 1, createdOids.contains(oid));
          versions.addWrite(new Delete(oid));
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
    if (changed instanceof ChangedNode.Buffered) {
      table.removeNode(oid);
      return null;
    }
    TreeNode node = changed.readNode();
    CachedNode previous = table.findNode(oid);
    Patch patch = previous == null ? null : previous.createInnerPatch(node);
    int chainLength = previous == null || patch == null ? 0 : previous.baseChainLength + 1;
    table.putNode(new CachedNode(oid, map.rootOid(), map.uncached(), tid, node, chainLength));
    return patch;
  }
}
