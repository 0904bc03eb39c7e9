package dev.tidemark.tree;

import dev.tidemark.base.Varints;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a tree. Nodes and operations store it as:
 *
 * <pre>
 * keyLength:2  valueLength:2  referencesLength:2  key  value  oid:varint ...
 * </pre>
 *
 * @param value empty in an inner node
 * @param referencedOids the objects that the key and the value refer to, or the child's OID
 */
public record TreeEntry(byte[] key, byte[] value, long[] referencedOids) {
  static final int HEADER_BYTES = 6;

  private static final int TYPICAL_ENTRY_BYTES = 20;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final byte[] NO_VALUE = {};
  private static final long[] NO_OIDS = {};

  /** Returns an entry without a value or references. */
  public static TreeEntry ofKey(byte[] key) {
    return new TreeEntry(key, NO_VALUE, NO_OIDS);
  }

  /** Returns an entry that additions change. */
  public static TreeEntry ofCounter(byte[] key, long count) {
    return new TreeEntry(key, ByteBuffer.allocate(Long.BYTES).putLong(count).array(), NO_OIDS);
  }

  static TreeEntry ofChild(byte[] lowKey, long childOid) {
    return new TreeEntry(lowKey, NO_VALUE, new long[] {childOid});
  }

  /**
   * Returns a counter's sum. An absent entry, or one whose value has neither 8 nor 16 bytes, counts
   * as 0.
   *
   * @throws ArithmeticException if the sum does not fit a {@code long}
   */
  public static long getCount(@Nullable TreeEntry entry) {
    return Count.fromEntry(entry).toLongExact();
  }

  /** Returns what an operation names as the entry that it read; 0 stands for an absent one. */
  public static int computeChecksum(@Nullable TreeEntry entry) {
    if (entry == null) {
      return 0;
    }
    ByteBuffer encoded = ByteBuffer.allocate(entry.getSizeBytes());
    entry.write(encoded);
    CRC32C crc = new CRC32C();
    crc.update(encoded.flip());
    return (int) crc.getValue() | 1;
  }

  /** Returns an entry that shares no modifiable array with this one. */
  public TreeEntry createCopy() {
    return new TreeEntry(
        key.clone(),
        value.length == 0 ? NO_VALUE : value.clone(),
        referencedOids.length == 0 ? NO_OIDS : referencedOids.clone());
  }

  public int getSizeBytes() {
    return HEADER_BYTES + key.length + value.length + getReferencesLength();
  }

  /** Writes an entry that passed {@link NodeLimits#checkEntry}, so that its lengths fit. */
  void write(ByteBuffer output) {
    output
        .putShort((short) key.length)
        .putShort((short) value.length)
        .putShort((short) getReferencesLength())
        .put(key)
        .put(value);
    for (long oid : referencedOids) {
      Varints.put(output, oid);
    }
  }

  // The methods below read the stored entry at an offset of an array, without decoding the rest.

  static TreeEntry read(byte[] data, int offset) {
    int valueStart = offset + HEADER_BYTES + getKeyLength(data, offset);
    int referencesStart = valueStart + getLength(data, offset + 2);
    int end = referencesStart + getReferencesLength(data, offset);
    return new TreeEntry(
        readKey(data, offset),
        valueStart == referencesStart
            ? NO_VALUE
            : Arrays.copyOfRange(data, valueStart, referencesStart),
        referencesStart == end ? NO_OIDS : readReferences(data, referencesStart, end));
  }

  private static long[] readReferences(byte[] data, int start, int end) {
    // Each varint ends with a byte below 0x80. If the last does not, reading it throws.
    int count = 1;
    for (int index = start; index < end - 1; index++) {
      count += data[index] >= 0 ? 1 : 0;
    }
    long[] oids = new long[count];
    ByteBuffer input = ByteBuffer.wrap(data, start, end - start);
    for (int index = 0; index < count; index++) {
      oids[index] = Varints.get(input);
    }
    return oids;
  }

  static byte[] readKey(byte[] data, int offset) {
    int start = offset + HEADER_BYTES;
    return Arrays.copyOfRange(data, start, start + getKeyLength(data, offset));
  }

  static int compareKey(byte[] data, int offset, byte[] key, int keyStart, int keyEnd) {
    return compareBytes(
        data, offset + HEADER_BYTES, getKeyLength(data, offset), key, keyStart, keyEnd - keyStart);
  }

  /**
   * Compares unsigned. Keys are too short for the vector loop of {@link Arrays#compareUnsigned}.
   */
  public static int compareBytes(
      byte[] data, int start, int length, byte[] other, int otherStart, int otherLength) {
    int commonLength = Math.min(length, otherLength);
    int index = 0;
    for (; index + Long.BYTES <= commonLength; index += Long.BYTES) {
      long word = (long) LONGS.get(data, start + index);
      long otherWord = (long) LONGS.get(other, otherStart + index);
      if (word != otherWord) {
        return Long.compareUnsigned(word, otherWord);
      }
    }
    for (; index < commonLength; index++) {
      if (data[start + index] != other[otherStart + index]) {
        return Byte.compareUnsigned(data[start + index], other[otherStart + index]);
      }
    }
    return length - otherLength;
  }

  /** Returns the first eight of {@code length} bytes, padded with zeros, which sort as they do. */
  public static long readPrefix(byte[] data, int start, int length) {
    if (length >= Long.BYTES) {
      return (long) LONGS.get(data, start);
    }
    if (length > 0 && data.length - start >= Long.BYTES) {
      return (long) LONGS.get(data, start) & ~(-1L >>> (Byte.SIZE * length));
    }
    long prefix = 0;
    for (int index = 0; index < length; index++) {
      prefix |= Byte.toUnsignedLong(data[start + index]) << (Byte.SIZE * (Long.BYTES - 1 - index));
    }
    return prefix;
  }

  static int compareKeys(byte[] data, int offset, byte[] otherData, int otherOffset) {
    int start = otherOffset + HEADER_BYTES;
    return compareKey(data, offset, otherData, start, start + getKeyLength(otherData, otherOffset));
  }

  static int getKeyLength(byte[] data, int offset) {
    return getLength(data, offset);
  }

  static int getReferencesLength(byte[] data, int offset) {
    return getLength(data, offset + 4);
  }

  static int getEndOffset(byte[] data, int offset) {
    return offset
        + HEADER_BYTES
        + getLength(data, offset)
        + getLength(data, offset + 2)
        + getLength(data, offset + 4);
  }

  /** Returns a buffer whose remaining bytes are the entry's OIDs. */
  static ByteBuffer viewReferences(byte[] data, int offset) {
    int length = getLength(data, offset + 4);
    return ByteBuffer.wrap(data, getEndOffset(data, offset) - length, length);
  }

  static long getFirstReference(byte[] data, int offset) {
    return Varints.get(viewReferences(data, offset));
  }

  static void visitReferences(byte[] data, int offset, LongConsumer visitor) {
    for (ByteBuffer oids = viewReferences(data, offset); oids.hasRemaining(); ) {
      visitor.accept(Varints.get(oids));
    }
  }

  /**
   * Returns where each entry of {@code data} starts, and then where the last ends.
   *
   * @param prefixBytes the bytes that precede each entry, and count as its start
   * @throws MalformedTreeException if the last entry is incomplete
   */
  static int[] findOffsets(byte[] data, int prefixBytes) {
    int minBytes = prefixBytes + HEADER_BYTES;
    int[] offsets = new int[data.length / TYPICAL_ENTRY_BYTES + 2];
    int count = 0;
    while (offsets[count] <= data.length - minBytes) {
      if (count + 1 == offsets.length) {
        offsets = Arrays.copyOf(offsets, data.length / minBytes + 1);
      }
      offsets[count + 1] = getEndOffset(data, offsets[count] + prefixBytes);
      count++;
    }
    if (offsets[count] != data.length) {
      throw new MalformedTreeException("its last entry is incomplete");
    }
    return Arrays.copyOf(offsets, count + 1);
  }

  private int getReferencesLength() {
    int length = 0;
    for (long oid : referencedOids) {
      length += Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(oid | 1), 7);
    }
    return length;
  }

  private static int getLength(byte[] data, int offset) {
    return (Byte.toUnsignedInt(data[offset]) << Byte.SIZE) | Byte.toUnsignedInt(data[offset + 1]);
  }
}
