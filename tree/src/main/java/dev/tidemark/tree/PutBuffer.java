package dev.tidemark.tree;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Puts in the order of their calls, already encoded. A transaction that does not read what it
 * writes sorts them once, which is far cheaper than a sorted map of objects.
 */
final class PutBuffer {
  /** A sort word holds this many bytes of a key, and then how many of them the key has. */
  private static final int WORD_KEY_BYTES = Long.BYTES - 1;

  private final IntArrayList offsets = IntArrayList.of(0);
  private ByteBuffer data = ByteBuffer.allocate(256);
  private @Nullable KeyOperations sortedOperations;
  private int sortedBytes;

  int getSizeBytes() {
    return data.position();
  }

  void addEntry(TreeEntry entry) {
    int sizeBytes = 1 + entry.getSizeBytes();
    if (data.remaining() < sizeBytes) {
      data = ByteBuffer.allocate(2 * data.capacity() + sizeBytes).put(data.flip());
    }
    entry.write(data.put(KeyOperations.encodeKind(KeyOperations.Kind.PUT)));
    offsets.add(data.position());
  }

  /** Returns whether entries were added after {@link #sortOperations}. */
  boolean needsSecondSort() {
    return sortedOperations != null && sortedBytes < getSizeBytes();
  }

  /** Returns the last put of each key. */
  KeyOperations sortOperations() {
    if (sortedOperations == null || needsSecondSort()) {
      sortedBytes = getSizeBytes();
      sortedOperations = computeSortedOperations();
    }
    return sortedOperations;
  }

  private KeyOperations computeSortedOperations() {
    int count = offsets.size() - 1;
    long[] indexes = new long[count];
    Arrays.setAll(indexes, index -> index);
    sortRange(indexes, new long[count], 0, count, 0);
    ByteBuffer sorted = ByteBuffer.allocate(data.position());
    IntArrayList sortedOffsets = new IntArrayList(count + 1);
    sortedOffsets.add(0);
    for (long index : indexes) {
      if (index >= 0) {
        int start = offsets.getInt((int) index);
        sorted.put(data.array(), start, offsets.getInt((int) index + 1) - start);
        sortedOffsets.add(sorted.position());
      }
    }
    return new KeyOperations(
        sorted.hasRemaining() ? Arrays.copyOf(sorted.array(), sorted.position()) : sorted.array(),
        sortedOffsets.toIntArray());
  }

  /**
   * Sorts the puts {@code indexes[start, end)}, whose keys share their first {@code depth} bytes. A
   * put that a later one replaces gets the index -1.
   */
  private void sortRange(long[] indexes, long[] words, int start, int end, int depth) {
    // A loop takes the place of the recursion while all keys agree, which bounds the stack.
    boolean areEqual;
    do {
      areEqual = true;
      for (int position = start; position < end; position++) {
        words[position] = readWord((int) indexes[position], depth);
        areEqual &= words[position] == words[start];
      }
      depth += WORD_KEY_BYTES;
    } while (areEqual && start < end && hasMoreBytes(words[start]));
    LongArrays.radixSort(words, indexes, start, end);
    for (int first = start, next; first < end; first = next) {
      long word = words[first];
      next = first + 1;
      while (next < end && words[next] == word) {
        next++;
      }
      if (next - first > 1 && hasMoreBytes(word)) {
        sortRange(indexes, words, first, next, depth);
      } else {
        Arrays.fill(indexes, first, next - 1, -1);
      }
    }
  }

  private static boolean hasMoreBytes(long word) {
    return (byte) word == WORD_KEY_BYTES;
  }

  /** Signed words have the order of their keys. */
  private long readWord(int index, int depth) {
    int entryOffset = offsets.getInt(index) + 1;
    int length =
        Math.min(WORD_KEY_BYTES, TreeEntry.getKeyLength(data.array(), entryOffset) - depth);
    int start = entryOffset + TreeEntry.HEADER_BYTES + depth;
    long word = length;
    for (int position = 0; position < length; position++) {
      word |=
          Byte.toUnsignedLong(data.array()[start + position])
              << (Long.SIZE - Byte.SIZE * (position + 1));
    }
    return word ^ Long.MIN_VALUE;
  }
}
