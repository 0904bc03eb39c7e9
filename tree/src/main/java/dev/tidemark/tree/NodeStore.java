package dev.tidemark.tree;

/** The nodes that one commit changes. Its reads see its writes. */
public interface NodeStore extends NodeSource {
  /** Returns the new node's OID. */
  long createNode(TreeNode node);

  void setNode(long oid, TreeNode node);

  void deleteNode(long oid);
}
