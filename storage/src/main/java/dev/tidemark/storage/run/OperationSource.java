package dev.tidemark.storage.run;

import dev.tidemark.tree.TreeEntry;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A position in operations on distinct keys, which moves in ascending or descending key order. Its
 * fields describe the current operation, and stay valid until it moves.
 *
 * <p>A <i>bound</i> is the inclusive low key of what remains in ascending order, and the exclusive
 * high key in descending order, where null is above all keys.
 */
abstract class OperationSource {
  static final int REMOVAL = -1;
  static final byte[] NO_BYTES = {};

  final boolean descending;

  /** Holds the key, directly followed by the value. */
  byte[] data = NO_BYTES;

  int keyOffset;
  int keyLength;

  /** Or {@link #REMOVAL}. */
  int valueLength;

  boolean exhausted;

  // A MergedSource orders its sources by the first 16 bytes of their keys, and by age.
  long firstKeyWord;
  long secondKeyWord;
  long sequence;

  OperationSource(boolean descending) {
    this.descending = descending;
  }

  /** Moves past the current operation. */
  abstract void advance();

  /**
   * Moves to the first operation within {@code bound}: at the start, or if it {@link #isBefore}.
   */
  abstract void seek(byte @Nullable [] bound);

  final boolean isRemoval() {
    return valueLength == REMOVAL;
  }

  final int compareKey(byte[] key) {
    return TreeEntry.compareBytes(data, keyOffset, keyLength, key, 0, key.length);
  }

  final boolean isBefore(byte @Nullable [] bound) {
    return bound != null && (descending ? compareKey(bound) >= 0 : compareKey(bound) < 0);
  }

  final byte[] copyKey() {
    return Arrays.copyOfRange(data, keyOffset, keyOffset + keyLength);
  }

  /** Returns the entry that the current operation puts, or null for a removal. */
  final @Nullable TreeEntry createEntry(byte[] key) {
    if (valueLength <= 0) {
      return isRemoval() ? null : TreeEntry.ofKey(key);
    }
    int valueOffset = keyOffset + keyLength;
    return new TreeEntry(
        key, Arrays.copyOfRange(data, valueOffset, valueOffset + valueLength), new long[0]);
  }
}
