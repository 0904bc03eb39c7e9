package dev.tidemark.server.state;

import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.RequiredNodes;
import dev.tidemark.tree.TreeNode;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Parts of the writes of any maps, whose {@link RequiredNodes} are read together: level by level,
 * and each level in parallel (M10). One thread uses an instance.
 */
final class NodeBatch {
  /** Bounds the nodes of one level, without siblings. Smaller batches would not fill a disk. */
  static final int MAX_LEVEL_BYTES = 1 << 20;

  private record Part(long rootOid, MapWrite write) {}

  private final List<Part> parts = new ArrayList<>();
  private int remainingBytes = MAX_LEVEL_BYTES;

  /**
   * Adds as many operations from {@code start} on as fit, and returns the index of the first other
   * one.
   */
  int addOperations(long rootOid, MapWrite write, int start) {
    KeyOperations operations = write.operations();
    if (write.action() != MapWrite.Action.UPDATE) {
      return operations.getCount();
    }
    int end =
        Math.min(operations.getCount(), start + Math.ceilDiv(remainingBytes, write.maxNodeBytes()));
    parts.add(
        new Part(
            rootOid,
            new MapWrite(
                write.action(),
                write.maxNodeBytes(),
                operations.sliceOperations(start, end),
                List.of(),
                List.of())));
    remainingBytes = Math.max(0, remainingBytes - (end - start) * write.maxNodeBytes());
    return end;
  }

  boolean isFull() {
    return remainingBytes == 0;
  }

  /**
   * Reads the nodes at {@code tid} that are not in memory, and returns their size. Each pass
   * descends as far as memory reaches, and collects the nodes at which it stops.
   */
  long readNodes(NodeCachingStore store, long tid) {
    Long2ObjectMap<TreeNode> loadedNodes = new Long2ObjectOpenHashMap<>();
    long loadedBytes = 0;
    for (List<Part> pendingParts = parts; !pendingParts.isEmpty(); ) {
      LongSet missingOids = new LongOpenHashSet();
      List<Part> unfinishedParts = new ArrayList<>();
      for (Part part : pendingParts) {
        if (!collectMissingOids(store, tid, part, loadedNodes, missingOids)) {
          unfinishedParts.add(part);
        }
      }
      for (CachedNode node : store.prefetchNodes(missingOids.toLongArray(), tid)) {
        loadedNodes.put(node.oid, node.base.isLeaf() ? TreeNode.EMPTY : node.base);
        loadedBytes += CachedNode.computeWeightBytes(node.base);
      }
      pendingParts = unfinishedParts;
    }
    return loadedBytes;
  }

  /** Returns false if a missing node may have descendants that {@code part} needs. */
  private static boolean collectMissingOids(
      NodeCachingStore store,
      long tid,
      Part part,
      Long2ObjectMap<TreeNode> loadedNodes,
      LongSet missingOids) {
    boolean[] isFinished = {true};
    RequiredNodes.readNodes(
        oid -> {
          TreeNode node = loadedNodes.get(oid);
          node = node != null ? node : store.findDecodedNode(oid, tid);
          if (node != null) {
            return node;
          }
          missingOids.add(oid);
          isFinished[0] = false;
          return TreeNode.EMPTY;
        },
        oid -> {
          if (!loadedNodes.containsKey(oid) && !store.isDecoded(oid, tid)) {
            missingOids.add(oid);
          }
          return true;
        },
        part.rootOid(),
        part.write());
    return isFinished[0];
  }
}
