package dev.tidemark.client.cache;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The files of a cache, each used by one thread at a time. The cache verifies all that it reads, so
 * after a crash any part of any write may be missing.
 */
public interface CacheFiles extends AutoCloseable {
  /** Writes a checkpoint's contents. */
  interface CheckpointWriter {
    void writeTo(OutputStream output) throws IOException;
  }

  void setRecordsLength(long sizeBytes) throws IOException;

  /** Fills {@code target}, or as much of it as the file has. Any thread may call it. */
  void readRecords(long offset, MemorySegment target) throws IOException;

  /** Writes at the disk's pace, which leaves the disk to its other users in between. */
  void writeRecords(long offset, MemorySegment source) throws IOException;

  /** Like {@link #writeRecords}, but waits for the disk only when it lags far behind. */
  default void writeRecordsBehind(long offset, MemorySegment source) throws IOException {
    writeRecords(offset, source);
  }

  /** Returns null if there is no checkpoint. */
  @Nullable InputStream openCheckpoint() throws IOException;

  /** Returns the first {@code maxBytes} of each checkpoint in this cache's directory. */
  List<byte[]> readSharedCheckpoints(int maxBytes) throws IOException;

  /** Replaces the checkpoint atomically. */
  void replaceCheckpoint(CheckpointWriter writer) throws IOException;

  void deleteCheckpoint() throws IOException;

  /** Returns the text that names the cache's cluster, or an empty string. */
  String readLineage() throws IOException;

  /** Returns those texts of all caches that share a directory with this one, the newest first. */
  List<String> readSharedLineages() throws IOException;

  /** Replaces that text atomically and durably. */
  void replaceLineage(String text) throws IOException;

  @Override
  void close() throws IOException;
}
