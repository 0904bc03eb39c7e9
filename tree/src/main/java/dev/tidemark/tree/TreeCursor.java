package dev.tidemark.tree;

import org.jspecify.annotations.Nullable;

/**
 * Reads the stored entries of an interval. It finds each leaf from the root by the previous leaf's
 * bound, and prefetches the next leaves in a window that grows with the number already read.
 */
public final class TreeCursor implements EntryCursor {
  private static final int MAX_PREFETCH_LEAVES = 64;

  private final NodeSource source;
  private final long rootOid;
  private final boolean descending;

  /** The part of the interval whose leaves have not been read, or null if there is none. */
  private @Nullable KeyInterval unread;

  private TreeNode leaf = TreeNode.EMPTY;
  private int start;
  private int end;
  private int readLeafCount;
  private int prefetchedLeafCount;

  public TreeCursor(NodeSource source, long rootOid, KeyInterval interval, boolean descending) {
    this.source = source;
    this.rootOid = rootOid;
    this.descending = descending;
    unread = interval.isEmpty() ? null : interval;
  }

  @Override
  public @Nullable TreeEntry readNext() {
    while (start == end) {
      if (unread == null) {
        return null;
      }
      readLeaf(unread);
    }
    return leaf.getEntry(descending ? --end : start++);
  }

  private void readLeaf(KeyInterval interval) {
    TreeNode node = source.getNode(rootOid);
    while (!node.isLeaf()) {
      int first = Math.max(0, node.findChildIndex(interval.lowKey()));
      int last = node.countBelow(interval.highKey()) - 1;
      if (node.level() == 1 && prefetchedLeafCount-- <= 0) {
        prefetchLeaves(node, first, last);
      }
      node = source.getNode(node.getChildOid(descending ? last : first));
    }
    readLeafCount++;
    leaf = node;
    start = node.countBelow(interval.lowKey());
    end = node.countBelow(interval.highKey());
    byte[] leafHighKey = node.highKey();
    KeyInterval remainder =
        descending
            ? new KeyInterval(interval.lowKey(), node.lowKey())
            : leafHighKey == null ? null : new KeyInterval(leafHighKey, interval.highKey());
    unread = remainder == null || remainder.isEmpty() ? null : remainder;
  }

  private void prefetchLeaves(TreeNode parent, int first, int last) {
    int count = Math.min(Math.min(readLeafCount * 2, MAX_PREFETCH_LEAVES), last - first + 1);
    prefetchedLeafCount = count - 1;
    if (count > 1) {
      int from = descending ? last + 1 - count : first;
      source.prefetchNodes(parent.getChildOids(from, from + count));
    }
  }
}
