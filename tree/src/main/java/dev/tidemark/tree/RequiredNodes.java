package dev.tidemark.tree;

import java.util.function.LongPredicate;

/** Reads the stored nodes that {@link TreeUpdate} may need for a write, before it is logged. */
public final class RequiredNodes {
  private final NodeSource source;
  private final LongPredicate isCached;
  private final KeyOperations operations;

  private RequiredNodes(NodeSource source, LongPredicate isCached, KeyOperations operations) {
    this.source = source;
    this.isCached = isCached;
    this.operations = operations;
  }

  /**
   * Throws whatever {@code source} throws for a node that {@code write} may need.
   *
   * @param isCached tells of a node that it is readable, which saves building a patched leaf
   */
  public static void readNodes(
      NodeSource source, LongPredicate isCached, long rootOid, MapWrite write) {
    if (write.isReadOnly() || write.action().isCreate()) {
      return;
    }
    if (write.action() == MapWrite.Action.UPDATE) {
      new RequiredNodes(source, isCached, write.operations())
          .readDescendants(source.getNode(rootOid), 0, write.operations().getCount());
    } else {
      // Leaves are deleted unread, so a map with a damaged leaf can be cleared.
      TreeTail.visitDeletedLeaves(source, rootOid, write, _ -> {});
    }
  }

  private void readDescendants(TreeNode node, int start, int end) {
    for (int next = start; !node.isLeaf() && next < end; ) {
      int index = TreeNode.toChildIndex(node.search(operations, next));
      int childStart = next;
      next = node.skipChildOperations(index, operations, childStart, end);
      if (node.level() == 1) {
        readChild(node, index);
      } else {
        readDescendants(source.getNode(node.getChildOid(index)), childStart, next);
      }
      // Whether a removal merges, and with which sibling, depends on concurrent commits.
      if (operations.hasRemoval(childStart, next)) {
        readChild(node, Math.max(0, index - 1));
        readChild(node, Math.min(node.getEntryCount() - 1, index + 1));
      }
    }
  }

  private void readChild(TreeNode parent, int index) {
    long oid = parent.getChildOid(index);
    if (!isCached.test(oid)) {
      var _ = source.getNode(oid);
    }
  }
}
