package dev.tidemark.tree;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The first stage of a {@link TreeUpdate}. It allocates no OID and changes no inner node, so its
 * result does not depend on the order of maps or leaves.
 */
public final class LeafUpdate {
  private static final int PREFETCH_OPERATIONS = 64;

  /** Bounds the leaves of one part of a large write. */
  private static final int MAX_PART_BYTES = 1 << 20;

  /** A part has 256 operations with the default node size. */
  private static final int NODE_BYTES_PER_PART_OPERATION = 16;

  private final LeafStore store;
  private final KeyOperations operations;
  private final int maxNodeBytes;

  private LeafUpdate(LeafStore store, KeyOperations operations, int maxNodeBytes) {
    this.store = store;
    this.operations = operations;
    this.maxNodeBytes = maxNodeBytes;
  }

  /**
   * Updates the leaves below the root that neither split nor merge.
   *
   * @return the other operations, for {@link TreeUpdate#completeWrite}
   */
  public static KeyOperations updateLeaves(LeafStore store, long rootOid, MapWrite write) {
    if (write.action() != MapWrite.Action.UPDATE || write.operations().getCount() == 0) {
      return write.operations();
    }
    TreeNode root = store.getNode(rootOid);
    if (root.isLeaf()) {
      return write.operations();
    }
    BiFunction<LeafStore, KeyOperations, KeyOperations> update =
        (leaves, part) ->
            new LeafUpdate(leaves, part, write.maxNodeBytes()).updateLeavesInPlace(rootOid, root);
    int partSize =
        Math.min(
            write.maxNodeBytes() / NODE_BYTES_PER_PART_OPERATION,
            MAX_PART_BYTES / write.maxNodeBytes());
    return write.operations().getCount() <= partSize
        ? update.apply(store, write.operations())
        : KeyOperations.concatenate(
            store.updateParts(splitOperations(store, root, write.operations(), partSize), update));
  }

  /** Each part has {@code partSize} operations, and the others of its last leaf. */
  private static List<KeyOperations> splitOperations(
      NodeSource nodes, TreeNode root, KeyOperations operations, int partSize) {
    List<KeyOperations> parts = new ArrayList<>();
    for (int start = 0, end; start < operations.getCount(); start = end) {
      end = operations.getCount();
      if (end - start > partSize) {
        int last = start + partSize - 1;
        end = operations.skipBelow(last, findLeafEnd(nodes, root, operations.getKey(last)));
      }
      parts.add(operations.sliceOperations(start, end));
    }
    return parts;
  }

  /** Returns the {@code highKey} of the leaf of {@code key}, without reading that leaf. */
  private static byte @Nullable [] findLeafEnd(NodeSource nodes, TreeNode root, byte[] key) {
    TreeNode parent = root;
    while (parent.level() > 1) {
      parent = nodes.getNode(parent.getChildOid(parent.findChildIndex(key)));
    }
    int nextIndex = parent.findChildIndex(key) + 1;
    return nextIndex < parent.getEntryCount() ? parent.getKey(nextIndex) : parent.highKey();
  }

  private KeyOperations updateLeavesInPlace(long rootOid, TreeNode root) {
    long[] leafOids = store.findLeafOids(rootOid, root, operations);
    IntArrayList remainder = new IntArrayList();
    int prefetchedCount = 0;
    for (int start = 0, end = 0; start < leafOids.length; start = end) {
      if (start >= prefetchedCount) {
        prefetchedCount = Math.min(leafOids.length, start + PREFETCH_OPERATIONS);
        store.prefetchNodes(Arrays.copyOfRange(leafOids, start, prefetchedCount));
      }
      while (end < leafOids.length && leafOids[end] == leafOids[start]) {
        end++;
      }
      if (!updateLeafInPlace(leafOids[start], start, end)) {
        IntStream.range(start, end).forEach(remainder::add);
      }
    }
    return operations.selectOperations(remainder);
  }

  private boolean updateLeafInPlace(long oid, int start, int end) {
    int minBytes = TreeUpdate.getMinBytes(operations, start, end, maxNodeBytes);
    if (store.patchLeaf(oid, operations, start, end, minBytes, maxNodeBytes)) {
      return true;
    }
    TreeNode leaf = store.getNode(oid);
    TreeNode changed = leaf.applyOperations(operations, start, end);
    if (changed.getSizeBytes() > maxNodeBytes || TreeUpdate.isUnderfull(leaf, changed, minBytes)) {
      return false;
    }
    store.updateLeaf(oid, changed, operations, start, end);
    return true;
  }
}
