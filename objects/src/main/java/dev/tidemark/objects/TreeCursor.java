package dev.tidemark.objects;

import java.util.Arrays;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the entries in {@code [lowKey, highKey)}. It finds each leaf from the root by the
 * previous leaf's bound, so the transaction may change the tree meanwhile. It prefetches the next
 * leaves in a window that grows with the number already read.
 */
final class TreeCursor extends Spliterators.AbstractSpliterator<TreeEntry> {
  private static final int MAX_PREFETCH_LEAVES = 64;

  private final ObjectSnapshot snapshot;
  private final Tree tree;
  private final boolean descending;

  // The part of the range whose leaves have not been read.
  private byte[] lowKey;
  private byte @Nullable [] highKey;
  private boolean lastLeaf;

  private TreeNode leaf = TreeNode.EMPTY;
  private int start;
  private int end;
  private int readLeafCount;
  private int prefetchedLeafCount;

  TreeCursor(
      ObjectSnapshot snapshot,
      Tree tree,
      byte[] lowKey,
      byte @Nullable [] highKey,
      boolean descending) {
    super(Long.MAX_VALUE, ORDERED | NONNULL);
    this.snapshot = snapshot;
    this.tree = tree;
    this.lowKey = lowKey;
    this.highKey = highKey;
    this.descending = descending;
    lastLeaf = isRangeEmpty();
  }

  @Override
  public boolean tryAdvance(Consumer<? super TreeEntry> action) {
    while (start == end) {
      if (lastLeaf) {
        return false;
      }
      readLeaf();
    }
    action.accept(leaf.getEntry(descending ? --end : start++));
    return true;
  }

  /** A snapshot belongs to one thread, so the stream never runs in parallel. */
  @Override
  public @Nullable Spliterator<TreeEntry> trySplit() {
    return null;
  }

  private void readLeaf() {
    TreeNode node = Tree.getNode(snapshot, tree.rootOid());
    while (!node.isLeaf()) {
      int first = Math.max(0, node.findChildIndex(lowKey));
      int last = node.countBelow(highKey) - 1;
      if (node.level() == 1 && prefetchedLeafCount-- <= 0) {
        prefetchLeaves(node, first, last);
      }
      node = Tree.getNode(snapshot, node.getChildOid(descending ? last : first));
    }
    readLeafCount++;
    leaf = node;
    start = node.countBelow(lowKey);
    end = node.countBelow(highKey);
    byte[] leafHighKey = node.highKey();
    if (descending) {
      highKey = node.lowKey();
    } else if (leafHighKey != null) {
      lowKey = leafHighKey;
    }
    lastLeaf = (!descending && leafHighKey == null) || isRangeEmpty();
  }

  private void prefetchLeaves(TreeNode parent, int first, int last) {
    int count = Math.min(Math.min(readLeafCount * 2, MAX_PREFETCH_LEAVES), last - first + 1);
    prefetchedLeafCount = count - 1;
    if (count > 1) {
      int from = descending ? last + 1 - count : first;
      snapshot.unwrap().prefetch(parent.getChildOids(from, from + count));
    }
  }

  private boolean isRangeEmpty() {
    return highKey != null && Arrays.compareUnsigned(lowKey, highKey) >= 0;
  }
}
