package dev.tidemark.storage.segment;

import dev.tidemark.storage.DamagedRecordException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a compacted segment that waits for the horizon with a <b>packed</b> one, which has only
 * its superseded records. Otherwise the dead copies of the relocated records would stay for a whole
 * retention period (journal/disk-use.md). Confined to the compactor thread.
 *
 * <p>Successors still point to the old addresses. The packed segment's first record, which has OID
 * 0 and TID 0, translates them:
 *
 * <pre>
 * payload: (oldOffset:4  newOffset:4)*, ascending
 * </pre>
 */
final class HistoryPacker {
  private static final int WINDOW_BYTES = 512 << 10;
  private static final int TABLE_ENTRY_BYTES = 2 * Integer.BYTES;
  private static final double MAX_RETAINED_FRACTION = 0.85;

  /** The records of a segment that an old snapshot may need, in ascending order. */
  private record Selection(IntList offsets, IntList sizes) {
    long getPackedBytes() {
      return RecordHeader.MIN_BYTES
          + (long) offsets.size() * TABLE_ENTRY_BYTES
          + sizes.intStream().asLongStream().sum();
    }
  }

  private final StoreState store;
  private final Checkpointer checkpointer;
  private final BooleanSupplier stopping;

  HistoryPacker(StoreState store, Checkpointer checkpointer, BooleanSupplier stopping) {
    this.store = store;
    this.checkpointer = checkpointer;
    this.stopping = stopping;
  }

  /**
   * Returns the address in {@code packed} of the record that was at {@code oldAddress}, or {@link
   * RecordAddress#LOST}. The caller checks the header that it finds there.
   */
  static long translateAddress(Segment packed, long oldAddress) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment bytes = arena.allocate(RecordHeader.MIN_BYTES);
      RecordHeader table =
          RecordHeader.parseHeader(bytes.asSlice(0, packed.readBytes(bytes, 0, true)), 0);
      MemorySegment entry = bytes.asSlice(0, TABLE_ENTRY_BYTES);
      long oldOffset = RecordAddress.getOffset(oldAddress);
      long low = 0;
      for (long high = table == null ? 0 : table.length() / TABLE_ENTRY_BYTES; low < high; ) {
        long middle = (low + high) >>> 1;
        long entryOffset = RecordHeader.MIN_BYTES + middle * TABLE_ENTRY_BYTES;
        if (packed.readBytes(entry, entryOffset, true) < TABLE_ENTRY_BYTES) {
          break;
        }
        ByteBuffer offsets = entry.asByteBuffer();
        int candidateOffset = offsets.getInt();
        if (candidateOffset == oldOffset) {
          return RecordAddress.moveAddress(oldAddress, packed.id, offsets.getInt());
        } else if (candidateOffset < oldOffset) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return RecordAddress.LOST;
    } catch (DamagedRecordException _) {
      return RecordAddress.LOST;
    }
  }

  /** Examines one waiting segment if space is scarce, and returns whether there was one. */
  boolean packSegment() throws IOException {
    Segment segment = findCandidate();
    if (segment == null || !store.isSpaceScarce()) {
      return false;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment buffer = arena.allocate(WINDOW_BYTES);
      Selection selection = selectRecords(segment, buffer);
      if (selection != null
          && selection.getPackedBytes() <= MAX_RETAINED_FRACTION * segment.sizeBytes) {
        if (!store.hasSpaceFor(selection.getPackedBytes())) {
          return false;
        }
        replaceSegment(segment, selection, buffer);
      }
    } catch (DamagedRecordException _) {
      // The file is missing, which a load of its history reports.
    }
    segment.examinedForPacking = true;
    return true;
  }

  /** Returns the segment that waits the longest. */
  private @Nullable Segment findCandidate() {
    Segment best = null;
    for (Segment segment : store.segments.getSegments()) {
      if (segment.unreferenced
          && !segment.holdsPatches
          && !segment.examinedForPacking
          && segment.supersededTid > (best == null ? store.horizonTid : best.supersededTid)) {
        best = segment;
      }
    }
    return best;
  }

  /** Returns null if a header is damaged, since the records after it may be intact. */
  private @Nullable Selection selectRecords(Segment segment, MemorySegment buffer) {
    Selection selection = new Selection(new IntArrayList(), new IntArrayList());
    long horizonTid = store.horizonTid;
    MemorySegment window = MemorySegment.NULL;
    long windowOffset = 0;
    for (long offset = 0; offset < segment.sizeBytes; ) {
      if (offset + RecordHeader.MAX_BYTES > windowOffset + window.byteSize()) {
        windowOffset = offset;
        window = buffer.asSlice(0, segment.readBytes(buffer, offset, true));
      }
      RecordHeader header = RecordHeader.parseHeader(window, offset - windowOffset);
      if (header == null || stopping.getAsBoolean()) {
        return null;
      }
      long currentTid = Math.abs(store.index.getTid(header.oid()));
      // A record of the current TID has been relocated, and successors will point to its copy.
      if (currentTid > horizonTid && currentTid != header.tid()) {
        selection.offsets().add((int) offset);
        selection.sizes().add(header.getRecordBytes());
      }
      offset += header.getRecordBytes();
    }
    return selection;
  }

  private void replaceSegment(Segment segment, Selection selection, MemorySegment buffer)
      throws IOException {
    Segment packed = store.segments.createPackedSegment(segment, selection.getPackedBytes());
    boolean isWritten;
    try (StoreFile file = store.environment.openFile(packed.getPath(), StoreFile.Mode.CREATE)) {
      isWritten = copyRecords(segment, selection, file, writeTable(selection, file), buffer);
      file.syncData();
    }
    if (!isWritten || !checkpointer.replaceSegment(segment, packed)) {
      store.disk.deleteFile(packed.getPath());
    }
  }

  /** Returns the size of the table's record. */
  private static int writeTable(Selection selection, StoreFile file) {
    ByteBuffer table = ByteBuffer.allocate(selection.offsets().size() * TABLE_ENTRY_BYTES);
    int tableBytes = RecordHeader.MIN_BYTES + table.capacity();
    int newOffset = tableBytes;
    for (int index = 0; index < selection.offsets().size(); index++) {
      table.putInt(selection.offsets().getInt(index)).putInt(newOffset);
      newOffset += selection.sizes().getInt(index);
    }
    RecordHeader header =
        RecordHeader.createHeader(0, 0, table.array(), RecordAddress.NONE, RecordAddress.NONE);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment record = arena.allocate(tableBytes);
      record.asByteBuffer().put(header.encodeHeader()).put(table.array());
      file.writeBytes(record, 0);
    }
    return tableBytes;
  }

  /** Returns false if a record is unreadable. Keeps at most one buffer in the device's queue. */
  private boolean copyRecords(
      Segment segment, Selection selection, StoreFile file, long fileOffset, MemorySegment buffer) {
    long bufferedBytes = 0;
    for (int index = 0; index < selection.offsets().size(); index++) {
      long offset = selection.offsets().getInt(index);
      for (long endOffset = offset + selection.sizes().getInt(index); offset < endOffset; ) {
        long length = Math.min(endOffset - offset, WINDOW_BYTES - bufferedBytes);
        if (segment.readBytes(buffer.asSlice(bufferedBytes, length), offset, true) < length
            || stopping.getAsBoolean()) {
          return false;
        }
        offset += length;
        bufferedBytes += length;
        if (bufferedBytes == WINDOW_BYTES) {
          file.writeBytes(buffer, fileOffset);
          file.startWriteBack(fileOffset, WINDOW_BYTES, true);
          fileOffset += WINDOW_BYTES;
          bufferedBytes = 0;
        }
      }
    }
    file.writeBytes(buffer.asSlice(0, bufferedBytes), fileOffset);
    return true;
  }
}
