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
  private final long sizeBytes;

  LogFile(CacheFiles files, BackgroundQueue background, long fileOffset, long sizeBytes) {
    this.files = files;
    this.background = background;
    this.fileOffset = fileOffset;
    this.sizeBytes = sizeBytes;
  }

  /**
   * A failed write leaves records that fail verification.
   *
   * @param urgent whether appends need the memory of {@code source}
   */
  void write(long address, MemorySegment source, boolean urgent) {
    long offset = fileOffset + address % sizeBytes;
    background.tryDiskOperation(
        "write records",
        urgent
            ? () -> files.writeRecordsBehind(offset, source)
            : () -> files.writeRecords(offset, source));
  }

  /** Copies bytes that the caller must then verify; after a failed read they do not pass. */
  void read(long address, MemorySegment target) {
    background.tryDiskOperation(
        "read records", () -> files.readRecords(fileOffset + address % sizeBytes, target));
  }
}
