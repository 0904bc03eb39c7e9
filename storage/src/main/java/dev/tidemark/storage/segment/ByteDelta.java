package dev.tidemark.storage.segment;

import dev.tidemark.base.Varints;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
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

  /** Applies the remaining bytes of {@code delta} to the array that they were encoded against. */
  static byte[] applyDelta(byte[] base, ByteBuffer delta) {
    byte[] target = new byte[(int) Varints.get(delta)];
    for (int offset = 0; delta.hasRemaining(); ) {
      int literalLength = (int) Varints.get(delta);
      delta.get(target, offset, literalLength);
      int copyLength = (int) Varints.get(delta);
      System.arraycopy(base, (int) Varints.get(delta), target, offset + literalLength, copyLength);
      offset += literalLength + copyLength;
    }
    return target;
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
