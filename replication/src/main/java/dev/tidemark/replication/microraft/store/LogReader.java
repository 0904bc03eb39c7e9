package dev.tidemark.replication.microraft.store;

import static dev.tidemark.base.io.Disk.BLOCK_BYTES;

import dev.tidemark.replication.microraft.store.Segment.StoredBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads entries from the segment files, quickly if they are requested in order. It needs no index:
 * a seek scans one segment. One thread at a time may use it.
 */
public final class LogReader implements AutoCloseable {
  private final SegmentFiles files;
  private @Nullable ByteBuffer buffer;
  private @Nullable SegmentCursor cursor;
  private @Nullable StoredBatch current;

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
    StoredBatch stored = findBatch(list, firstIndex);
    return stored == null
        ? null
        : stored
            .batch()
            .slice(firstIndex, Math.min(maxIndex, list.getEndIndex(list.findPosition(firstIndex))));
  }

  /** Returns the whole record that holds {@code index}, even if earlier ones are damaged. */
  @Nullable StoredBatch findBatch(SegmentList list, long index) throws IOException {
    int position = list.findPosition(index);
    if (position < 0) {
      return null;
    }
    Segment segment = list.segments().get(position);
    SegmentCursor segmentCursor = cursor;
    if (segmentCursor == null
        || !segment.equals(segmentCursor.getSegment())
        || current == null
        || index <= current.batch().previousIndex()) {
      close();
      if (buffer == null) {
        buffer = Blocks.allocateBuffer(BLOCK_BYTES);
      }
      try {
        segmentCursor = new SegmentCursor(files.getDisk(), segment, buffer);
      } catch (NoSuchFileException _) {
        return null;
      }
      cursor = segmentCursor;
    }
    while (current == null || current.batch().getLastIndex() < index) {
      StoredBatch next = segmentCursor.readNextBatch();
      if (next == null) {
        return null;
      }
      current = next;
    }
    return index <= current.batch().previousIndex() ? null : current;
  }

  /**
   * After {@link #readBatch} has not found {@code index}, returns whether the log ends before it.
   */
  boolean isEndOfLog(long index) throws IOException {
    return cursor != null
        && cursor.getSegment().equals(files.getList().segments().getLast())
        && index - 1
            == (current == null
                ? cursor.getSegment().previousIndex()
                : current.batch().getLastIndex())
        && cursor.isAtEndOfWrites();
  }

  /** Returns the write counter after the last batch that was read. */
  long getWriteCounter() {
    return cursor == null ? 0 : cursor.getWriteCounter();
  }

  /** Closes the current file. A later read opens it again. */
  @Override
  public void close() throws IOException {
    current = null;
    if (cursor != null) {
      buffer = cursor.getBuffer();
      cursor.close();
      cursor = null;
    }
  }
}
