package dev.tidemark.storage.run;

import dev.tidemark.base.Varints;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.tree.NodeCodec;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Builds the payload of an object of a run map, and its envelope. It belongs to one thread. */
final class PayloadWriter {
  private byte[] bytes;
  private int size;

  PayloadWriter(PayloadType type, int expectedBytes) {
    bytes = new byte[1 + expectedBytes];
    bytes[size++] = type.getCode();
  }

  int getSize() {
    return size;
  }

  /** Discards everything but the type. */
  void clear() {
    size = 1;
  }

  PayloadWriter putVarint(long value) {
    reserveBytes(Varints.MAX_BYTES);
    while ((value & ~0x7fL) != 0) {
      bytes[size++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    bytes[size++] = (byte) value;
    return this;
  }

  /** Writes the low {@code byteCount} bytes of {@code value}, big-endian. */
  void putFixed(long value, int byteCount) {
    reserveBytes(byteCount);
    for (int index = byteCount - 1; index >= 0; index--) {
      bytes[size++] = (byte) (value >>> (Byte.SIZE * index));
    }
  }

  PayloadWriter putBytes(byte[] source, int offset, int length) {
    reserveBytes(length);
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
    return this;
  }

  PayloadWriter putKey(byte[] key) {
    return putVarint(key.length).putBytes(key, 0, key.length);
  }

  <T> void putList(List<T> elements, Consumer<T> elementWriter) {
    putVarint(elements.size());
    elements.forEach(elementWriter);
  }

  /** Returns the envelope of an object below the root, whose last reference is that root. */
  byte[] encodeEnvelope(long[] referencedOids, long rootOid) {
    long[] references = Arrays.copyOf(referencedOids, referencedOids.length + 1);
    references[referencedOids.length] = rootOid;
    return encodeEnvelope(ObjectKind.UNCACHED_NODE, references);
  }

  byte[] encodeEnvelope(ObjectKind kind, long[] referencedOids) {
    return Envelope.encode(kind, NodeCodec.encodeRunObject(bytes, size), referencedOids, true);
  }

  private void reserveBytes(int count) {
    if (bytes.length - size < count) {
      bytes = Arrays.copyOf(bytes, 2 * (size + count));
    }
  }
}
