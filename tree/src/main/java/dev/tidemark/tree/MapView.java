package dev.tidemark.tree;

import org.jspecify.annotations.Nullable;

/** One map at one snapshot, whether a tree or sorted runs store it. It belongs to one thread. */
public interface MapView {
  KeyCursor openCursor(KeyInterval interval, boolean descending);

  @Nullable TreeEntry findEntry(byte[] key);

  /** Returns the work of all calls of {@link #findEntry}, as a number of leaves read. */
  int getLookupLeafCount();

  /** Returns the view of the tree whose root is {@code rootOid}. */
  static MapView viewTree(NodeSource nodes, long rootOid) {
    return new TreeView(nodes, rootOid);
  }
}
