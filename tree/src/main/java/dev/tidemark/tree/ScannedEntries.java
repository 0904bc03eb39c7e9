package dev.tidemark.tree;

import dev.tidemark.tree.MapWrite.KeyRead;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;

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
    releaseLeaves(MAX_RETAINED_LEAF_BYTES);
  }

  private void releaseLeaves(int maxRetainedBytes) {
    while (retainedLeafBytes >= maxRetainedBytes && !retainedLeaves.isEmpty()) {
      TreeNode oldest = retainedLeaves.remove();
      retainedLeafBytes -= oldest.getSizeBytes();
      releasedLeafIntervals.add(getInterval(oldest));
      for (int index = 0; index < oldest.getEntryCount(); index++) {
        addEntry(oldest.getEntry(index));
      }
    }
  }

  /**
   * Passes every result that a cursor had at one of {@code writtenKeys} to {@code reads}. Only a
   * faulty cache makes two results at one key differ.
   *
   * @param scannedIntervals one for each cursor, which gave each stored entry in it to {@link
   *     #addEntry} once, so that it read each other key in it as absent
   */
  void collectReads(
      NavigableSet<byte[]> writtenKeys,
      List<KeyInterval> scannedIntervals,
      Consumer<KeyRead> reads) {
    IntervalCoverage coverage = createCoverage(scannedIntervals);
    Long2ObjectOpenHashMap<byte[]> keysById = new Long2ObjectOpenHashMap<>();
    for (KeyInterval interval : coverage.getUnion()) {
      selectKeys(writtenKeys, interval).forEach(key -> keysById.put(computeKeyId(key), key));
    }
    Long2IntOpenHashMap entryCountsByKeyId = new Long2IntOpenHashMap();
    for (int index = 0; index < keyIds.size() && !keysById.isEmpty(); index++) {
      byte[] key = keysById.get(keyIds.getLong(index));
      if (key != null) {
        entryCountsByKeyId.addTo(keyIds.getLong(index), 1);
        reads.accept(new KeyRead(key, checksums.getInt(index)));
      }
    }
    for (byte[] key : keysById.values()) {
      if (entryCountsByKeyId.get(computeKeyId(key)) < coverage.countIntervals(key)) {
        reads.accept(new KeyRead(key, TreeEntry.computeChecksum(null)));
      }
    }
    for (TreeNode leaf : retainedLeaves) {
      for (byte[] key : selectKeys(writtenKeys, getInterval(leaf))) {
        reads.accept(new KeyRead(key, TreeEntry.computeChecksum(leaf.findEntry(key))));
      }
    }
  }

  /**
   * Returns whether every cursor has read what {@code serverEntries} has in its interval.
   *
   * @param scannedIntervals as for {@link #collectReads}
   */
  boolean matchesEntries(
      List<KeyInterval> scannedIntervals, Function<KeyInterval, EntryCursor> serverEntries) {
    releaseLeaves(0);
    long hashSum = 0;
    for (int index = 0; index < keyIds.size(); index++) {
      hashSum += hashEntry(keyIds.getLong(index), checksums.getInt(index));
    }
    IntervalCoverage coverage = createCoverage(scannedIntervals);
    for (KeyInterval interval : coverage.getUnion()) {
      EntryCursor cursor = serverEntries.apply(interval);
      for (TreeEntry entry = cursor.readNext(); entry != null; entry = cursor.readNext()) {
        hashSum -=
            coverage.countIntervals(entry.key())
                * hashEntry(computeKeyId(entry.key()), TreeEntry.computeChecksum(entry));
      }
    }
    return hashSum == 0;
  }

  private IntervalCoverage createCoverage(List<KeyInterval> scannedIntervals) {
    List<KeyInterval> intervals = new ArrayList<>(scannedIntervals);
    intervals.addAll(releasedLeafIntervals);
    return new IntervalCoverage(intervals);
  }

  private static long hashEntry(long keyId, int checksum) {
    return HashCommon.murmurHash3(keyId + checksum);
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
