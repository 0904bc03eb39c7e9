package dev.tidemark.tree;

import dev.tidemark.base.Varints;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable node for the keys in {@code [lowKey, highKey)}. An inner node has one entry per
 * child, whose key is that child's {@code lowKey}. Nodes have no sibling links or entry counts.
 *
 * <p>The entries stay in their stored form, so decoding allocates no object per entry and a cached
 * node costs the garbage collector almost nothing (journal/sorted-map.md).
 *
 * @param level 0 for a leaf
 * @param highKey null if the range has no upper bound
 * @param data the concatenated {@link TreeEntry entries}, in key order
 * @param offsets where each entry starts in {@code data}, and then where the last ends
 * @param maxNodeBytes the map's limit in a root, and otherwise {@link #UNKNOWN_NODE_BYTES}, as in
 *     the root of a map that version 0.3 or older created. Derived nodes do not inherit it
 */
public record TreeNode(
    int level,
    byte[] lowKey,
    byte @Nullable [] highKey,
    byte[] data,
    int[] offsets,
    int maxNodeBytes) {
  public static final int UNKNOWN_NODE_BYTES = 0;

  /** The root of a tree without entries. */
  public static final TreeNode EMPTY = of(0, KeyInterval.ALL.lowKey(), null, new byte[0]);

  /** Creates a node that states no limit. */
  public TreeNode(int level, byte[] lowKey, byte @Nullable [] highKey, byte[] data, int[] offsets) {
    this(level, lowKey, highKey, data, offsets, UNKNOWN_NODE_BYTES);
  }

  public static TreeNode of(int level, byte[] lowKey, byte @Nullable [] highKey, byte[] data) {
    return new TreeNode(level, lowKey, highKey, data, TreeEntry.findOffsets(data, 0));
  }

  public TreeNode withMaxNodeBytes(int limitBytes) {
    return limitBytes == maxNodeBytes
        ? this
        : new TreeNode(level, lowKey, highKey, data, offsets, limitBytes);
  }

  /** Returns whether this root admits the writes of a handle with {@code handleNodeBytes}. */
  public boolean acceptsNodeBytes(int handleNodeBytes) {
    return maxNodeBytes == UNKNOWN_NODE_BYTES || maxNodeBytes == handleNodeBytes;
  }

  public boolean isLeaf() {
    return level == 0;
  }

  List<TreeEntry> listEntries() {
    List<TreeEntry> entries = new ArrayList<>(getEntryCount());
    for (int index = 0; index < getEntryCount(); index++) {
      entries.add(getEntry(index));
    }
    return entries;
  }

  public int getEntryCount() {
    return offsets.length - 1;
  }

  public int getSizeBytes() {
    return data.length;
  }

  public int computeMaxEntryBytes() {
    int maxBytes = 0;
    for (int index = 0; index < getEntryCount(); index++) {
      maxBytes = Math.max(maxBytes, offsets[index + 1] - offsets[index]);
    }
    return maxBytes;
  }

  public TreeEntry getEntry(int index) {
    return TreeEntry.read(data, offsets[index]);
  }

  public @Nullable TreeEntry findEntry(byte[] key) {
    int index = search(key);
    return index >= 0 ? getEntry(index) : null;
  }

  public byte[] getKey(int index) {
    return TreeEntry.readKey(data, offsets[index]);
  }

  public long getChildOid(int index) {
    return TreeEntry.getFirstReference(data, offsets[index]);
  }

  public long[] getChildOids(int start, int end) {
    return IntStream.range(start, end).mapToLong(this::getChildOid).toArray();
  }

  /** Returns the OIDs in all entries, in order and with repetitions. */
  public long[] collectReferencedOids() {
    LongArrayList oids = new LongArrayList(getEntryCount());
    ByteBuffer input = ByteBuffer.wrap(data);
    for (int index = 0; index < getEntryCount(); index++) {
      input.position(offsets[index + 1] - TreeEntry.getReferencesLength(data, offsets[index]));
      while (input.position() < offsets[index + 1]) {
        oids.add(Varints.get(input));
      }
    }
    return oids.toLongArray();
  }

  /** Returns the index of the child whose range contains {@code key}. */
  public int findChildIndex(byte[] key) {
    return toChildIndex(search(key));
  }

  /** Returns the number of entries below {@code key}; null is above all keys. */
  public int countBelow(byte @Nullable [] key) {
    int index = key == null ? getEntryCount() : search(key);
    return index >= 0 ? index : -index - 1;
  }

  /** Returns this node after the operations in {@code [start, end)}, whatever its size then is. */
  public TreeNode applyOperations(KeyOperations operations, int start, int end) {
    // The first pass finds the exact sizes, so that the second allocates and copies once.
    int[] searchResults = new int[end - start];
    int sizeBytes = data.length;
    int entryCount = getEntryCount();
    for (int operation = start, firstIndex = 0; operation < end; operation++) {
      int found = search(operations, operation, firstIndex);
      searchResults[operation - start] = found;
      firstIndex = Math.abs(found + 1);
      if (found >= 0) {
        sizeBytes -= offsets[found + 1] - offsets[found];
        entryCount--;
      }
      KeyOperations.Kind kind = operations.getKind(operation);
      if (kind != KeyOperations.Kind.REMOVE) {
        sizeBytes +=
            kind == KeyOperations.Kind.ADD
                ? applyAddition(operations, operation, found).getSizeBytes()
                : operations.getSizeBytes(operation, operation + 1) - 1;
        entryCount++;
      }
    }
    Builder builder = new Builder(sizeBytes, entryCount);
    int copiedCount = 0;
    for (int operation = start; operation < end; operation++) {
      int found = searchResults[operation - start];
      builder.copyEntries(this, copiedCount, found >= 0 ? found : -found - 1);
      copiedCount = Math.abs(found + 1);
      switch (operations.getKind(operation)) {
        case PUT -> operations.copyEntry(operation, builder.startEntry());
        case REMOVE -> {}
        case ADD, WRAPPING_ADD ->
            applyAddition(operations, operation, found).write(builder.startEntry());
      }
    }
    builder.copyEntries(this, copiedCount, getEntryCount());
    return builder.buildNode(level, lowKey, highKey);
  }

  /** Returns this node after encoded operations on any keys, in the order of {@code sequence}. */
  public TreeNode applySequence(byte[] sequence) {
    TreeNode node = this;
    for (KeyOperations step : KeyOperations.combineSequence(sequence)) {
      node = node.applyOperations(step, 0, step.getCount());
    }
    return node;
  }

  private TreeEntry applyAddition(KeyOperations operations, int operation, int searchResult) {
    TreeEntry stored = searchResult >= 0 ? getEntry(searchResult) : null;
    return Objects.requireNonNull(operations.getOperation(operation).applyTo(stored));
  }

  /**
   * Returns the operations that turn this node into {@code other}, or null if the ranges differ.
   */
  public @Nullable KeyOperations computeDifference(TreeNode other) {
    if (level != other.level
        || !Arrays.equals(lowKey, other.lowKey)
        || !Arrays.equals(highKey, other.highKey)) {
      return null;
    }
    int start = 0;
    int end = getEntryCount();
    int otherEnd = other.getEntryCount();
    while (start < Math.min(end, otherEnd) && hasEqualEntry(start, other, start)) {
      start++;
    }
    while (start < Math.min(end, otherEnd) && hasEqualEntry(end - 1, other, otherEnd - 1)) {
      end--;
      otherEnd--;
    }
    List<KeyOperations.Operation> operations = new ArrayList<>();
    for (int index = start, otherIndex = start; index < end || otherIndex < otherEnd; ) {
      int order =
          index == end
              ? 1
              : otherIndex == otherEnd
                  ? -1
                  : TreeEntry.compareKeys(
                      data, offsets[index], other.data, other.offsets[otherIndex]);
      if (order < 0) {
        operations.add(
            new KeyOperations.Operation(KeyOperations.Kind.REMOVE, TreeEntry.ofKey(getKey(index))));
      } else if (order > 0 || !hasEqualEntry(index, other, otherIndex)) {
        operations.add(
            new KeyOperations.Operation(KeyOperations.Kind.PUT, other.getEntry(otherIndex)));
      }
      index += order <= 0 ? 1 : 0;
      otherIndex += order >= 0 ? 1 : 0;
    }
    return KeyOperations.of(operations);
  }

  private boolean hasEqualEntry(int index, TreeNode other, int otherIndex) {
    return Arrays.equals(
        data,
        offsets[index],
        offsets[index + 1],
        other.data,
        other.offsets[otherIndex],
        other.offsets[otherIndex + 1]);
  }

  /** Returns the index of the key of an operation, or {@code -insertionIndex - 1}. */
  int search(KeyOperations operations, int operation) {
    return search(operations, operation, 0);
  }

  private int search(KeyOperations operations, int operation, int firstIndex) {
    int keyStart = operations.getKeyOffset(operation);
    int keyEnd = keyStart + operations.getKeyLength(operation);
    return search(operations.data(), keyStart, keyEnd, firstIndex);
  }

  /**
   * Returns the end of the operations in {@code [start, end)} that fall in a child, as the first
   * does.
   */
  int skipChildOperations(int index, KeyOperations operations, int start, int end) {
    if (index + 1 == getEntryCount()) {
      return end;
    }
    int next = start + 1;
    while (next < end
        && TreeEntry.compareKeys(
                operations.data(), operations.offsets()[next] + 1, data, offsets[index + 1])
            < 0) {
      next++;
    }
    return next;
  }

  /**
   * Returns 0 if the range contains the key of an operation, -1 if that is below it, and else 1.
   */
  public int locateKey(KeyOperations operations, int operation) {
    byte[] keys = operations.data();
    int offset = operations.offsets()[operation] + 1;
    if (TreeEntry.compareKey(keys, offset, lowKey, 0, lowKey.length) < 0) {
      return -1;
    }
    return highKey == null || TreeEntry.compareKey(keys, offset, highKey, 0, highKey.length) < 0
        ? 0
        : 1;
  }

  static int toChildIndex(int searchResult) {
    return searchResult >= 0 ? searchResult : -searchResult - 2;
  }

  /** Returns a copy with {@code replacements} instead of the entries in {@code [start, end)}. */
  TreeNode replaceEntries(int start, int end, List<TreeEntry> replacements) {
    int growthBytes = offsets[start] - offsets[end];
    for (TreeEntry entry : replacements) {
      growthBytes += entry.getSizeBytes();
    }
    Builder builder =
        new Builder(
            data.length + growthBytes, getEntryCount() - (end - start) + replacements.size());
    builder.copyEntries(this, 0, start);
    replacements.forEach(entry -> entry.write(builder.startEntry()));
    builder.copyEntries(this, end, getEntryCount());
    return builder.buildNode(level, lowKey, highKey);
  }

  TreeNode mergeWith(TreeNode right) {
    Builder builder =
        new Builder(data.length + right.data.length, getEntryCount() + right.getEntryCount());
    builder.copyEntries(this, 0, getEntryCount());
    builder.copyEntries(right, 0, right.getEntryCount());
    return builder.buildNode(level, lowKey, right.highKey);
  }

  /** Returns the node of the entries in {@code [start, end)}. Adjacent slices share a bound. */
  TreeNode slice(int start, int end) {
    Builder builder = new Builder(offsets[end] - offsets[start], end - start);
    builder.copyEntries(this, start, end);
    return builder.buildNode(
        level,
        start == 0 ? lowKey : createSeparator(start),
        end == getEntryCount() ? highKey : createSeparator(end));
  }

  /** In a leaf, that is the shortest key above the previous entry and at most this one. */
  private byte[] createSeparator(int index) {
    byte[] key = getKey(index);
    return isLeaf() ? Arrays.copyOf(key, Arrays.mismatch(getKey(index - 1), key) + 1) : key;
  }

  private int search(byte[] key) {
    return search(key, 0, key.length, 0);
  }

  private int search(byte[] key, int keyStart, int keyEnd, int firstIndex) {
    int low = firstIndex;
    int high = getEntryCount() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = TreeEntry.compareKey(data, offsets[middle], key, keyStart, keyEnd);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -low - 1;
  }

  /** Fills arrays of the exact size with entries, whose offsets it derives without parsing them. */
  private static final class Builder {
    private final ByteBuffer output;
    private final int[] offsets;
    private int entryCount;

    Builder(int sizeBytes, int entryCount) {
      output = ByteBuffer.allocate(sizeBytes);
      offsets = new int[entryCount + 1];
      offsets[entryCount] = sizeBytes;
    }

    void copyEntries(TreeNode source, int start, int end) {
      int shift = output.position() - source.offsets[start];
      for (int index = 0; index < end - start; index++) {
        offsets[entryCount + index] = source.offsets[start + index] + shift;
      }
      entryCount += end - start;
      output.put(source.data, source.offsets[start], source.offsets[end] - source.offsets[start]);
    }

    /** Returns the buffer to which the caller writes one entry. */
    ByteBuffer startEntry() {
      offsets[entryCount++] = output.position();
      return output;
    }

    TreeNode buildNode(int level, byte[] lowKey, byte @Nullable [] highKey) {
      return new TreeNode(level, lowKey, highKey, output.array(), offsets);
    }
  }
}
