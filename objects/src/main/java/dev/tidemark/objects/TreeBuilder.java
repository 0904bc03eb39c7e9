package dev.tidemark.objects;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fills an empty tree from ascending entries, bottom up, and writes each node once. */
final class TreeBuilder {
  private final ObjectTransaction transaction;
  private final Tree tree;

  /** The rightmost, unfinished node of each level. */
  private final List<OpenNode> levels = new ArrayList<>(List.of(new OpenNode()));

  private static final class OpenNode {
    final List<TreeEntry> entries = new ArrayList<>();
    byte[] lowKey = TreeNode.MIN_KEY;
    int sizeBytes;
  }

  private TreeBuilder(ObjectTransaction transaction, Tree tree) {
    this.transaction = transaction;
    this.tree = tree;
  }

  static void build(ObjectTransaction transaction, Tree tree, Iterator<TreeEntry> entries) {
    TreeNode root = Tree.getNode(transaction, tree.rootOid());
    if (root.getEntryCount() > 0) {
      throw new IllegalStateException("A bulk build requires an empty collection");
    }
    TreeBuilder builder = new TreeBuilder(transaction, tree);
    byte[] previousKey = null;
    for (long index = 0; entries.hasNext(); index++) {
      TreeEntry entry = entries.next();
      tree.checkEntry(entry);
      if (previousKey != null && Arrays.compareUnsigned(previousKey, entry.key()) >= 0) {
        throw new IllegalArgumentException(
            "Keys must be strictly ascending, but the key at index "
                + index
                + " is not above its predecessor");
      }
      previousKey = entry.key();
      builder.addEntry(0, entry);
    }
    int rootLevel = 0;
    for (; rootLevel < builder.levels.size() - 1; rootLevel++) {
      builder.finishNode(rootLevel, null);
    }
    transaction.setNode(tree.rootOid(), builder.createNode(rootLevel, null));
  }

  private void addEntry(int level, TreeEntry entry) {
    if (level == levels.size()) {
      levels.add(new OpenNode());
    }
    OpenNode node = levels.get(level);
    // A quarter stays free, so that the first insertions do not split every node.
    if (node.sizeBytes + entry.getSizeBytes() > tree.maxNodeBytes() * 3 / 4) {
      byte[] separator =
          level == 0
              ? TreeNode.createSeparator(node.entries.getLast().key(), entry.key())
              : entry.key();
      finishNode(level, separator);
      node = new OpenNode();
      node.lowKey = separator;
      levels.set(level, node);
    }
    node.entries.add(entry);
    node.sizeBytes += entry.getSizeBytes();
  }

  private void finishNode(int level, byte @Nullable [] highKey) {
    TreeNode node = createNode(level, highKey);
    addEntry(level + 1, TreeEntry.ofChild(node.lowKey(), transaction.createNode(node)));
  }

  private TreeNode createNode(int level, byte @Nullable [] highKey) {
    OpenNode node = levels.get(level);
    return TreeNode.of(level, node.lowKey, highKey, node.entries);
  }
}
