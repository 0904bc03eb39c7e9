package dev.tidemark.objects;

import dev.tidemark.client.TidemarkException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the nodes' ranges partition the key space, which also excludes cycles and shared
 * nodes, and that keys are ordered, leaves are equally deep and sizes are within the limit.
 */
final class TreeChecker {
  private final ObjectSnapshot snapshot;
  private final Tree tree;
  private long entryCount;
  private long nodeCount;
  private long entryBytes;

  private TreeChecker(ObjectSnapshot snapshot, Tree tree) {
    this.snapshot = snapshot;
    this.tree = tree;
  }

  static TreeStatistics checkTree(ObjectSnapshot snapshot, Tree tree) {
    TreeChecker checker = new TreeChecker(snapshot, tree);
    TreeNode root = Tree.getNode(snapshot, tree.rootOid());
    checker.checkCondition(
        root.lowKey().length == 0 && root.highKey() == null,
        tree.rootOid(),
        "the root does not cover all keys");
    checker.checkNode(tree.rootOid(), root);
    return new TreeStatistics(
        checker.entryCount, checker.nodeCount, root.level() + 1, checker.entryBytes);
  }

  private void checkNode(long oid, TreeNode node) {
    nodeCount++;
    int count = node.getEntryCount();
    checkCondition(
        node.getSizeBytes() <= tree.maxNodeBytes(), oid, "its entries exceed maxNodeBytes");
    for (int index = 0; index < count; index++) {
      byte[] key = node.getKey(index);
      checkCondition(
          Arrays.compareUnsigned(node.lowKey(), key) <= 0
              && (node.highKey() == null || Arrays.compareUnsigned(key, node.highKey()) < 0),
          oid,
          "a key is outside its range");
      checkCondition(
          index == 0 || Arrays.compareUnsigned(node.getKey(index - 1), key) < 0,
          oid,
          "its keys are not strictly ascending");
    }
    if (node.isLeaf()) {
      entryCount += count;
      entryBytes += node.getSizeBytes();
      return;
    }
    checkCondition(
        count > 0 && Arrays.equals(node.getKey(0), node.lowKey()),
        oid,
        "its children do not cover its range");
    @Nullable Decoded[] children = snapshot.findAllDecoded(node.getChildOids(0, count));
    for (int index = 0; index < count; index++) {
      long childOid = node.getChildOid(index);
      Decoded decoded = children[index];
      if (decoded == null || !(decoded.value() instanceof TreeNode child)) {
        throw createException(childOid, "it is linked, but is absent or not a tree node");
      }
      checkCondition(
          child.level() == node.level() - 1, childOid, "its level is not one below its parent's");
      checkCondition(
          Arrays.equals(child.lowKey(), node.getKey(index))
              && Arrays.equals(child.highKey(), node.getChildHighKey(index)),
          childOid,
          "its range differs from the one in its parent");
      checkNode(childOid, child);
    }
  }

  private void checkCondition(boolean condition, long oid, String violation) {
    if (!condition) {
      throw createException(oid, violation);
    }
  }

  private TidemarkException createException(long oid, String violation) {
    return new TidemarkException(
        "Node %s of tree %s is invalid at snapshot %s: %s"
            .formatted(oid, tree.rootOid(), snapshot.getSnapshotTid(), violation));
  }
}
