package dev.tidemark.tree;

import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The last subtrees of a large tree, which {@link MapWrite.Action#DISCARD} deletes without reading
 * their leaves. The nodes before them take over their range. This is part of the log's format.
 *
 * @param parent keeps its first {@code keptCount} children
 */
public record TreeTail(long parentOid, TreeNode parent, int keptCount) {
  /** The size of the nodes at level 1 that one commit deletes: about 5,000 leaves of any size. */
  private static final int MAX_INNER_BYTES = 128 << 10;

  /**
   * Visits the leaves that {@code write}, which writes every key, deletes. It reads every stored
   * node that {@link TreeUpdate} needs for that.
   */
  public static void visitDeletedLeaves(
      NodeSource nodes, long rootOid, MapWrite write, LongConsumer visitor) {
    TreeTail tail = findTail(nodes, rootOid, write);
    if (tail == null) {
      nodes.visitLeafOids(rootOid, KeyInterval.ALL, visitor);
      return;
    }
    for (long oid : tail.listDeletedChildren()) {
      nodes.visitLeafOids(oid, KeyInterval.ALL, visitor);
    }
    TreeNode kept = nodes.getNode(tail.parent.getChildOid(tail.keptCount - 1));
    while (!kept.isLeaf()) {
      kept = nodes.getNode(getLastChildOid(kept));
    }
  }

  /** Returns null unless {@code write} discards a part of the tree and keeps the rest. */
  static @Nullable TreeTail findTail(NodeSource nodes, long rootOid, MapWrite write) {
    if (write.action() != MapWrite.Action.DISCARD) {
      return null;
    }
    TreeTail tail = null;
    long oid = rootOid;
    for (TreeNode node = nodes.getNode(oid); node.level() >= 2; node = nodes.getNode(oid)) {
      // Above level 2, the last child is deleted only once it leads to one node at level 1.
      int deletedCount = node.level() == 2 ? MAX_INNER_BYTES / write.maxNodeBytes() : 1;
      if (node.getEntryCount() > 1) {
        tail = new TreeTail(oid, node, Math.max(1, node.getEntryCount() - deletedCount));
      }
      oid = getLastChildOid(node);
    }
    return tail;
  }

  long[] listDeletedChildren() {
    return parent.getChildOids(keptCount, parent.getEntryCount());
  }

  /** Removes the entries of the deleted children, and extends the last kept one to every key. */
  void detachChildren(NodeStore store) {
    TreeNode node = parent.replaceEntries(keptCount, parent.getEntryCount(), List.of());
    store.setNode(parentOid, node.withMaxNodeBytes(parent.maxNodeBytes()));
    while (!node.isLeaf()) {
      long oid = getLastChildOid(node);
      node = store.getNode(oid);
      store.setNode(
          oid, new TreeNode(node.level(), node.lowKey(), null, node.data(), node.offsets()));
    }
  }

  private static long getLastChildOid(TreeNode node) {
    return node.getChildOid(node.getEntryCount() - 1);
  }
}
