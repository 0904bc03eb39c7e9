package dev.tidemark.storage.segment;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.util.zip.CRC32C;

/** Verifies the records of a segment whose bytes arrive in order. It buffers only a header. */
public final class SegmentChecker {
  private final long recordBytes;
  private final byte[] headerBuffer = new byte[RecordHeader.MAX_BYTES];
  private final CRC32C payloadChecksum = new CRC32C();
  private long offset;
  private int headerLength;
  private int expectedChecksum;
  private int remainingPayloadBytes;
  private long lostPredecessorTid;
  private boolean damaged;

  /** A reused file is longer than {@code recordBytes}, and its other bytes are ignored. */
  public SegmentChecker(long recordBytes) {
    this.recordBytes = recordBytes;
  }

  /** Takes the bytes in {@code [startOffset, endOffset)} of {@code bytes}. */
  public void addBytes(byte[] bytes, int startOffset, int endOffset) {
    int limit = startOffset + (int) Math.min(endOffset - startOffset, recordBytes - offset);
    offset += limit - startOffset;
    for (int index = startOffset; index < limit && !damaged; ) {
      index +=
          remainingPayloadBytes > 0
              ? addPayloadBytes(bytes, index, limit - index)
              : addHeaderBytes(bytes, index, limit - index);
    }
  }

  /** Returns a stream that passes its bytes to {@link #addBytes} and to {@code output}. */
  public OutputStream wrapOutput(OutputStream output) {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
      }

      @Override
      public void write(byte[] bytes, int startOffset, int length) throws IOException {
        addBytes(bytes, startOffset, startOffset + length);
        output.write(bytes, startOffset, length);
      }
    };
  }

  /**
   * Returns the highest TID so far of a record whose predecessor is {@link RecordAddress#LOST}, or
   * 0. That record's object is unreadable at lower snapshots, even if every file is intact.
   */
  public long getLostPredecessorTid() {
    return lostPredecessorTid;
  }

  /** Returns whether the bytes so far are {@code recordBytes} of complete, intact records. */
  public boolean isIntact() {
    return !damaged && offset == recordBytes && headerLength == 0 && remainingPayloadBytes == 0;
  }

  private int addPayloadBytes(byte[] bytes, int index, int availableBytes) {
    int length = Math.min(remainingPayloadBytes, availableBytes);
    payloadChecksum.update(bytes, index, length);
    remainingPayloadBytes -= length;
    damaged = remainingPayloadBytes == 0 && (int) payloadChecksum.getValue() != expectedChecksum;
    return length;
  }

  private int addHeaderBytes(byte[] bytes, int index, int availableBytes) {
    int length = Math.min(RecordHeader.MAX_BYTES - headerLength, availableBytes);
    System.arraycopy(bytes, index, headerBuffer, headerLength, length);
    RecordHeader header =
        RecordHeader.parseHeader(
            MemorySegment.ofArray(headerBuffer).asSlice(0, headerLength + length), 0);
    if (header == null) {
      headerLength += length;
      damaged = headerLength == RecordHeader.MAX_BYTES;
      return length;
    }
    if (header.previousAddress() == RecordAddress.LOST) {
      lostPredecessorTid = Math.max(lostPredecessorTid, header.tid());
    }
    int consumedBytes = header.getHeaderBytes() - headerLength;
    headerLength = 0;
    payloadChecksum.reset();
    expectedChecksum = header.payloadChecksum();
    remainingPayloadBytes = Math.max(0, header.length());
    if (header.length() == 0) {
      var _ = addPayloadBytes(bytes, index, 0);
    }
    return consumedBytes;
  }
}
