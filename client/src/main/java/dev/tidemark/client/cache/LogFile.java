package dev.tidemark.client.cache;

import java.lang.foreign.MemorySegment;

/**
 * The region of the record file that backs one {@link RecordLog}. Its methods wait for the disk, so
 * the writer thread never calls them.
 */
final class LogFile {
  private final CacheFiles files;
  private final BackgroundQueue background;
  private final long fileOffset;
  private final MemorySegment mapping;

  LogFile(CacheFiles files, BackgroundQueue background, long fileOffset, MemorySegment mapping) {
    this.files = files;
    this.background = background;
    this.fileOffset = fileOffset;
    this.mapping = mapping;
  }

  /**
   * A failed write leaves records that fail verification.
   *
   * @param urgent whether appends need the memory of {@code source}
   */
  void write(long address, MemorySegment source, boolean urgent) {
    long offset = fileOffset + address % mapping.byteSize();
    background.tryDiskOperation(
        "write records",
        urgent
            ? () -> files.writeRecordsBehind(offset, source)
            : () -> files.writeRecords(offset, source));
  }

  /**
   * Copies bytes that the caller must then verify, and calls {@link #discardPendingFault} if they
   * fail. Nothing but this copy touches the mapping: a bus error inside a checksum intrinsic or in
   * application code would end the process.
   */
  void read(long address, MemorySegment target) {
    try {
      MemorySegment.copy(mapping, address % mapping.byteSize(), target, 0, target.byteSize());
    } catch (InternalError truncatedOrUnreadable) {
      target.fill((byte) 0);
    }
  }

  /**
   * The JVM reports a bus error in compiled code late, at the thread's next safepoint poll. The
   * caller catches {@link InternalError} around {@link #read} and this call, which forces a poll.
   */
  @SuppressWarnings("ThreadPriorityCheck")
  static void discardPendingFault() {
    try {
      Thread.yield();
    } catch (InternalError truncatedOrUnreadable) {
      // The bytes have already failed verification.
    }
  }
}
