package dev.tidemark.tree;

import org.jspecify.annotations.Nullable;

/**
 * Reads the stored entries of an interval. It finds each leaf from the root by the previous leaf's
 * bound, and prefetches the next leaves in a window that grows with the number read in a row.
 */
public final class TreeCursor implements EntryCursor, KeyCursor {
  private static final int MAX_PREFETCH_LEAVES = 64;

  private final NodeSource source;
  private final long rootOid;
  private final boolean descending;

  /** The part of the interval whose leaves have not been read, or null if there is none. */
  private @Nullable KeyInterval unread;

  private TreeNode leaf = TreeNode.EMPTY;
  private int start;
  private int end;
  private int leafCount;
  private int consecutiveLeafCount;
  private int prefetchedLeafCount;

  public TreeCursor(NodeSource source, long rootOid, KeyInterval interval, boolean descending) {
    this.source = source;
    this.rootOid = rootOid;
    this.descending = descending;
    setUnread(interval);
  }

  @Override
  public @Nullable TreeEntry readNext() {
    return reachEntry() ? leaf.getEntry(descending ? --end : start++) : null;
  }

  @Override
  public byte @Nullable [] peekKey() {
    return reachEntry() ? leaf.getKey(descending ? end - 1 : start) : null;
  }

  @Override
  public boolean isPeekedKeyRemoved() {
    return false;
  }

  @Override
  public @Nullable TreeEntry takePeekedEntry() {
    return readNext();
  }

  @Override
  public void skipPeekedEntry() {
    if (descending) {
      end--;
    } else {
      start++;
    }
  }

  @Override
  public void skipTo(byte[] key) {
    byte[] bound = descending ? KeyInterval.createSuccessor(key) : key;
    int index = Math.clamp(leaf.countBelow(bound), start, end);
    if (descending) {
      end = index;
    } else {
      start = index;
    }
    if (start == end && unread != null) {
      consecutiveLeafCount = 0;
      setUnread(
          unread.intersect(
              descending
                  ? new KeyInterval(KeyInterval.ALL.lowKey(), bound)
                  : new KeyInterval(bound, null)));
    }
  }

  @Override
  public int getLeafCount() {
    return leafCount;
  }

  @Override
  public long computeHeldBytes() {
    return leaf.getSizeBytes() + (long) Integer.BYTES * leaf.getEntryCount();
  }

  /** Returns the leaf whose range contains {@code key}. */
  static TreeNode findLeaf(NodeSource source, long rootOid, byte[] key) {
    TreeCursor cursor = new TreeCursor(source, rootOid, KeyInterval.ALL, false);
    return cursor.descendToLeaf(KeyInterval.ofKey(key));
  }

  private boolean reachEntry() {
    while (start == end) {
      if (unread == null) {
        return false;
      }
      readLeaf(unread);
    }
    return true;
  }

  private void readLeaf(KeyInterval interval) {
    leaf = descendToLeaf(interval);
    leafCount++;
    consecutiveLeafCount++;
    start = leaf.countBelow(interval.lowKey());
    end = Math.max(start, leaf.countBelow(interval.highKey()));
    byte[] leafHighKey = leaf.highKey();
    if (descending) {
      setUnread(new KeyInterval(interval.lowKey(), leaf.lowKey()));
    } else if (leafHighKey != null) {
      setUnread(new KeyInterval(leafHighKey, interval.highKey()));
    } else {
      unread = null;
    }
  }

  /**
   * Returns the first leaf of {@code interval}. Clients may write the nodes of a map that the
   * servers do not own yet, so this checks what makes every read end.
   */
  private TreeNode descendToLeaf(KeyInterval interval) {
    TreeNode node = source.getPathNode(rootOid, Integer.MAX_VALUE, interval);
    while (!node.isLeaf()) {
      int first = Math.max(0, node.findChildIndex(interval.lowKey()));
      int last = node.countBelow(interval.highKey()) - 1;
      int level = node.level();
      if (last < first) {
        throw new MalformedTreeException("an inner node does not cover its parent's range");
      }
      if (level == 1 && prefetchedLeafCount-- <= 0) {
        prefetchLeaves(node, first, last);
      }
      node = source.getPathNode(node.getChildOid(descending ? last : first), level - 1, interval);
      if (node.level() >= level) {
        throw new MalformedTreeException("a node is not below its parent");
      }
    }
    if (descending
        ? !KeyInterval.isBelow(node.lowKey(), interval.highKey())
        : !KeyInterval.isBelow(interval.lowKey(), node.highKey())) {
      throw new MalformedTreeException("a leaf does not cover its parent's range");
    }
    return node;
  }

  private void prefetchLeaves(TreeNode parent, int first, int last) {
    int count = Math.min(Math.min(consecutiveLeafCount * 2, MAX_PREFETCH_LEAVES), last - first + 1);
    prefetchedLeafCount = count - 1;
    if (count > 1) {
      int from = descending ? last + 1 - count : first;
      source.prefetchNodes(parent.getChildOids(from, from + count));
    }
  }

  private void setUnread(KeyInterval interval) {
    unread = interval.isEmpty() ? null : interval;
  }
}
