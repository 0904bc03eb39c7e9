package dev.tidemark.storage.segment;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The header of one stored version. It has its own checksum, so that a walk through an object's
 * history reads no payloads. Integers are big-endian.
 *
 * <pre>
 * crc32c:4 (of the rest of the header)  payloadCrc32c:4  length:4 (-1 for a delete)
 * oid:8 (top bit: skipAddress follows)  tid:8  previousAddress:8  [skipAddress:8]  payload
 * </pre>
 *
 * @param previousAddress the version that this one superseded
 * @param skipAddress a much older version, see {@link SkipPointers}; a hint that may be stale
 */
record RecordHeader(
    int payloadChecksum, int length, long oid, long tid, long previousAddress, long skipAddress) {
  static final int MIN_BYTES = 36;
  static final int MAX_BYTES = MIN_BYTES + Long.BYTES;

  static RecordHeader createHeader(
      long oid, long tid, byte @Nullable [] payload, long previousAddress, long skipAddress) {
    int checksum = payload == null ? 0 : computeChecksum(payload, 0, payload.length);
    int length = payload == null ? -1 : payload.length;
    return new RecordHeader(checksum, length, oid, tid, previousAddress, skipAddress);
  }

  /** Returns null if {@code source} has no complete, intact header at {@code offset}. */
  static @Nullable RecordHeader parseHeader(MemorySegment source, long offset) {
    byte[] bytes = new byte[MAX_BYTES];
    int availableBytes = Math.clamp(source.byteSize() - offset, 0, MAX_BYTES);
    MemorySegment.copy(source, ValueLayout.JAVA_BYTE, offset, bytes, 0, availableBytes);
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    boolean hasSkip = buffer.getLong(12) < 0;
    int headerBytes = hasSkip ? MAX_BYTES : MIN_BYTES;
    if (availableBytes < headerBytes
        || buffer.getInt() != computeChecksum(bytes, Integer.BYTES, headerBytes)) {
      return null;
    }
    return new RecordHeader(
        buffer.getInt(),
        buffer.getInt(),
        buffer.getLong() & Long.MAX_VALUE,
        buffer.getLong(),
        buffer.getLong(),
        hasSkip ? buffer.getLong() : RecordAddress.NONE);
  }

  /**
   * Returns the header of the payload that {@code bytes} holds in {@code [startOffset, endOffset)}.
   */
  static RecordHeader createHeader(
      long oid,
      long tid,
      byte[] bytes,
      int startOffset,
      int endOffset,
      long previousAddress,
      long skipAddress) {
    int checksum = computeChecksum(bytes, startOffset, endOffset);
    return new RecordHeader(
        checksum, endOffset - startOffset, oid, tid, previousAddress, skipAddress);
  }

  byte[] encodeHeader() {
    ByteBuffer buffer = ByteBuffer.allocate(getHeaderBytes());
    writeHeader(buffer, 0);
    return buffer.array();
  }

  /** Writes at {@code offset} of a heap buffer, without moving its position. */
  void writeHeader(ByteBuffer buffer, int offset) {
    boolean hasSkip = skipAddress != RecordAddress.NONE;
    buffer.putInt(offset + 4, payloadChecksum).putInt(offset + 8, length);
    buffer.putLong(offset + 12, hasSkip ? oid | Long.MIN_VALUE : oid);
    buffer.putLong(offset + 20, tid).putLong(offset + 28, previousAddress);
    if (hasSkip) {
      buffer.putLong(offset + MIN_BYTES, skipAddress);
    }
    int start = buffer.arrayOffset() + offset;
    buffer.putInt(offset, computeChecksum(buffer.array(), start + 4, start + getHeaderBytes()));
  }

  boolean isDelete() {
    return length < 0;
  }

  int getHeaderBytes() {
    return skipAddress == RecordAddress.NONE ? MIN_BYTES : MAX_BYTES;
  }

  int getRecordBytes() {
    return getHeaderBytes() + Math.max(0, length);
  }

  /** Returns the payload of the record at {@code offset}, or null if it is short or damaged. */
  byte @Nullable [] readPayload(MemorySegment source, long offset) {
    if (isDelete() || source.byteSize() - offset < getRecordBytes()) {
      return null;
    }
    byte[] payload =
        source.asSlice(offset + getHeaderBytes(), length).toArray(ValueLayout.JAVA_BYTE);
    return payloadChecksum == computeChecksum(payload, 0, payload.length) ? payload : null;
  }

  private static int computeChecksum(byte[] bytes, int startOffset, int endOffset) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, startOffset, endOffset - startOffset);
    return (int) crc.getValue();
  }
}
