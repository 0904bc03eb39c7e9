package dev.tidemark.tree;

import dev.tidemark.tree.MapWrite.KeyRead;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeMap;

/**
 * What one transaction's cursors have read of one map, so that its vote can name the checksum of
 * each such key that it writes (M2). It takes 12 bytes for each entry.
 */
final class ScannedEntries {
  /**
   * An intersection skips most entries of a leaf, so their checksums are computed only above this.
   */
  private static final int MAX_RETAINED_LEAF_BYTES = 4 << 20;

  private final LongArrayList keyIds = new LongArrayList();
  private final IntArrayList checksums = new IntArrayList();
  private final Queue<TreeNode> retainedLeaves = new ArrayDeque<>(0);
  private final List<KeyInterval> releasedLeafIntervals = new ArrayList<>();
  private long retainedLeafBytes;

  void addEntry(TreeEntry entry) {
    keyIds.add(computeKeyId(entry.key()));
    checksums.add(TreeEntry.computeChecksum(entry));
  }

  void addLeaf(TreeNode leaf) {
    retainedLeaves.add(leaf);
    retainedLeafBytes += leaf.getSizeBytes();
    while (retainedLeafBytes > MAX_RETAINED_LEAF_BYTES) {
      TreeNode oldest = retainedLeaves.remove();
      retainedLeafBytes -= oldest.getSizeBytes();
      releasedLeafIntervals.add(getInterval(oldest));
      for (int index = 0; index < oldest.getEntryCount(); index++) {
        addEntry(oldest.getEntry(index));
      }
    }
  }

  /**
   * Returns what was read at those of {@code writtenKeys} that a cursor has passed.
   *
   * @param scannedIntervals the intervals of which every stored entry was given to {@link
   *     #addEntry}, so that each other key in them was read as absent
   */
  Collection<KeyRead> listReads(
      NavigableSet<byte[]> writtenKeys, List<KeyInterval> scannedIntervals) {
    List<KeyInterval> intervals = new ArrayList<>(scannedIntervals);
    intervals.addAll(releasedLeafIntervals);
    List<byte[]> scannedKeys = new ArrayList<>();
    for (KeyInterval interval : MapChanges.mergeIntervals(intervals)) {
      scannedKeys.addAll(selectKeys(writtenKeys, interval));
    }
    Long2IntOpenHashMap checksumsByKeyId = new Long2IntOpenHashMap(scannedKeys.size());
    for (byte[] key : scannedKeys) {
      checksumsByKeyId.put(computeKeyId(key), TreeEntry.computeChecksum(null));
    }
    // In descending order, so that the first read of a key remains.
    for (int index = keyIds.size() - 1; index >= 0 && !scannedKeys.isEmpty(); index--) {
      checksumsByKeyId.replace(keyIds.getLong(index), checksums.getInt(index));
    }
    NavigableMap<byte[], KeyRead> reads = new TreeMap<>(Arrays::compareUnsigned);
    for (byte[] key : scannedKeys) {
      reads.put(key, new KeyRead(key, checksumsByKeyId.get(computeKeyId(key))));
    }
    for (TreeNode leaf : retainedLeaves) {
      for (byte[] key : selectKeys(writtenKeys, getInterval(leaf))) {
        reads.computeIfAbsent(
            key, _ -> new KeyRead(key, TreeEntry.computeChecksum(leaf.findEntry(key))));
      }
    }
    return reads.values();
  }

  private static NavigableSet<byte[]> selectKeys(NavigableSet<byte[]> keys, KeyInterval interval) {
    byte[] highKey = interval.highKey();
    return highKey == null
        ? keys.tailSet(interval.lowKey(), true)
        : keys.subSet(interval.lowKey(), true, highKey, false);
  }

  private static KeyInterval getInterval(TreeNode leaf) {
    return new KeyInterval(leaf.lowKey(), leaf.highKey());
  }

  private static long computeKeyId(byte[] key) {
    return KeyOperations.computeKeyId(0, key, 0, key.length);
  }
}
