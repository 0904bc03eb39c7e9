package dev.tidemark.server.state;

import dev.tidemark.storage.ObjectStore;
import dev.tidemark.tree.NodeSource;
import dev.tidemark.tree.TreeNode;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/**
 * The nodes in the store at one TID, for one task. It may wait for the disk. The caller checks the
 * horizon afterwards, also after an exception.
 */
public final class StoredNodes implements NodeSource {
  private final ObjectStore store;
  private final long tid;
  private final Long2ObjectOpenHashMap<TreeNode> innerNodes = new Long2ObjectOpenHashMap<>(4);

  public StoredNodes(ObjectStore store, long tid) {
    this.store = store;
    this.tid = tid;
  }

  @Override
  public TreeNode getNode(long oid) {
    TreeNode node = innerNodes.get(oid);
    if (node == null) {
      node = NodeEnvelopes.decodeNode(oid, store.load(oid, tid).envelope());
      if (!node.isLeaf()) {
        innerNodes.put(oid, node);
      }
    }
    return node;
  }
}
