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

  /** Reads a varint from a big-endian buffer. */
  public static long get(ByteBuffer buffer) {
    // The lengths of OID deltas are unpredictable, so up to 8 bytes are decoded without a branch.
    int position = buffer.position();
    if (buffer.limit() - position >= Long.BYTES) {
      long bytes = Long.reverseBytes(buffer.getLong(position));
      long stopBits = ~bytes & CONTINUATION_BITS;
      if (stopBits != 0) {
        buffer.position(position + 1 + (Long.numberOfTrailingZeros(stopBits) >>> 3));
        return Long.compress(bytes & (stopBits ^ (stopBits - 1)), ~CONTINUATION_BITS);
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
