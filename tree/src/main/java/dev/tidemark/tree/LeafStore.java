package dev.tidemark.tree;

import java.util.List;
import java.util.function.BiFunction;

/** The leaves that one commit changes in place, which needs no new OID. */
public interface LeafStore extends NodeSource {
  /**
   * Returns each operation's leaf, in a tree with an inner root that the commit has not changed.
   */
  default long[] findLeafOids(long rootOid, TreeNode root, KeyOperations operations) {
    return LeafRouter.findLeafOids(this, rootOid, root, operations);
  }

  /**
   * Applies the operations in {@code [start, end)} to a leaf below the root and returns true, or
   * does nothing. It may apply them only if it can tell, without reading the leaf, that its size is
   * then in {@code [minBytes, maxBytes]}. The commit has not changed that leaf before.
   */
  default boolean patchLeaf(
      long oid, KeyOperations operations, int start, int end, int minBytes, int maxBytes) {
    return false;
  }

  /**
   * Returns the results of {@code update} for each of {@code parts}, which share no leaf. It may
   * run them in parallel, each with a store of its own.
   */
  default List<KeyOperations> updateParts(
      List<KeyOperations> parts, BiFunction<LeafStore, KeyOperations, KeyOperations> update) {
    return parts.stream().map(part -> update.apply(this, part)).toList();
  }

  /** Stores the {@code leaf} that results from operations which {@link #patchLeaf} declined. */
  void updateLeaf(long oid, TreeNode leaf, KeyOperations operations, int start, int end);
}
