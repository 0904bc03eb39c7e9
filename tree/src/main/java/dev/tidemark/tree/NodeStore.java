package dev.tidemark.tree;

/** The nodes that one commit changes. Its reads see its writes. */
public interface NodeStore extends LeafStore {
  /** Returns the new node's OID. */
  long createNode(TreeNode node);

  void setNode(long oid, TreeNode node);

  @Override
  default void updateLeaf(long oid, TreeNode leaf, KeyOperations operations, int start, int end) {
    setNode(oid, leaf);
  }

  void deleteNode(long oid);

  /**
   * Returns whether {@code oid} is unreadable, so that nothing merges with it and a clear leaves
   * its descendants behind. That changes the result, so only a forced recovery may return true.
   */
  default boolean isLost(long oid) {
    return false;
  }
}
