package dev.tidemark.objects.codec;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Writes the two order-preserving primitives of keys. It belongs to the calling thread.
 *
 * <pre>
 * long    0x20 + n, or 0x1f - n if negative; then the n significant bytes, big-endian
 * string  each UTF-16 unit in UTF-8's bit layout, with 0 and 1 as 01 01 and 01 02; then 00
 * </pre>
 */
public final class KeyWriter {
  static final int ZERO_MARKER = 0x20;
  static final int ESCAPE = 1;

  private byte[] bytes;
  private int size;
  private long[] referencedOids = Encoded.NO_OIDS;
  private int referenceCount;

  public KeyWriter() {
    this(32);
  }

  public KeyWriter(int expectedBytes) {
    bytes = new byte[Math.max(expectedBytes, 1)];
  }

  /** Returns the buffer, which a later write may replace. */
  public byte[] getArray() {
    return bytes;
  }

  public int getSize() {
    return size;
  }

  /** Discards bytes but not their references, or keeps bytes that were written into the buffer. */
  public void setSize(int newSize) {
    size = newSize;
  }

  /** Returns the buffer, with room for {@code count} more bytes. */
  public byte[] reserveBytes(int count) {
    if (bytes.length - size < count) {
      bytes = ByteArrays.grow(bytes, size + count);
    }
    return bytes;
  }

  public void writeLong(long value) {
    int length =
        Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value < 0 ? ~value : value), Byte.SIZE);
    writeByte(value < 0 ? ZERO_MARKER - 1 - length : ZERO_MARKER + length);
    for (int index = length - 1; index >= 0; index--) {
      writeByte((int) (value >> (Byte.SIZE * index)));
    }
  }

  /** Encodes UTF-16 units instead of code points, for the order of {@link String#compareTo}. */
  public void writeString(String value) {
    for (int index = 0; index < value.length(); index++) {
      char unit = value.charAt(index);
      if (unit <= ESCAPE) {
        writeByte(ESCAPE);
        writeByte(unit + 1);
      } else if (unit < 0x80) {
        writeByte(unit);
      } else {
        if (unit < 0x800) {
          writeByte(0xc0 | (unit >> 6));
        } else {
          writeByte(0xe0 | (unit >> 12));
          writeByte(0x80 | ((unit >> 6) & 0x3f));
        }
        writeByte(0x80 | (unit & 0x3f));
      }
    }
    writeByte(0);
  }

  public void writeReference(long oid) {
    writeLong(oid);
    referencedOids = LongArrays.grow(referencedOids, referenceCount + 1);
    referencedOids[referenceCount++] = oid;
  }

  public Encoded toEncoded() {
    return new Encoded(Arrays.copyOf(bytes, size), LongArrays.trim(referencedOids, referenceCount));
  }

  private void writeByte(int value) {
    if (size == bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * size);
    }
    bytes[size++] = (byte) value;
  }
}
