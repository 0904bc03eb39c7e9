package dev.tidemark.storage.run;

import dev.tidemark.tree.TreeEntry;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The operations of one run. It reads a block when it reaches it, and decodes a group at a time.
 */
final class RunSource extends OperationSource {
  private static final RunBlock NO_BLOCK = new RunBlock(NO_BYTES, 0, 0, 0);

  /** The numbers that {@link #fields} has for each operation. */
  private static final int FIELD_COUNT = 3;

  /** Contains those of all its keys. */
  SuffixRange suffixes = SuffixRange.ALL;

  /** Whether the query counts the index once for all its cursors. */
  boolean sharesIndex;

  private final RunReader reader;
  private final RunIndex index;

  /** The key's offset and length and the value's length of each operation of the decoded group. */
  private final int[] fields = new int[FIELD_COUNT * RunBlock.GROUP_SIZE];

  private RunBlock block = NO_BLOCK;
  private int blockIndex = -1;
  private int groupIndex = -1;
  private int groupSize;
  private int position;

  /** The next byte to decode in the block. */
  private int inputOffset;

  RunSource(RunReader reader, RunIndex index, boolean descending) {
    super(descending);
    this.reader = reader;
    this.index = index;
  }

  long computeHeldBytes() {
    return (long) Integer.BYTES * fields.length
        + block.data().length
        + data.length
        + (sharesIndex ? 0 : index.computeSizeBytes());
  }

  /** Adds the block that {@link #seek} would read for {@code bound}, if any. */
  void collectBlockOid(byte @Nullable [] bound, LongList oids) {
    int foundIndex = index.findBlockIndex(bound, descending);
    if (foundIndex >= 0 && foundIndex != blockIndex) {
      oids.add(index.blockOids()[foundIndex]);
    }
  }

  @Override
  void advance() {
    moveTo(descending ? position - 1 : position + 1);
  }

  @Override
  void seek(byte @Nullable [] bound) {
    if (bound == null || groupSize == 0 || !endsWithin(bound)) {
      int foundIndex = index.findBlockIndex(bound, descending);
      if (foundIndex < 0) {
        exhausted = true;
        return;
      }
      enterBlock(foundIndex);
      enterGroup(bound == null ? block.groupCount() - 1 : findGroupIndex(bound));
    }
    int low = bound == null ? groupSize : 0;
    int high = groupSize;
    while (bound != null && low < high) {
      int middle = (low + high) >>> 1;
      if (compareKeyAt(middle, bound) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    moveTo(descending ? low - 1 : low);
  }

  /** Returns whether the last operation of the group, in this order, is within {@code bound}. */
  private boolean endsWithin(byte[] bound) {
    return descending ? compareKeyAt(0, bound) < 0 : compareKeyAt(groupSize - 1, bound) >= 0;
  }

  private int compareKeyAt(int operationIndex, byte[] key) {
    int field = FIELD_COUNT * operationIndex;
    return TreeEntry.compareBytes(data, fields[field], fields[field + 1], key, 0, key.length);
  }

  /** Returns the last group whose first key is below {@code bound}, or else the first group. */
  private int findGroupIndex(byte[] bound) {
    int low = 1;
    int high = block.groupCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      inputOffset = block.getGroupOffset(middle) + 1;
      int header = readVarint();
      if ((header & RunBlock.VALUE_FLAG) != 0) {
        var _ = readVarint();
      }
      int length = header >>> RunBlock.FLAG_BITS;
      if (TreeEntry.compareBytes(block.data(), inputOffset, length, bound, 0, bound.length) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }

  /** {@code newPosition} may lie one outside the group. */
  private void moveTo(int newPosition) {
    if (newPosition < 0 || newPosition == groupSize) {
      if (!enterNextGroup()) {
        exhausted = true;
        return;
      }
      newPosition = descending ? groupSize - 1 : 0;
    }
    position = newPosition;
    keyOffset = fields[FIELD_COUNT * position];
    keyLength = fields[FIELD_COUNT * position + 1];
    valueLength = fields[FIELD_COUNT * position + 2];
  }

  private boolean enterNextGroup() {
    int step = descending ? -1 : 1;
    int nextGroupIndex = groupIndex + step;
    if (nextGroupIndex < 0 || nextGroupIndex == block.groupCount()) {
      if (blockIndex + step < 0 || blockIndex + step == index.blockOids().length) {
        return false;
      }
      enterBlock(blockIndex + step);
      nextGroupIndex = descending ? block.groupCount() - 1 : 0;
    }
    enterGroup(nextGroupIndex);
    return true;
  }

  private void enterBlock(int newBlockIndex) {
    if (newBlockIndex != blockIndex) {
      block = reader.readBlock(index.blockOids()[newBlockIndex]);
      blockIndex = newBlockIndex;
    }
  }

  private void enterGroup(int newGroupIndex) {
    groupIndex = newGroupIndex;
    inputOffset = block.getGroupOffset(groupIndex);
    int endOffset = block.getGroupOffset(groupIndex + 1);
    int previousOffset = 0;
    int previousLength = 0;
    int outputOffset = 0;
    groupSize = 0;
    do {
      int sharedLength = readVarint();
      int header = readVarint();
      int storedValueLength = (header & RunBlock.VALUE_FLAG) == 0 ? 0 : readVarint();
      int suffixLength = header >>> RunBlock.FLAG_BITS;
      int copiedLength = suffixLength + storedValueLength;
      PayloadReader.checkCondition(
          sharedLength <= previousLength && copiedLength <= endOffset - inputOffset,
          "an operation exceeds its group");
      if (outputOffset + sharedLength + copiedLength > data.length) {
        data = Arrays.copyOf(data, 2 * (outputOffset + sharedLength + copiedLength) + 512);
      }
      System.arraycopy(data, previousOffset, data, outputOffset, sharedLength);
      System.arraycopy(block.data(), inputOffset, data, outputOffset + sharedLength, copiedLength);
      previousOffset = outputOffset;
      previousLength = sharedLength + suffixLength;
      int field = FIELD_COUNT * groupSize++;
      fields[field] = outputOffset;
      fields[field + 1] = previousLength;
      fields[field + 2] = (header & RunBlock.REMOVAL_FLAG) == 0 ? storedValueLength : REMOVAL;
      inputOffset += copiedLength;
      outputOffset += sharedLength + copiedLength;
    } while (inputOffset < endOffset);
  }

  /** Reads a varint of at most three bytes. */
  private int readVarint() {
    byte[] input = block.data();
    int value = input[inputOffset++];
    if (value >= 0) {
      return value;
    }
    int second = input[inputOffset++];
    value = (value & 0x7f) | (second & 0x7f) << 7;
    return second >= 0 ? value : value | (input[inputOffset++] & 0x7f) << 14;
  }
}
