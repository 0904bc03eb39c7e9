package dev.tidemark.tree;

import java.util.Arrays;
import java.util.List;

/**
 * Checks that the nodes' ranges partition the key space, which also excludes cycles and shared
 * nodes, and that keys are ordered, leaves are equally deep and sizes are within the limits. {@link
 * TreeUpdate} cannot fail on a tree that passes.
 */
public final class TreeChecker {
  /** Gets each valid node, after its descendants. */
  public interface Visitor {
    void visitNode(long oid, TreeNode node);
  }

  private final NodeSource source;
  private final int maxNodeBytes;
  private final Visitor visitor;

  private TreeChecker(NodeSource source, int maxNodeBytes, Visitor visitor) {
    this.source = source;
    this.maxNodeBytes = maxNodeBytes;
    this.visitor = visitor;
  }

  /**
   * Reads every node, and throws a {@link MalformedTreeException} at the first invalid one.
   *
   * @param maxNodeBytes the limit, unless the root states one
   */
  public static void checkTree(NodeSource source, long rootOid, int maxNodeBytes, Visitor visitor) {
    TreeNode root = source.getNode(rootOid);
    checkCondition(
        root.lowKey().length == 0 && root.highKey() == null,
        rootOid,
        "the root does not cover all keys");
    int limitBytes = root.acceptsNodeBytes(maxNodeBytes) ? maxNodeBytes : root.maxNodeBytes();
    new TreeChecker(source, limitBytes, visitor).checkNode(rootOid, root);
  }

  private void checkNode(long oid, TreeNode node) {
    checkEntries(oid, node);
    if (!node.isLeaf()) {
      checkChildren(oid, node);
    }
    visitor.visitNode(oid, node);
  }

  private void checkEntries(long oid, TreeNode node) {
    checkCondition(node.getSizeBytes() <= maxNodeBytes, oid, "its entries exceed maxNodeBytes");
    KeyInterval range = new KeyInterval(node.lowKey(), node.highKey());
    byte[] previousKey = null;
    for (int index = 0; index < node.getEntryCount(); index++) {
      byte[] key = node.getKey(index);
      checkCondition(range.contains(key), oid, "a key is outside its range");
      checkCondition(
          previousKey == null || KeyInterval.isBelow(previousKey, key),
          oid,
          "its keys are not strictly ascending");
      previousKey = key;
      try {
        NodeLimits.checkStoredEntry(node.data(), node.offsets()[index], maxNodeBytes);
      } catch (IllegalArgumentException e) {
        throw new MalformedTreeException("node " + oid + " is invalid: " + e.getMessage(), e);
      }
      checkCondition(
          node.isLeaf() || node.getEntry(index).referencedOids().length == 1,
          oid,
          "an entry does not name exactly one child");
    }
  }

  private void checkChildren(long oid, TreeNode node) {
    int count = node.getEntryCount();
    checkCondition(
        count > 0 && Arrays.equals(node.getKey(0), node.lowKey()),
        oid,
        "its children do not cover its range");
    long[] childOids = node.getChildOids(0, count);
    List<TreeNode> children = source.getNodes(childOids);
    for (int index = 0; index < count; index++) {
      TreeNode child = children.get(index);
      checkCondition(
          child.level() == node.level() - 1,
          childOids[index],
          "its level is not one below its parent's");
      byte[] highKey = index + 1 < count ? node.getKey(index + 1) : node.highKey();
      checkCondition(
          Arrays.equals(child.lowKey(), node.getKey(index))
              && Arrays.equals(child.highKey(), highKey),
          childOids[index],
          "its range differs from the one in its parent");
      checkNode(childOids[index], child);
    }
  }

  private static void checkCondition(boolean condition, long oid, String violation) {
    if (!condition) {
      throw new MalformedTreeException("node " + oid + " is invalid: " + violation);
    }
  }
}
