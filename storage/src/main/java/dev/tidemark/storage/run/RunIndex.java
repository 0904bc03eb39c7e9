package dev.tidemark.storage.run;

import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of one run, and the filter of its terms.
 *
 * <pre>
 * blockCount:varint  oid:varint ...  (length:varint  firstKey) ...  length:varint  lastKey
 * wordCount:varint  word:8 ...
 * </pre>
 *
 * @param keys holds the first key of each block, and then the run's last key
 * @param keyBounds the start and the end of each of those in {@code keys}
 */
record RunIndex(long[] blockOids, byte[] keys, int[] keyBounds, TermFilter filter) {
  static RunIndex decode(PayloadReader payload) {
    ByteBuffer input = payload.input();
    long[] blockOids = new long[payload.getCount()];
    Arrays.setAll(blockOids, _ -> payload.getOid());
    int keysOffset = input.position();
    int[] keyBounds = new int[2 * blockOids.length + 2];
    for (int index = 0; index < keyBounds.length; index += 2) {
      int length = payload.getCount();
      keyBounds[index] = input.position() - keysOffset;
      keyBounds[index + 1] = keyBounds[index] + length;
      input.position(input.position() + length);
    }
    byte[] keys = new byte[input.position() - keysOffset];
    input.get(keysOffset, keys);
    long[] words = new long[payload.getCount()];
    input.asLongBuffer().get(words);
    PayloadReader.checkCondition(
        blockOids.length > 0 && words.length > 0, "it has no block or no filter");
    return new RunIndex(blockOids, keys, keyBounds, new TermFilter(words));
  }

  static byte[] encodeEnvelope(BuiltRun run, long[] blockOids, long rootOid) {
    long[] words = run.filter().words();
    PayloadWriter payload =
        new PayloadWriter(
            PayloadType.INDEX, 40 * blockOids.length + Long.BYTES * words.length + 64);
    payload.putVarint(blockOids.length);
    Arrays.stream(blockOids).forEach(payload::putVarint);
    run.boundaryKeys().forEach(payload::putKey);
    payload.putVarint(words.length);
    Arrays.stream(words).forEach(word -> payload.putFixed(word, Long.BYTES));
    return payload.encodeEnvelope(blockOids, rootOid);
  }

  long computeSizeBytes() {
    return keys.length
        + (long) Integer.BYTES * keyBounds.length
        + (long) Long.BYTES * (blockOids.length + filter.words().length);
  }

  boolean hasKeys(List<byte[]> boundaryKeys) {
    return boundaryKeys.size() == blockOids.length + 1
        && IntStream.range(0, boundaryKeys.size())
            .allMatch(index -> compareKey(index, boundaryKeys.get(index)) == 0);
  }

  /** Returns whether the run's first and last key leave room for a key of {@code interval}. */
  boolean overlaps(KeyInterval interval) {
    byte[] highKey = interval.highKey();
    return compareKey(blockOids.length, interval.lowKey()) >= 0
        && (highKey == null || compareKey(0, highKey) < 0);
  }

  /** Returns the block in which a search for {@code bound} starts, or -1 if no key follows it. */
  int findBlockIndex(byte @Nullable [] bound, boolean descending) {
    if (bound == null) {
      return blockOids.length - 1;
    }
    if (!descending && compareKey(blockOids.length, bound) < 0) {
      return -1;
    }
    int low = descending ? 0 : 1;
    int high = blockOids.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compareKey(middle, bound) < (descending ? 0 : 1)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }

  /**
   * Compares the first key of a block, or with the number of blocks the last key, to {@code key}.
   */
  int compareKey(int blockIndex, byte[] key) {
    int start = keyBounds[2 * blockIndex];
    return TreeEntry.compareBytes(
        keys, start, keyBounds[2 * blockIndex + 1] - start, key, 0, key.length);
  }
}
