package dev.tidemark.replication.microraft.store;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads entries from the segment files, quickly if they are requested in order. It needs no index:
 * a seek scans one segment. One thread at a time may use it.
 */
public final class LogReader implements AutoCloseable {
  private static final int READ_AHEAD_BYTES = 1 << 20;

  private final SegmentFiles files;
  private @Nullable ByteBuffer buffer;
  private long bufferOffset;
  private @Nullable Segment segment;
  private @Nullable FileChannel file;
  private @Nullable Batch batch;
  private long nextOffset;

  LogReader(SegmentFiles files) {
    this.files = files;
  }

  /**
   * Returns about {@code maxBytes} of the entries from {@code firstIndex} to {@code maxIndex},
   * which must be committed and durable, or null if the first is purged or damaged.
   */
  public @Nullable Batch readEntries(long firstIndex, long maxIndex, int maxBytes, int maxCount)
      throws IOException {
    long lastIndex = Math.min(maxIndex, firstIndex + maxCount - 1);
    Batch first = readBatch(firstIndex, lastIndex);
    if (first == null) {
      return null;
    }
    List<Entry> entries = new ArrayList<>();
    int bytes = 0;
    Batch next = first;
    while (next != null) {
      for (Entry entry : next.entries()) {
        if (bytes < maxBytes) {
          entries.add(entry);
          bytes += entry.getEncodedBytes();
        }
      }
      long nextIndex = firstIndex + entries.size();
      next = bytes < maxBytes && nextIndex <= lastIndex ? readBatch(nextIndex, lastIndex) : null;
    }
    return new Batch(firstIndex - 1, first.previousTerm(), maxIndex, entries);
  }

  /** Returns the rest of the batch that holds {@code firstIndex}, or null if there is none. */
  @Nullable Batch readBatch(long firstIndex, long maxIndex) throws IOException {
    SegmentList list = files.getList();
    int position = list.findPosition(firstIndex);
    if (position < 0) {
      return null;
    }
    Segment expected = list.segments().get(position);
    if (!expected.equals(segment) || batch == null || firstIndex <= batch.previousIndex()) {
      close();
      try {
        file = Blocks.openFile(expected.path());
      } catch (NoSuchFileException _) {
        return null;
      }
      segment = expected;
      nextOffset = Blocks.BLOCK_BYTES;
      getBuffer().limit(0);
    }
    while (batch == null || batch.getLastIndex() < firstIndex) {
      ByteBuf body = readRecord(nextOffset, expected);
      if (body == null) {
        return null;
      }
      nextOffset +=
          Blocks.roundUp(
              (int) expected.getStoredBytes(Blocks.RECORD_HEADER_BYTES + body.readableBytes()));
      batch = Batch.readFrom(body);
    }
    return firstIndex <= batch.previousIndex()
        ? null
        : batch.slice(firstIndex, Math.min(maxIndex, list.getEndIndex(position)));
  }

  /**
   * After {@link #readBatch} has found no batch, returns whether the log ends there. A bad batch is
   * a torn write unless all of its sectors were written or, since only one write is in flight at a
   * time, another batch follows.
   */
  boolean isAtEndOfLog() throws IOException {
    if (file == null || segment == null || !segment.equals(files.getList().segments().getLast())) {
      return false;
    }
    ByteBuffer blocks = getBuffer();
    fillBuffer(nextOffset, blocks.capacity());
    if (segment.stamped() && StampedRecords.hasAllSectors(blocks, segment.salt())) {
      return false;
    }
    for (long offset = nextOffset + Blocks.BLOCK_BYTES;
        offset < file.size();
        offset += Blocks.BLOCK_BYTES) {
      if (offset < bufferOffset || offset >= bufferOffset + blocks.limit()) {
        fillBuffer(offset, READ_AHEAD_BYTES);
      }
      if (Blocks.getRecordBytes(blocks, (int) (offset - bufferOffset), segment.salt()) > 0) {
        return false;
      }
    }
    return true;
  }

  /** After {@link #readBatch} has found no batch, returns whether a part of one is there. */
  boolean hasPartialBatch() throws IOException {
    if (segment == null || !segment.stamped()) {
      return false;
    }
    fillBuffer(nextOffset, getBuffer().capacity());
    return StampedRecords.hasAnySector(getBuffer(), segment.salt());
  }

  /** Returns the write counter after the last batch that was read. */
  long getWriteCounter() {
    return segment == null ? 0 : segment.getWriteCounter(nextOffset);
  }

  private @Nullable ByteBuf readRecord(long offset, Segment current) throws IOException {
    ByteBuffer blocks = getBuffer();
    if (offset >= bufferOffset && offset < bufferOffset + blocks.limit()) {
      ByteBuf body = current.findBody(blocks, (int) (offset - bufferOffset));
      if (body != null) {
        return body;
      }
    }
    // The buffer ends within the record, or it was filled before the record was written.
    fillBuffer(offset, READ_AHEAD_BYTES);
    long recordBytes = current.getStoredBytes(Blocks.getRecordBytes(blocks, 0, current.salt()));
    if (recordBytes > READ_AHEAD_BYTES && recordBytes <= blocks.capacity()) {
      fillBuffer(offset, Blocks.roundUp((int) recordBytes));
    }
    return current.findBody(blocks, 0);
  }

  private void fillBuffer(long offset, int bytes) throws IOException {
    Blocks.readBlocks(Objects.requireNonNull(file), offset, getBuffer(), bytes);
    bufferOffset = offset;
  }

  private ByteBuffer getBuffer() {
    if (buffer == null) {
      buffer = Blocks.allocateBuffer(LogWriter.MAX_RECORD_BYTES);
    }
    return buffer;
  }

  /** Closes the current file. A later read opens it again. */
  @Override
  public void close() throws IOException {
    segment = null;
    batch = null;
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
