package dev.tidemark.objects;

import dev.tidemark.protocol.Varints;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * One entry of a tree node. Nobody modifies the arrays. A node stores it as:
 *
 * <pre>
 * keyLength:2  valueLength:2  referencesLength:2  key  value  oid:varint ...
 * </pre>
 *
 * @param value the value's CBOR; empty in a set, in an inner node, and if the value is a reference
 * @param referencedOids the references in the value and then those in the key, or the child's OID
 */
record TreeEntry(byte[] key, byte[] value, long[] referencedOids) {
  static final int HEADER_BYTES = 6;

  static TreeEntry ofChild(byte[] lowKey, long childOid) {
    return new TreeEntry(lowKey, Encoded.NO_DATA, new long[] {childOid});
  }

  static TreeEntry of(Encoded key, Encoded value) {
    long[] valueOids = value.referencedOids();
    long[] keyOids = key.referencedOids();
    long[] oids = Arrays.copyOf(valueOids, valueOids.length + keyOids.length);
    System.arraycopy(keyOids, 0, oids, valueOids.length, keyOids.length);
    return new TreeEntry(key.data(), value.data(), oids);
  }

  /** Reads the entry at {@code offset} of a node's data. */
  static TreeEntry read(byte[] data, int offset) {
    int keyStart = offset + HEADER_BYTES;
    int valueStart = keyStart + getKeyLength(data, offset);
    ByteBuffer references = getReferences(data, offset);
    byte[] value = Arrays.copyOfRange(data, valueStart, references.position());
    long[] oids = Encoded.NO_OIDS;
    if (references.hasRemaining()) {
      LongArrayList list = new LongArrayList(2);
      while (references.hasRemaining()) {
        list.add(Varints.get(references));
      }
      oids = list.toLongArray();
    }
    return new TreeEntry(Arrays.copyOfRange(data, keyStart, valueStart), value, oids);
  }

  static int getKeyLength(byte[] data, int offset) {
    return getLength(data, offset);
  }

  static int getEndOffset(byte[] data, int offset) {
    return offset
        + HEADER_BYTES
        + getLength(data, offset)
        + getLength(data, offset + 2)
        + getLength(data, offset + 4);
  }

  /** Returns a buffer whose remaining bytes are the OIDs of the entry at {@code offset}. */
  static ByteBuffer getReferences(byte[] data, int offset) {
    int length = getLength(data, offset + 4);
    return ByteBuffer.wrap(data, getEndOffset(data, offset) - length, length);
  }

  /** Writes an entry that passed {@link Tree#checkEntry}, so that its lengths fit. */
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

  int getSizeBytes() {
    return HEADER_BYTES + key.length + value.length + getReferencesLength();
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
