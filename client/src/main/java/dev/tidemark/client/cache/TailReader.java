package dev.tidemark.client.cache;

import java.lang.foreign.MemorySegment;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Gives the writer thread the oldest records of a log without disk access. Records that exist only
 * in the file are read ahead by a background task, in batches of whole records.
 */
final class TailReader {
  private static final int BATCH_BYTES = 1 << 20;
  private static final int MAX_BATCH_COUNT = 16;

  private record Batch(long address, MemorySegment bytes) {
    long getEndAddress() {
      return address + bytes.byteSize();
    }
  }

  private final RecordLog log;
  private final BackgroundQueue background;
  private final Queue<Batch> batches = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean reading = new AtomicBoolean();
  private final long readAheadBytes;

  /** The end of the last batch. */
  private volatile long readAddress;

  TailReader(RecordLog log, BackgroundQueue background) {
    this.log = log;
    this.background = background;
    readAheadBytes = Math.min((long) MAX_BATCH_COUNT * BATCH_BYTES, log.getCapacityBytes() / 2);
  }

  /** Returns bytes that start with the whole tail record, or null while they are being read. */
  @Nullable MemorySegment getTailBytes() {
    long tailAddress = log.getTailAddress();
    if (log.isFullyBuffered()) {
      return log.getBufferedBytes(tailAddress);
    }
    requestReadAhead();
    Batch batch = batches.peek();
    while (batch != null && batch.getEndAddress() <= tailAddress) {
      batches.remove();
      batch = batches.peek();
    }
    return batch == null ? null : batch.bytes().asSlice(tailAddress - batch.address());
  }

  /** Starts to read once the log is nearly full. */
  void requestReadAhead() {
    long tailAddress = log.getTailAddress();
    long endAddress = Math.min(tailAddress + readAheadBytes, log.getFlushedAddress());
    if (!log.isFullyBuffered()
        && log.getUsedBytes() > log.getCapacityBytes() - readAheadBytes
        && Math.max(readAddress, tailAddress)
            < Math.min(endAddress, tailAddress + readAheadBytes / 2)
        && reading.compareAndSet(false, true)) {
      try {
        background.submit(() -> readBatches(tailAddress, endAddress));
      } catch (OutOfMemoryError e) {
        reading.set(false);
        throw e;
      }
    }
  }

  private void readBatches(long tailAddress, long endAddress) {
    long address = Math.max(readAddress, tailAddress);
    try {
      while (address < endAddress) {
        MemorySegment bytes = readBatch(address);
        if (bytes.byteSize() == 0) {
          break;
        }
        batches.add(new Batch(address, bytes));
        address += bytes.byteSize();
        readAddress = address;
      }
    } finally {
      reading.set(false);
    }
  }

  /** Returns the whole records that start at {@code address}, as far as they are in the file. */
  private MemorySegment readBatch(long address) {
    long segmentBytes = log.getRemainingSegmentBytes(address);
    long availableBytes = Math.min(segmentBytes, log.getFlushedAddress() - address);
    MemorySegment bytes = readBytes(address, Math.min(BATCH_BYTES, availableBytes));
    // Only at the end of a segment do fewer bytes than a header mean padding.
    long lastOffset =
        bytes.byteSize() - (bytes.byteSize() == segmentBytes ? 1 : RecordHeader.BYTES);
    long offset = 0;
    while (offset <= lastOffset) {
      int recordBytes = log.parseHeader(address + offset, bytes.asSlice(offset)).getRecordBytes();
      if (offset + recordBytes > bytes.byteSize()) {
        return offset == 0 && recordBytes <= availableBytes
            ? readBytes(address, recordBytes)
            : bytes.asSlice(0, offset);
      }
      offset += recordBytes;
    }
    return bytes.asSlice(0, offset);
  }

  private MemorySegment readBytes(long address, long byteCount) {
    MemorySegment bytes = MemorySegment.ofArray(new byte[(int) byteCount]);
    log.readFile(address, bytes);
    return bytes;
  }
}
