package dev.tidemark.storage.run;

import java.nio.ByteBuffer;

/**
 * Consecutive operations of a run, in groups. A key is stored as its difference from the previous
 * key of its group, so a search decodes one group. The block stays in its envelope.
 *
 * <pre>
 * block:      group ...  groupOffset:2 ...  groupCount:2
 * operation:  sharedLength:varint  (suffixLength &lt;&lt; 2 | hasValue &lt;&lt; 1 | isRemoval):varint
 *             [valueLength:varint]  suffix  value
 * </pre>
 *
 * @param payloadOffset the index in {@code data} to which the groups' offsets are relative
 * @param directoryOffset the index in {@code data} of the first group's offset
 */
record RunBlock(byte[] data, int payloadOffset, int directoryOffset, int groupCount) {
  static final int GROUP_SIZE = 16;
  static final int REMOVAL_FLAG = 1;
  static final int VALUE_FLAG = 2;
  static final int FLAG_BITS = 2;

  static RunBlock decode(PayloadReader payload) {
    ByteBuffer input = payload.input();
    int groupCount = input.getChar(input.limit() - Short.BYTES);
    int directoryOffset = input.limit() - Short.BYTES * (groupCount + 1);
    PayloadReader.checkCondition(
        groupCount > 0 && directoryOffset > input.position(), "it has no operation");
    return new RunBlock(
        input.array(),
        input.arrayOffset() + input.position() - 1,
        input.arrayOffset() + directoryOffset,
        groupCount);
  }

  /**
   * Returns where a group starts in {@link #data}, or with {@link #groupCount} where the last ends.
   */
  int getGroupOffset(int groupIndex) {
    int offset = directoryOffset + Short.BYTES * groupIndex;
    return groupIndex == groupCount
        ? directoryOffset
        : payloadOffset
            + (Byte.toUnsignedInt(data[offset]) << Byte.SIZE
                | Byte.toUnsignedInt(data[offset + 1]));
  }
}
