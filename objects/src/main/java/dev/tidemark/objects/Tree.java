package dev.tidemark.objects;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A B+tree of byte keys with one object per node. The root keeps its OID, so this handle never
 * changes.
 *
 * <p>Write conflicts alone keep it sound under snapshot isolation, because of two rules: whatever
 * changes a node's key range writes that node, and whatever unlinks a node deletes it. A commit
 * that writes a leaf therefore proves that the leaf is still linked and still covers the key,
 * however stale the path to it was. Nodes have no sibling links or entry counts, so changes to
 * different leaves conflict only if they split or merge under the same parent.
 *
 * @param maxNodeBytes the limit on the total size of a node's entries
 */
record Tree(long rootOid, int maxNodeBytes) {
  static final int DEFAULT_NODE_BYTES = 4096;
  private static final int MIN_NODE_BYTES = 256;
  private static final int MAX_NODE_BYTES = 65_536;

  Tree {
    checkNodeBytes(maxNodeBytes);
  }

  static Tree create(ObjectTransaction transaction, int maxNodeBytes) {
    checkNodeBytes(maxNodeBytes);
    return new Tree(transaction.createNode(TreeNode.EMPTY), maxNodeBytes);
  }

  static TreeNode getNode(ObjectSnapshot snapshot, long oid) {
    return (TreeNode) snapshot.getDecoded(oid).value();
  }

  @Nullable TreeEntry findEntry(ObjectSnapshot snapshot, byte[] key) {
    TreeNode node = getNode(snapshot, rootOid);
    while (!node.isLeaf()) {
      node = getNode(snapshot, node.getChildOid(node.findChildIndex(key)));
    }
    int index = node.search(key);
    return index >= 0 ? node.getEntry(index) : null;
  }

  /** Loads the paths to {@code keys} with one round trip per level. */
  void loadPaths(ObjectSnapshot snapshot, List<byte[]> keys) {
    TreeNode root = getNode(snapshot, rootOid);
    List<TreeNode> nodes = Collections.nCopies(keys.size(), root);
    for (int level = root.level(); level > 0; level--) {
      List<Ref<TreeNode>> children = new ArrayList<>(keys.size());
      for (int index = 0; index < keys.size(); index++) {
        TreeNode node = nodes.get(index);
        children.add(new Ref<>(node.getChildOid(node.findChildIndex(keys.get(index)))));
      }
      List<Ref<TreeNode>> distinctChildren = children.stream().distinct().toList();
      Iterator<TreeNode> loaded = snapshot.getAll(distinctChildren).iterator();
      Map<Ref<TreeNode>, TreeNode> nodeByReference = new HashMap<>();
      distinctChildren.forEach(child -> nodeByReference.put(child, loaded.next()));
      nodes =
          children.stream()
              .map(child -> Objects.requireNonNull(nodeByReference.get(child)))
              .toList();
    }
  }

  /**
   * Replaces the entry of {@code key} with the result of {@code change}; null stands for no entry.
   *
   * @return the replaced entry
   */
  @Nullable TreeEntry replaceEntry(
      ObjectTransaction transaction,
      byte[] key,
      Function<@Nullable TreeEntry, @Nullable TreeEntry> change) {
    TreeNode node = getNode(transaction, rootOid);
    Step step = new Step(null, -1, rootOid, node);
    while (!node.isLeaf()) {
      int index = node.findChildIndex(key);
      long oid = node.getChildOid(index);
      node = getNode(transaction, oid);
      step = new Step(step, index, oid, node);
    }
    int index = node.search(key);
    TreeEntry previous = index >= 0 ? node.getEntry(index) : null;
    TreeEntry replacement = change.apply(previous);
    if (replacement != null) {
      checkEntry(replacement);
      int start = index >= 0 ? index : -index - 1;
      storeNode(
          transaction,
          step,
          node.replaceEntries(start, index >= 0 ? start + 1 : start, List.of(replacement)));
    } else if (previous != null) {
      storeNode(transaction, step, node.replaceEntries(index, index + 1, List.of()));
    }
    return previous;
  }

  /** Deletes every node below the root, and empties the root. */
  void clear(ObjectTransaction transaction) {
    deleteDescendants(transaction, getNode(transaction, rootOid));
    transaction.setNode(rootOid, TreeNode.EMPTY);
  }

  void delete(ObjectTransaction transaction) {
    clear(transaction);
    transaction.deleteNode(rootOid);
  }

  /**
   * The limits guarantee that one split restores a node's size, with at least two entries a side.
   */
  void checkEntry(TreeEntry entry) {
    if (entry.key().length > maxNodeBytes / 8) {
      throw new IllegalArgumentException(
          "The key has %s bytes; the limit is %s, an eighth of maxNodeBytes"
              .formatted(entry.key().length, maxNodeBytes / 8));
    }
    if (entry.getSizeBytes() > maxNodeBytes / 4) {
      throw new IllegalArgumentException(
          "The entry has %s bytes; the limit is %s, a quarter of maxNodeBytes. Store the value as an object and put its Ref"
              .formatted(entry.getSizeBytes(), maxNodeBytes / 4));
    }
  }

  /** A node on the path to a leaf, as it was before the change. */
  private record Step(@Nullable Step parent, int childIndex, long oid, TreeNode node) {}

  /** Stores {@code node} at {@code step}, after a split or a merge if its size requires one. */
  private void storeNode(ObjectTransaction transaction, Step step, TreeNode node) {
    Step parent = step.parent();
    if (parent == null) {
      storeRoot(transaction, node);
      return;
    }
    TreeNode siblings = parent.node();
    boolean underfull =
        node.getSizeBytes() < maxNodeBytes / 4 && node.getSizeBytes() < step.node().getSizeBytes();
    int start = step.childIndex();
    int end = start + 1;
    TreeNode combined = node;
    if (underfull && end < siblings.getEntryCount()) {
      combined = node.mergeWith(getNode(transaction, siblings.getChildOid(end++)));
    } else if (underfull && start > 0) {
      combined = getNode(transaction, siblings.getChildOid(--start)).mergeWith(node);
    } else if (node.getSizeBytes() <= maxNodeBytes) {
      transaction.setNode(step.oid(), node);
      return;
    }
    List<TreeNode> parts = combined.splitIfAbove(maxNodeBytes);
    List<TreeEntry> children = new ArrayList<>(parts.size());
    for (TreeNode part : parts) {
      int index = start + children.size();
      long oid;
      if (index < end) {
        oid = siblings.getChildOid(index);
        transaction.setNode(oid, part);
      } else {
        oid = transaction.createNode(part);
      }
      children.add(TreeEntry.ofChild(part.lowKey(), oid));
    }
    if (start + children.size() < end) {
      transaction.deleteNode(siblings.getChildOid(end - 1));
    }
    storeNode(transaction, parent, parent.node().replaceEntries(start, end, children));
  }

  private void storeRoot(ObjectTransaction transaction, TreeNode node) {
    TreeNode root = node;
    if (root.getSizeBytes() > maxNodeBytes) {
      List<TreeEntry> children =
          root.splitIfAbove(maxNodeBytes).stream()
              .map(part -> TreeEntry.ofChild(part.lowKey(), transaction.createNode(part)))
              .toList();
      root = TreeNode.of(root.level() + 1, TreeNode.MIN_KEY, null, children);
    }
    while (!root.isLeaf() && root.getEntryCount() == 1) {
      long childOid = root.getChildOid(0);
      root = getNode(transaction, childOid);
      transaction.deleteNode(childOid);
    }
    transaction.setNode(rootOid, root);
  }

  private static void deleteDescendants(ObjectTransaction transaction, TreeNode node) {
    if (node.isLeaf()) {
      return;
    }
    long[] childOids = node.getChildOids(0, node.getEntryCount());
    if (node.level() > 1) {
      transaction
          .getAll(Arrays.stream(childOids).mapToObj(Ref<TreeNode>::new).toList())
          .forEach(child -> deleteDescendants(transaction, child));
    }
    Arrays.stream(childOids).forEach(transaction::deleteNode);
  }

  private static void checkNodeBytes(int maxNodeBytes) {
    if (maxNodeBytes < MIN_NODE_BYTES || maxNodeBytes > MAX_NODE_BYTES) {
      throw new IllegalArgumentException(
          "maxNodeBytes must be in [%s, %s], but is %s"
              .formatted(MIN_NODE_BYTES, MAX_NODE_BYTES, maxNodeBytes));
    }
  }
}
