package dev.tidemark.replication.microraft.store;

import static dev.tidemark.base.io.Disk.BLOCK_BYTES;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.Disk.OpenFlag;
import dev.tidemark.base.io.DiskFile;
import dev.tidemark.replication.microraft.store.Segment.StoredBatch;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one segment's records in order. It rebuilds a damaged record from its parity, or else skips
 * it. One thread at a time may use it.
 */
final class SegmentCursor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentCursor.class);
  private static final int READ_AHEAD_BYTES = 1 << 20;

  private static final int MAX_WRITE_BYTES = BLOCK_BYTES + LogWriter.MAX_RECORD_BYTES;

  private final Segment segment;
  private final DiskFile file;
  private ByteBuffer buffer;
  private long bufferOffset;

  /** The end of the last intact record. */
  private long nextOffset;

  /** Whether the last search met a damaged record after the one at {@link #nextOffset}. */
  private boolean hasLaterRecord;

  SegmentCursor(Disk disk, Segment segment, ByteBuffer buffer) throws IOException {
    this.segment = segment;
    this.buffer = buffer.limit(0);
    file = disk.openFile(segment.path(), OpenFlag.DIRECT);
    nextOffset = segment.getFirstRecordOffset();
  }

  Segment getSegment() {
    return segment;
  }

  /** Returns the buffer, which may have grown, for the next cursor. */
  ByteBuffer getBuffer() {
    return buffer;
  }

  long getWriteCounter() {
    return segment.getWriteCounter(nextOffset);
  }

  /** Returns the next intact record, or null if the rest of the file has none. */
  @Nullable StoredBatch readNextBatch() throws IOException {
    hasLaterRecord = false;
    long offset = nextOffset;
    ByteBuf body;
    while ((body = readBody(offset)) == null) {
      offset = findRecordAfter(offset);
      if (offset < 0) {
        return null;
      }
      hasLaterRecord = true;
    }
    nextOffset = offset + segment.getPaddedBytes(Blocks.RECORD_HEADER_BYTES + body.readableBytes());
    return segment.decodeBatch(body);
  }

  /**
   * After {@link #readNextBatch} has returned null, returns whether at most a torn write follows. A
   * bad record was complete if it has all of its sectors or, since only one write is in flight at a
   * time, if another follows. A torn write also leaves no block unreadable.
   */
  boolean isAtEndOfWrites() throws IOException {
    if (hasLaterRecord) {
      return false;
    }
    int readableBytes = fillBuffer(nextOffset, MAX_WRITE_BYTES);
    long recordBytes =
        Math.max(segment.findPaddedBytes(buffer, 0), segment.getParityBytes() + BLOCK_BYTES);
    return readableBytes >= Math.min(recordBytes, buffer.limit())
        && !StampedRecords.hasAllSectors(buffer, segment.getParityBytes(), segment.salt());
  }

  private @Nullable ByteBuf readBody(long offset) throws IOException {
    if (isBuffered(offset, BLOCK_BYTES)) {
      ByteBuf body = segment.findBody(buffer, (int) (offset - bufferOffset));
      if (body != null) {
        return body;
      }
    }
    // The buffer ends within the record, or it was filled before the record was written.
    fillBuffer(offset, READ_AHEAD_BYTES);
    long paddedBytes = segment.findPaddedBytes(buffer, 0);
    if (paddedBytes > READ_AHEAD_BYTES) {
      fillBuffer(offset, MAX_WRITE_BYTES);
    }
    ByteBuf body = segment.findBody(buffer, 0);
    if (body == null && segment.hasParity()) {
      body = ParityBlocks.rebuildBody(buffer, segment.salt());
      if (body != null) {
        LOG.warn(
            "Rebuilt the torn or damaged log record at offset {} of {} from its parity",
            offset,
            segment.path());
      }
    }
    return body;
  }

  /** Returns the offset of the first block after {@code start} that starts a record, or -1. */
  private long findRecordAfter(long start) throws IOException {
    long fileBytes = file.getSizeBytes();
    for (long offset = start + BLOCK_BYTES; offset < fileBytes; offset += BLOCK_BYTES) {
      if (!isBuffered(offset, segment.getParityBytes() + BLOCK_BYTES)) {
        fillBuffer(offset, READ_AHEAD_BYTES);
      }
      if (segment.findPaddedBytes(buffer, (int) (offset - bufferOffset)) > 0) {
        return offset;
      }
    }
    return -1;
  }

  private boolean isBuffered(long offset, int bytes) {
    return offset >= bufferOffset && offset + bytes <= bufferOffset + buffer.limit();
  }

  /** Returns the length of the prefix that was read without an error. */
  private int fillBuffer(long offset, int bytes) throws IOException {
    bufferOffset = offset;
    int neededBytes = Blocks.roundUp(Math.clamp(file.getSizeBytes() - offset, 1, bytes));
    buffer = Blocks.ensureCapacity(buffer, neededBytes);
    return Blocks.readBlocks(file, offset, buffer, neededBytes);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
