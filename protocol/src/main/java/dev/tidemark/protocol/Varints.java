package dev.tidemark.protocol;

import java.nio.ByteBuffer;

/** Unsigned LEB128 integers. */
public final class Varints {
  public static final int MAX_BYTES = 10;

  private Varints() {}

  public static void put(ByteBuffer buffer, long value) {
    while ((value & ~0x7fL) != 0) {
      buffer.put((byte) (value | 0x80));
      value >>>= 7;
    }
    buffer.put((byte) value);
  }

  public static long get(ByteBuffer buffer) {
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
