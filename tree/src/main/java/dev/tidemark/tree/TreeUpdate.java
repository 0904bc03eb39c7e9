package dev.tidemark.tree;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies one {@link MapWrite} to a valid tree, whose root keeps its OID.
 *
 * <p>Every server replays the log with this code and must get the same nodes with the same OIDs, so
 * the sizes at which it splits and merges, and the order in which it creates nodes, are part of the
 * log's format.
 *
 * <p>It writes each leaf that an operation falls in, even if nothing changes, and each node whose
 * range changes. So a leaf that is older than a snapshot proves that none of the keys in its range
 * was written since.
 */
public final class TreeUpdate {

  private final NodeStore store;
  private final KeyOperations operations;
  private final int maxNodeBytes;

  private TreeUpdate(NodeStore store, KeyOperations operations, int maxNodeBytes) {
    this.store = store;
    this.operations = operations;
    this.maxNodeBytes = maxNodeBytes;
  }

  /** Runs both stages. */
  public static void applyWrite(NodeStore store, long rootOid, MapWrite write) {
    completeWrite(store, rootOid, write, LeafUpdate.updateLeaves(store, rootOid, write));
  }

  /**
   * Applies the action of {@code write}, and the {@code remainder} that {@link LeafUpdate}
   * returned. It splits and merges nodes, so the maps of a commit take turns in OID order.
   */
  public static void completeWrite(
      NodeStore store, long rootOid, MapWrite write, KeyOperations remainder) {
    TreeUpdate update = new TreeUpdate(store, remainder, write.maxNodeBytes());
    switch (write.action()) {
      case UPDATE -> {}
      case CREATE_WITHOUT_LIMIT -> store.setNode(rootOid, TreeNode.EMPTY);
      case CREATE -> store.setNode(rootOid, TreeNode.EMPTY.withMaxNodeBytes(write.maxNodeBytes()));
      case CREATE_RUN_MAP ->
          throw new IllegalArgumentException(
              "Map " + rootOid + " is stored as runs, not as a tree");
      case CLEAR, DISCARD ->
          update.deleteEntries(rootOid, TreeTail.findTail(store, rootOid, write));
      case DELETE -> {
        update.deleteDescendants(store.getNode(rootOid));
        store.deleteNode(rootOid);
      }
    }
    if (remainder.getCount() > 0) {
      update.updateRoot(rootOid);
    }
  }

  /** Only a removal merges, so that a small leaf takes puts without being read. */
  static int getMinBytes(KeyOperations operations, int start, int end, int maxNodeBytes) {
    return operations.hasRemoval(start, end) ? maxNodeBytes / 4 : 0;
  }

  static boolean isUnderfull(TreeNode node, TreeNode changed, int minBytes) {
    return changed.getSizeBytes() < Math.min(minBytes, node.getSizeBytes());
  }

  private void updateRoot(long rootOid) {
    int end = operations.getCount();
    TreeNode storedRoot = store.getNode(rootOid);
    TreeNode root = applyOperations(storedRoot, 0, end);
    if (root == null) {
      return;
    }
    for (List<TreeNode> parts = splitNode(root, end - 1);
        parts.size() > 1;
        parts = splitNode(root, end - 1)) {
      List<TreeEntry> children =
          parts.stream()
              .map(part -> TreeEntry.ofChild(part.lowKey(), store.createNode(part)))
              .toList();
      root =
          TreeNode.of(root.level() + 1, root.lowKey(), null, TreeNode.EMPTY.data())
              .replaceEntries(0, 0, children);
    }
    while (!root.isLeaf() && root.getEntryCount() == 1) {
      long childOid = root.getChildOid(0);
      root = store.getNode(childOid);
      store.deleteNode(childOid);
    }
    store.setNode(rootOid, root.withMaxNodeBytes(storedRoot.maxNodeBytes()));
  }

  /**
   * Applies the operations in {@code [start, end)}, and stores the changed descendants.
   *
   * @return what replaces {@code node}, of any size, or null if it is an unchanged inner node
   */
  private @Nullable TreeNode applyOperations(TreeNode node, int start, int end) {
    if (node.isLeaf()) {
      return node.applyOperations(operations, start, end);
    }
    TreeNode changedParent = null;
    for (int next = start; next < end; ) {
      TreeNode parent = changedParent == null ? node : changedParent;
      int index = TreeNode.toChildIndex(parent.search(operations, next));
      long childOid = parent.getChildOid(index);
      int childStart = next;
      next = parent.skipChildOperations(index, operations, childStart, end);
      TreeNode child = store.getNode(childOid);
      TreeNode changed = applyOperations(child, childStart, next);
      if (changed == null) {
        continue;
      }
      int sizeBytes = changed.getSizeBytes();
      boolean underfull =
          isUnderfull(child, changed, getMinBytes(operations, childStart, next, maxNodeBytes));
      if (underfull && parent.getEntryCount() > 1 && !store.isLost(getSiblingOid(parent, index))) {
        changedParent = mergeChild(parent, index, changed);
      } else if (sizeBytes > maxNodeBytes) {
        changedParent = replaceChildren(parent, index, index + 1, splitNode(changed, next - 1));
      } else {
        store.setNode(childOid, changed);
      }
    }
    return changedParent;
  }

  /** Returns a child's right sibling, or else its left one. */
  private static long getSiblingOid(TreeNode parent, int index) {
    return parent.getChildOid(index + 1 == parent.getEntryCount() ? index - 1 : index + 1);
  }

  /** Merges a child with its sibling, and returns the new parent. */
  private TreeNode mergeChild(TreeNode parent, int index, TreeNode child) {
    boolean last = index + 1 == parent.getEntryCount();
    TreeNode sibling = store.getNode(getSiblingOid(parent, index));
    TreeNode merged = last ? sibling.mergeWith(child) : child.mergeWith(sibling);
    int start = last ? index - 1 : index;
    return replaceChildren(parent, start, start + 2, splitEvenly(merged));
  }

  /** Stores {@code parts} instead of the children in {@code [start, end)}, reusing their OIDs. */
  private TreeNode replaceChildren(TreeNode parent, int start, int end, List<TreeNode> parts) {
    List<TreeEntry> children = new ArrayList<>(parts.size());
    for (TreeNode part : parts) {
      int index = start + children.size();
      long oid;
      if (index < end) {
        oid = parent.getChildOid(index);
        store.setNode(oid, part);
      } else {
        oid = store.createNode(part);
      }
      children.add(TreeEntry.ofChild(part.lowKey(), oid));
    }
    for (int index = start + parts.size(); index < end; index++) {
      store.deleteNode(parent.getChildOid(index));
    }
    return parent.replaceEntries(start, end, children);
  }

  /**
   * Splits a node that is too large. If the last operation fell near its end, the keys probably
   * ascend and the left part will get no more, so that part is filled to seven eighths.
   */
  private List<TreeNode> splitNode(TreeNode node, int lastOperation) {
    int entryCount = node.getEntryCount();
    int sizeBytes = node.getSizeBytes();
    if (sizeBytes <= maxNodeBytes || sizeBytes > maxNodeBytes * 3 / 2 || entryCount < 4) {
      return splitEvenly(node);
    }
    int changedIndex = Math.abs(node.search(operations, lastOperation) + 1);
    if (node.offsets()[changedIndex] <= sizeBytes - sizeBytes / 8) {
      return splitEvenly(node);
    }
    int cut = Math.clamp(findEntryFrom(node, maxNodeBytes * 7 / 8 + 1) - 1, 2, entryCount - 2);
    return List.of(node.slice(0, cut), node.slice(cut, entryCount));
  }

  /**
   * Splits a node that is too large into equal parts, of at most about three quarters of a node.
   */
  private List<TreeNode> splitEvenly(TreeNode node) {
    if (node.getSizeBytes() <= maxNodeBytes) {
      return List.of(node);
    }
    int partCount = Math.ceilDiv(node.getSizeBytes(), maxNodeBytes * 3 / 4);
    List<TreeNode> parts = new ArrayList<>(partCount);
    int start = 0;
    for (int part = 1; part < partCount; part++) {
      int cut = findEntryFrom(node, (int) ((long) node.getSizeBytes() * part / partCount));
      // Only entries that were written under a larger maxNodeBytes can fail this condition.
      if (cut - start >= 2 && node.getEntryCount() - cut >= 2) {
        parts.add(node.slice(start, cut));
        start = cut;
      }
    }
    parts.add(node.slice(start, node.getEntryCount()));
    return parts;
  }

  /** Returns the index of the first entry that starts at or after {@code offset}. */
  private static int findEntryFrom(TreeNode node, int offset) {
    int index = Arrays.binarySearch(node.offsets(), offset);
    return index >= 0 ? index : -index - 1;
  }

  /** Deletes {@code tail}, or everything below the root if it is null. */
  private void deleteEntries(long rootOid, @Nullable TreeTail tail) {
    if (tail == null) {
      TreeNode root = store.getNode(rootOid);
      deleteDescendants(root);
      store.setNode(rootOid, TreeNode.EMPTY.withMaxNodeBytes(root.maxNodeBytes()));
      return;
    }
    for (long oid : tail.listDeletedChildren()) {
      deleteDescendants(store.getNode(oid));
      store.deleteNode(oid);
    }
    tail.detachChildren(store);
  }

  private void deleteDescendants(TreeNode node) {
    for (int index = 0; !node.isLeaf() && index < node.getEntryCount(); index++) {
      if (node.level() > 1 && !store.isLost(node.getChildOid(index))) {
        deleteDescendants(store.getNode(node.getChildOid(index)));
      }
      store.deleteNode(node.getChildOid(index));
    }
  }
}
