package dev.tidemark.storage.run;

import dev.tidemark.tree.EntryField;
import dev.tidemark.tree.KeyInterval;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * Finds the <i>term</i> of a key: its first component, such as the word of a word index. Filters
 * and tables are searched by term, since nearly every query reads the keys of one.
 *
 * <p>The rule matches the typed layer's keys: a marker byte and the number of bytes that it states,
 * or else the bytes through the first zero. No term is a prefix of another, so for any other keys
 * it costs only speed.
 */
final class Terms {
  private static final int ZERO_MARKER = 0x20;

  private static final KeyInterval KEYS_WITH_MARKER =
      new KeyInterval(
          new byte[] {ZERO_MARKER - 1 - Long.BYTES}, new byte[] {ZERO_MARKER + Long.BYTES + 1});

  private Terms() {}

  /** Returns the length of the key's term, or 0 if the key ends before its term does. */
  static int findTermLength(byte[] data, int keyOffset, int keyLength) {
    if (keyLength == 0) {
      return 0;
    }
    int marker = data[keyOffset];
    int numberBytes = marker >= ZERO_MARKER ? marker - ZERO_MARKER : ZERO_MARKER - 1 - marker;
    if (numberBytes <= Long.BYTES) {
      return numberBytes < keyLength ? 1 + numberBytes : 0;
    }
    for (int index = 0; index < keyLength; index++) {
      if (data[keyOffset + index] == 0) {
        return index + 1;
      }
    }
    return 0;
  }

  /** Returns the length of the term that all keys of {@code interval} start with, or 0. */
  static int findCommonTermLength(KeyInterval interval) {
    byte[] lowKey = interval.lowKey();
    int length = findTermLength(lowKey, 0, lowKey.length);
    byte[] termEnd = KeyInterval.ofPrefix(Arrays.copyOf(lowKey, length)).highKey();
    byte[] highKey = interval.highKey();
    return termEnd != null && (highKey == null || KeyInterval.isBelow(termEnd, highKey))
        ? 0
        : length;
  }

  /** Returns whether the first elements, of {@code types}, are the term of each of {@code keys}. */
  static boolean isTerm(String types, KeyInterval keys) {
    return types.equals(EntryField.INTEGER)
        || (types.equals(EntryField.STRING) && !keys.overlaps(KEYS_WITH_MARKER));
  }

  static long computeHash(byte[] data, int offset, int length) {
    long hash = length;
    for (int index = offset; index < offset + length; index++) {
      hash = hash * 0x100000001b3L + data[index];
    }
    return HashCommon.murmurHash3(hash);
  }
}
