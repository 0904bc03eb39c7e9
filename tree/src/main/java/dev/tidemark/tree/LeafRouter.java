package dev.tidemark.tree;

import java.util.Arrays;
import java.util.List;

/**
 * Finds the leaf of each operation of a commit. A large tree's lowest inner nodes are not in the
 * CPU's caches, and a binary search waits for memory at every step. So this runs the searches of
 * many keys side by side, with each load in a loop of its own, where their waits overlap.
 */
final class LeafRouter {
  private static final int BATCH_SIZE = 32;

  private final NodeSource source;
  private final KeyOperations operations;

  /** For each operation, its node at level 1, and later its leaf. */
  private final long[] oids;

  private final byte[][] nodeData;
  private final int[][] nodeOffsets;

  /** A search's candidates are {@code candidateCounts} entries from {@code firstCandidates} on. */
  private final int[] firstCandidates;

  private final int[] candidateCounts;
  private final int[] probeOffsets;
  private final int[] probeLengths;

  private LeafRouter(NodeSource source, KeyOperations operations) {
    this.source = source;
    this.operations = operations;
    oids = new long[operations.getCount()];
    int batchSize = Math.min(BATCH_SIZE, oids.length);
    nodeData = new byte[batchSize][];
    nodeOffsets = new int[batchSize][];
    firstCandidates = new int[batchSize];
    candidateCounts = new int[batchSize];
    probeOffsets = new int[batchSize];
    probeLengths = new int[batchSize];
  }

  /** Returns the OID of each operation's leaf. {@code root} is an inner node. */
  static long[] findLeafOids(
      NodeSource source, long rootOid, TreeNode root, KeyOperations operations) {
    LeafRouter router = new LeafRouter(source, operations);
    int count = operations.getCount();
    router.findParents(rootOid, root.level(), 0, count);
    for (int start = 0; start < count; start += BATCH_SIZE) {
      router.searchParents(start, Math.min(BATCH_SIZE, count - start));
    }
    return router.oids;
  }

  private void findParents(long oid, int level, int start, int end) {
    if (level == 1) {
      Arrays.fill(oids, start, end, oid);
      return;
    }
    TreeNode node = source.getNode(oid);
    for (int next = start; next < end; ) {
      int index = TreeNode.toChildIndex(node.search(operations, next));
      int childStart = next;
      next = node.skipChildOperations(index, operations, childStart, end);
      findParents(node.getChildOid(index), level - 1, childStart, next);
    }
  }

  private void searchParents(int start, int count) {
    List<TreeNode> parents = source.getNodes(Arrays.copyOfRange(oids, start, start + count));
    for (int index = 0; index < count; index++) {
      nodeData[index] = parents.get(index).data();
      nodeOffsets[index] = parents.get(index).offsets();
    }
    int maxCandidateCount = 0;
    for (int index = 0; index < count; index++) {
      firstCandidates[index] = 0;
      candidateCounts[index] = nodeOffsets[index].length - 1;
      maxCandidateCount = Math.max(maxCandidateCount, candidateCounts[index]);
    }
    for (; maxCandidateCount > 1; maxCandidateCount -= maxCandidateCount / 2) {
      halveCandidates(start, count);
    }
    for (int index = 0; index < count; index++) {
      int offset = nodeOffsets[index][firstCandidates[index]];
      oids[start + index] = TreeEntry.getFirstReference(nodeData[index], offset);
    }
  }

  private void halveCandidates(int start, int count) {
    for (int index = 0; index < count; index++) {
      probeOffsets[index] = nodeOffsets[index][firstCandidates[index] + candidateCounts[index] / 2];
    }
    for (int index = 0; index < count; index++) {
      probeLengths[index] = TreeEntry.getKeyLength(nodeData[index], probeOffsets[index]);
    }
    for (int index = 0; index < count; index++) {
      int order =
          TreeEntry.compareBytes(
              nodeData[index],
              probeOffsets[index] + TreeEntry.HEADER_BYTES,
              probeLengths[index],
              operations.data(),
              operations.getKeyOffset(start + index),
              operations.getKeyLength(start + index));
      int half = candidateCounts[index] / 2;
      // The outcome is unpredictable, so a mask replaces the branch on order <= 0.
      firstCandidates[index] += half & ((order - 1) >> 31);
      candidateCounts[index] -= half;
    }
  }
}
