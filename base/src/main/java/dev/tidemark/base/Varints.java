package dev.tidemark.base;

import java.nio.ByteBuffer;

/** Unsigned LEB128 integers. */
public final class Varints {
  public static final int MAX_BYTES = 10;

  private static final long CONTINUATION_BITS = 0x8080808080808080L;

  private Varints() {}

  public static void put(ByteBuffer buffer, long value) {
    while ((value & ~0x7fL) != 0) {
      buffer.put((byte) (value | 0x80));
      value >>>= 7;
    }
    buffer.put((byte) value);
  }

  /**
   * Returns the length of the varint that starts the little-endian {@code word}, or 9 if longer.
   */
  public static int getEncodedLength(long word) {
    return 1 + (Long.numberOfTrailingZeros(~word & CONTINUATION_BITS) >>> 3);
  }

  /** Returns the varint of at most 8 bytes that starts the little-endian {@code word}. */
  public static long decodeWord(long word) {
    long stopBits = ~word & CONTINUATION_BITS;
    return Long.compress(word & (stopBits ^ (stopBits - 1)), ~CONTINUATION_BITS);
  }

  /** Reads a varint from a big-endian buffer. */
  public static long get(ByteBuffer buffer) {
    // The lengths of OID deltas are unpredictable, so up to 8 bytes are decoded without a branch.
    int position = buffer.position();
    if (buffer.limit() - position >= Long.BYTES) {
      long bytes = Long.reverseBytes(buffer.getLong(position));
      int length = getEncodedLength(bytes);
      if (length <= Long.BYTES) {
        buffer.position(position + length);
        return decodeWord(bytes);
      }
    }
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = buffer.get();
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new IllegalArgumentException("Varint is longer than " + MAX_BYTES + " bytes");
  }
}
