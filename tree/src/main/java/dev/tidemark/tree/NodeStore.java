package dev.tidemark.tree;

/** The nodes that one commit changes. Its reads see its writes. */
public interface NodeStore extends NodeSource {
  /** Returns the new node's OID. */
  long createNode(TreeNode node);

  void setNode(long oid, TreeNode node);

  /**
   * Applies the operations in {@code [start, end)} to a leaf below the root and returns true, or
   * does nothing. It may apply them only if the leaf's size then is in {@code [minBytes,
   * maxBytes]}. The tree is the same either way, but a store may be able to do this without copying
   * the leaf.
   */
  default boolean patchLeaf(
      long oid, KeyOperations operations, int start, int end, int minBytes, int maxBytes) {
    return false;
  }

  void deleteNode(long oid);
}
