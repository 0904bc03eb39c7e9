package dev.tidemark.storage.segment;

import dev.tidemark.storage.DamagedRecordException;
import java.lang.foreign.MemorySegment;

/** An open segment or index file. I/O errors are {@link java.io.UncheckedIOException}s. */
interface StoreFile extends AutoCloseable {
  enum Mode {
    /** Throws a {@link DamagedRecordException} if the file is missing. */
    READ,
    WRITE,
    /** The file must not exist. */
    CREATE
  }

  /**
   * Fills {@code target} unless the file ends first or a sector is unreadable, and returns the
   * number of bytes read. Callers treat missing bytes as damage.
   */
  long readBytes(MemorySegment target, long offset);

  /** Reads the prefix of {@code target} that the page cache holds, and returns its length. */
  long readResidentBytes(MemorySegment target, long offset);

  void writeBytes(MemorySegment source, long offset);

  void truncateFile(long sizeBytes);

  void disableReadahead();

  /** Starts to read a range into the page cache, without waiting for it. */
  default void prefetchBytes(long offset, long length) {}

  /** Sends a range to the device, and waits for it if {@code wait}. It does not make it durable. */
  void startWriteBack(long offset, long length, boolean wait);

  void syncData();

  @Override
  void close();
}
