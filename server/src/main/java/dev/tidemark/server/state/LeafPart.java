package dev.tidemark.server.state;

import dev.tidemark.storage.Patch;
import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.LeafStore;
import dev.tidemark.tree.TreeNode;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The leaves of one part of a large write, for one worker. No other part has those leaves, so it
 * appends their patches itself. It only reads the {@link NodeTable}, which nobody changes
 * meanwhile, and leaves everything else to {@link ChangedNodes}.
 */
final class LeafPart implements LeafStore {
  /** The nodes that the table lacked. */
  final Long2ObjectMap<CachedNode> loadedNodes = new Long2ObjectOpenHashMap<>();

  final List<Patch> patches = new ArrayList<>();

  /** The changed leaves whose chains are full. */
  final Long2ObjectMap<TreeNode> wholeLeaves = new Long2ObjectOpenHashMap<>();

  /** The stored content of the leaves that will split or merge. */
  final Long2ObjectMap<TreeNode> builtLeaves = new Long2ObjectOpenHashMap<>();

  /** The growth of the buffers of the table's nodes. */
  int growthBytes;

  private final CommitEvaluation evaluation;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the prefetching loads.
  private int touchedSum;

  LeafPart(CommitEvaluation evaluation) {
    this.evaluation = evaluation;
  }

  /** Returns the memory that it holds outside the table's account. */
  long computeHeldBytes() {
    long heldBytes = growthBytes;
    for (CachedNode node : loadedNodes.values()) {
      heldBytes += node.getWeightBytes();
    }
    for (TreeNode leaf : builtLeaves.values()) {
      heldBytes += CachedNode.computeWeightBytes(leaf);
    }
    for (TreeNode leaf : wholeLeaves.values()) {
      heldBytes += CachedNode.computeWeightBytes(leaf);
    }
    return heldBytes;
  }

  @Override
  public TreeNode getNode(long oid) {
    TreeNode node = getCachedNode(oid).createLatestNode();
    if (node.isLeaf()) {
      builtLeaves.put(oid, node);
    }
    return node;
  }

  @Override
  public List<TreeNode> getNodes(long[] oids) {
    loadMissingNodes(oids);
    return LeafStore.super.getNodes(oids);
  }

  @Override
  public void prefetchNodes(long[] oids) {
    int sum = 0;
    for (CachedNode cached : loadMissingNodes(oids)) {
      sum += cached == null ? 0 : cached.touchBuffer();
    }
    touchedSum = sum;
  }

  @Override
  public boolean patchLeaf(
      long oid, KeyOperations operations, int start, int end, int minBytes, int maxBytes) {
    CachedNode leaf = getCachedNode(oid);
    int bufferBytes = leaf.getBufferBytes();
    Patch patch =
        leaf.appendWithinBounds(evaluation.tid, operations, start, end, minBytes, maxBytes);
    return addPatch(patch, leaf, bufferBytes);
  }

  @Override
  public void updateLeaf(long oid, TreeNode node, KeyOperations operations, int start, int end) {
    builtLeaves.remove(oid);
    CachedNode leaf = getCachedNode(oid);
    int bufferBytes = leaf.getBufferBytes();
    int sizeBytes = node.getSizeBytes();
    Patch patch = leaf.appendPatch(evaluation.tid, operations, start, end, sizeBytes, sizeBytes);
    if (!addPatch(patch, leaf, bufferBytes)) {
      wholeLeaves.put(oid, node);
    }
  }

  private boolean addPatch(@Nullable Patch patch, CachedNode leaf, int previousBufferBytes) {
    if (!loadedNodes.containsKey(leaf.oid)) {
      growthBytes += leaf.getBufferBytes() - previousBufferBytes;
    }
    return patch != null && patches.add(patch);
  }

  private CachedNode getCachedNode(long oid) {
    CachedNode cached = evaluation.table.findNode(oid);
    if (cached == null) {
      return loadedNodes.computeIfAbsent(oid, _ -> loadNode(oid));
    }
    cached.markReferenced();
    return cached;
  }

  /** Loads the missing nodes in parallel, and returns the table's entries. */
  private @Nullable CachedNode[] loadMissingNodes(long[] oids) {
    @Nullable CachedNode[] entries = evaluation.table.findNodes(oids);
    LongSet missingOids = new LongOpenHashSet(0);
    for (int index = 0; index < oids.length; index++) {
      if (entries[index] == null && !loadedNodes.containsKey(oids[index])) {
        missingOids.add(oids[index]);
      }
    }
    long[] loadedOids = missingOids.toLongArray();
    CachedNode[] nodes = new CachedNode[loadedOids.length];
    evaluation
        .store
        .getWorkers()
        .reads()
        .forEachIndex(nodes.length, index -> nodes[index] = loadNode(loadedOids[index]));
    for (CachedNode node : nodes) {
      loadedNodes.put(node.oid, node);
    }
    return entries;
  }

  private CachedNode loadNode(long oid) {
    return evaluation.store.loadNode(oid, evaluation.previousTid);
  }
}
