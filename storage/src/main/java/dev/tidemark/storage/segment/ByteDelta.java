package dev.tidemark.storage.segment;

import dev.tidemark.base.Varints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The difference between two arrays, as literal bytes and copies from the first. Copies are found
 * by a hash of its blocks, so insertions and moves cost as little as overwrites.
 *
 * <pre>
 * targetLength:varint  (literalLength:varint  literal  copyLength:varint  baseOffset:varint) ...
 * </pre>
 */
final class ByteDelta {
  private static final int BLOCK_BYTES = 32;
  private static final int MIN_COPY_BYTES = 16;
  private static final int MAX_INSTRUCTION_BYTES = 15;
  private static final int MAX_PROBE_STRIDE = 7;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private ByteDelta() {}

  /** Returns null if the delta would exceed about {@code maxBytes}. */
  static byte @Nullable [] encodeDelta(byte[] base, byte[] target, int maxBytes) {
    int[] blockOffsets = hashBlocks(base);
    ByteBuffer output = ByteBuffer.allocate(maxBytes + 2 * MAX_INSTRUCTION_BYTES);
    Varints.put(output, target.length);
    int literalStart = 0;
    int shift = 0;
    for (int offset = 0; offset + MIN_COPY_BYTES <= target.length; ) {
      if (output.position() + offset - literalStart > maxBytes) {
        return null;
      }
      // After an overwrite, the previous copy continues.
      int baseOffset = offset + shift;
      if (!matchesAt(base, baseOffset, target, offset)) {
        baseOffset = blockOffsets[getSlot(target, offset, blockOffsets.length)];
        if (!matchesAt(base, baseOffset, target, offset)) {
          offset += getProbeStride(offset - literalStart);
          continue;
        }
      }
      shift = baseOffset - offset;
      while (offset > literalStart
          && offset + shift > 0
          && target[offset - 1] == base[offset + shift - 1]) {
        offset--;
      }
      int mismatch =
          Arrays.mismatch(base, offset + shift, base.length, target, offset, target.length);
      int copyLength = mismatch < 0 ? target.length - offset : mismatch;
      putInstruction(output, target, literalStart, offset, copyLength, offset + shift);
      offset += copyLength;
      literalStart = offset;
    }
    if (output.position() + target.length - literalStart > maxBytes) {
      return null;
    }
    putInstruction(output, target, literalStart, target.length, 0, 0);
    return Arrays.copyOf(output.array(), output.position());
  }

  /**
   * Probes less often in a long literal, as LZ4 does. A copy is extended backward to its start, so
   * only short ones are missed. The stride is odd, so that it reaches the start of a hashed block.
   */
  private static int getProbeStride(int literalLength) {
    return Math.min(MAX_PROBE_STRIDE, literalLength / Long.BYTES | 1);
  }

  /**
   * Applies a chain of deltas, oldest first, without building the versions in between: each byte of
   * the result is copied once, from the base or from a literal.
   *
   * @throws IndexOutOfBoundsException if a delta copies from beyond the end of its predecessor
   */
  static byte[] applyDeltas(byte[] base, List<ByteBuffer> deltas) {
    RangeSource source =
        (offset, target, targetOffset, length) ->
            System.arraycopy(base, offset, target, targetOffset, length);
    int targetLength = 0;
    for (ByteBuffer delta : deltas) {
      targetLength = (int) Varints.get(delta);
      source = new DecodedDelta(source, delta, targetLength);
    }
    byte[] target = new byte[targetLength];
    source.copyRange(0, target, 0, targetLength);
    return target;
  }

  /** The bytes of one version. */
  private interface RangeSource {
    void copyRange(int offset, byte[] target, int targetOffset, int length);
  }

  /** A version as consecutive ranges, each a literal or a copy from the previous version. */
  private static final class DecodedDelta implements RangeSource {
    private final RangeSource previous;
    private final ByteBuffer delta;
    private final int versionLength;
    private final IntArrayList endOffsets = new IntArrayList();

    /**
     * An offset in the previous version, or the complement of a literal's position in the delta.
     */
    private final IntArrayList sourceOffsets = new IntArrayList();

    DecodedDelta(RangeSource previous, ByteBuffer delta, int versionLength) {
      this.previous = previous;
      this.delta = delta;
      this.versionLength = versionLength;
      while (delta.hasRemaining()) {
        int literalLength = (int) Varints.get(delta);
        addRange(literalLength, ~delta.position());
        delta.position(delta.position() + literalLength);
        addRange((int) Varints.get(delta), (int) Varints.get(delta));
      }
    }

    private void addRange(int length, int sourceOffset) {
      if (length > 0) {
        endOffsets.add(getStartOffset(endOffsets.size()) + length);
        sourceOffsets.add(sourceOffset);
      }
    }

    private int getStartOffset(int index) {
      return index == 0 ? 0 : endOffsets.getInt(index - 1);
    }

    @Override
    public void copyRange(int offset, byte[] target, int targetOffset, int length) {
      Objects.checkFromIndexSize(offset, length, versionLength);
      int found = Arrays.binarySearch(endOffsets.elements(), 0, endOffsets.size(), offset);
      for (int index = found >= 0 ? found + 1 : ~found, copiedLength = 0;
          copiedLength < length;
          index++) {
        int skippedLength = offset + copiedLength - getStartOffset(index);
        int partLength = Math.min(length, endOffsets.getInt(index) - offset) - copiedLength;
        int sourceOffset = sourceOffsets.getInt(index);
        if (sourceOffset < 0) {
          delta.get(~sourceOffset + skippedLength, target, targetOffset + copiedLength, partLength);
        } else {
          previous.copyRange(
              sourceOffset + skippedLength, target, targetOffset + copiedLength, partLength);
        }
        copiedLength += partLength;
      }
    }
  }

  private static void putInstruction(
      ByteBuffer output, byte[] target, int start, int end, int copyLength, int baseOffset) {
    Varints.put(output, end - start);
    output.put(target, start, end - start);
    Varints.put(output, copyLength);
    Varints.put(output, baseOffset);
  }

  private static int[] hashBlocks(byte[] base) {
    int[] offsets = new int[4 * Integer.highestOneBit(base.length / BLOCK_BYTES + 1)];
    for (int offset = 0; offset + MIN_COPY_BYTES <= base.length; offset += BLOCK_BYTES) {
      offsets[getSlot(base, offset, offsets.length)] = offset;
    }
    return offsets;
  }

  private static int getSlot(byte[] bytes, int offset, int slotCount) {
    long words = getWord(bytes, offset) * 31 + getWord(bytes, offset + Long.BYTES);
    return (int) ((words * 0x9e3779b97f4a7c15L) >>> (Long.numberOfLeadingZeros(slotCount) + 1));
  }

  private static boolean matchesAt(byte[] base, int baseOffset, byte[] target, int offset) {
    return baseOffset + MIN_COPY_BYTES <= base.length
        && getWord(base, baseOffset) == getWord(target, offset)
        && getWord(base, baseOffset + Long.BYTES) == getWord(target, offset + Long.BYTES);
  }

  private static long getWord(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset);
  }
}
