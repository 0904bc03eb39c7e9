package dev.tidemark.tree;

import org.jspecify.annotations.Nullable;

/** A {@link MapView} of a tree. Consecutive lookups in one leaf share one descent. */
final class TreeView implements MapView {
  private final NodeSource nodes;
  private final long rootOid;
  private @Nullable TreeNode leaf;
  private int leafCount;

  TreeView(NodeSource nodes, long rootOid) {
    this.nodes = nodes;
    this.rootOid = rootOid;
  }

  @Override
  public KeyCursor openCursor(KeyInterval interval, boolean descending) {
    return new TreeCursor(nodes, rootOid, interval, descending);
  }

  @Override
  public @Nullable TreeEntry findEntry(byte[] key) {
    if (leaf == null || !new KeyInterval(leaf.lowKey(), leaf.highKey()).contains(key)) {
      leaf = TreeCursor.findLeaf(nodes, rootOid, key);
      leafCount++;
    }
    return leaf.findEntry(key);
  }

  @Override
  public int getLookupLeafCount() {
    return leafCount;
  }
}
