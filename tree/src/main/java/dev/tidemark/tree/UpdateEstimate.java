package dev.tidemark.tree;

/**
 * Estimates the nodes that {@link TreeUpdate} writes for a commit's map writes, from the stored
 * nodes and without building any. Each changed leaf counts whole, because every server decides by
 * its own cache whether a patch will do. Each put counts as an insertion.
 */
public final class UpdateEstimate {
  /** An inner node's entry, without its key. */
  private static final int CHILD_ENTRY_BYTES = TreeEntry.HEADER_BYTES + 6;

  /** What the change of a node means for its parent. */
  private record Change(long addedSiblingCount, int separatorBytes, boolean mayMerge) {
    static final Change NONE = new Change(0, 0, false);
  }

  private long writtenNodeCount;
  private long deletedNodeCount;
  private long storedLeafBytes;
  private long structureBytes;
  private long maxUnsplitBytes;

  /** Reads the nodes in which the operations fall, or the inner nodes of a cleared map. */
  public void addWrite(NodeSource nodes, long rootOid, MapWrite write) {
    boolean keepsEntries = write.action() == MapWrite.Action.UPDATE;
    if (!keepsEntries && !write.action().isCreate()) {
      TreeTail.visitDeletedLeaves(nodes, rootOid, write, _ -> deletedNodeCount++);
    }
    if (write.isReadOnly() || write.action() == MapWrite.Action.DELETE) {
      return;
    }
    TreeNode root = keepsEntries ? nodes.getNode(rootOid) : TreeNode.EMPTY;
    Change change = addSubtree(nodes, write, root, 0, write.operations().getCount());
    while (change.addedSiblingCount > 0) {
      long sizeBytes = (change.addedSiblingCount + 1) * (CHILD_ENTRY_BYTES + change.separatorBytes);
      structureBytes += sizeBytes;
      change = addNode(write, sizeBytes, change.separatorBytes, false);
    }
  }

  public long getWrittenNodeCount() {
    return writtenNodeCount;
  }

  /** Returns the number of leaves of the cleared and deleted maps. */
  public long getDeletedNodeCount() {
    return deletedNodeCount;
  }

  /** Returns the present size of the leaves in which operations fall. */
  public long getStoredLeafBytes() {
    return storedLeafBytes;
  }

  /** Returns the size of the written nodes' entries and bounds, without the operations' entries. */
  public long getRewrittenBytes() {
    return storedLeafBytes + structureBytes;
  }

  /** Returns the size of the largest node before it is split. */
  public long getMaxUnsplitBytes() {
    return maxUnsplitBytes;
  }

  private Change addSubtree(NodeSource nodes, MapWrite write, TreeNode node, int start, int end) {
    return node.isLeaf()
        ? addLeaf(write, node, start, end)
        : addInnerNode(nodes, write, node, start, end);
  }

  private Change addLeaf(MapWrite write, TreeNode leaf, int start, int end) {
    KeyOperations operations = write.operations();
    storedLeafBytes += leaf.getSizeBytes();
    structureBytes += getBoundBytes(leaf);
    long sizeBytes = leaf.getSizeBytes();
    int keyBytes = 0;
    for (int index = start; index < end; index++) {
      if (operations.getKind(index) != KeyOperations.Kind.REMOVE) {
        sizeBytes += operations.getSizeBytes(index, index + 1) - 1;
        keyBytes = Math.max(keyBytes, operations.getKeyLength(index));
      }
    }
    if (sizeBytes > write.maxNodeBytes()) {
      keyBytes = Math.max(keyBytes, computeMaxKeyBytes(leaf));
    }
    boolean mayMerge = operations.hasRemoval(start, end) && mayUnderflow(write, leaf, end - start);
    return addNode(write, sizeBytes, keyBytes, mayMerge);
  }

  private Change addInnerNode(NodeSource nodes, MapWrite write, TreeNode node, int start, int end) {
    long growthBytes = 0;
    int mergeCount = 0;
    int unchangedCount = node.getEntryCount();
    long siblingBytes = write.maxNodeBytes();
    for (int next = start; next < end; ) {
      int index = TreeNode.toChildIndex(node.search(write.operations(), next));
      int childStart = next;
      next = node.skipChildOperations(index, write.operations(), childStart, end);
      TreeNode child = nodes.getNode(node.getChildOid(index));
      Change change = addSubtree(nodes, write, child, childStart, next);
      growthBytes += change.addedSiblingCount * (CHILD_ENTRY_BYTES + change.separatorBytes);
      mergeCount += change.mayMerge ? 1 : 0;
      unchangedCount -= child.isLeaf() ? 1 : 0;
      siblingBytes = Math.max(siblingBytes, child.getSizeBytes() + getBoundBytes(child));
    }
    if (growthBytes == 0 && mergeCount == 0) {
      return Change.NONE;
    }
    int siblingCount = Math.min(mergeCount, unchangedCount);
    writtenNodeCount += siblingCount;
    long sizeBytes = node.getSizeBytes() + growthBytes;
    structureBytes += siblingCount * siblingBytes + sizeBytes + getBoundBytes(node);
    boolean mayMerge = mergeCount > 0 && mayUnderflow(write, node, mergeCount);
    return addNode(write, sizeBytes, computeMaxKeyBytes(node), mayMerge);
  }

  /** Adds the parts into which a node of {@code sizeBytes} is split, without their entries. */
  private Change addNode(MapWrite write, long sizeBytes, int keyBytes, boolean mayMerge) {
    int maxNodeBytes = write.maxNodeBytes();
    long partCount = sizeBytes <= maxNodeBytes ? 1 : Math.ceilDiv(sizeBytes, maxNodeBytes * 3 / 4);
    writtenNodeCount += partCount;
    structureBytes += 2 * (partCount - 1) * keyBytes;
    maxUnsplitBytes = Math.max(maxUnsplitBytes, sizeBytes);
    // A key from under a larger maxNodeBytes must not keep the levels above from shrinking.
    return new Change(partCount - 1, Math.min(keyBytes, maxNodeBytes / 8), mayMerge);
  }

  private static boolean mayUnderflow(MapWrite write, TreeNode node, long removedCount) {
    return node.getSizeBytes() - removedCount * node.computeMaxEntryBytes()
        < write.maxNodeBytes() / 4;
  }

  private static int getBoundBytes(TreeNode node) {
    byte[] highKey = node.highKey();
    return node.lowKey().length + (highKey == null ? 0 : highKey.length);
  }

  private static int computeMaxKeyBytes(TreeNode node) {
    int maxBytes = 0;
    for (int index = 0; index < node.getEntryCount(); index++) {
      maxBytes = Math.max(maxBytes, TreeEntry.getKeyLength(node.data(), node.offsets()[index]));
    }
    return maxBytes;
  }
}
