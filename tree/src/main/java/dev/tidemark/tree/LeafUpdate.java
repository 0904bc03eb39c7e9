package dev.tidemark.tree;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The first stage of a {@link TreeUpdate}. It allocates no OID and changes no inner node, so its
 * result does not depend on the order of maps or leaves.
 */
public final class LeafUpdate {
  private static final int PREFETCH_OPERATIONS = 64;

  private final LeafStore store;
  private final KeyOperations operations;
  private final int maxNodeBytes;

  private LeafUpdate(LeafStore store, MapWrite write) {
    this.store = store;
    this.operations = write.operations();
    this.maxNodeBytes = write.maxNodeBytes();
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
    return root.isLeaf()
        ? write.operations()
        : new LeafUpdate(store, write).updateLeavesInPlace(rootOid, root);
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
