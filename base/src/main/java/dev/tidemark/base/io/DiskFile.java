package dev.tidemark.base.io;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;

/** An open file of a {@link Disk}. Thread-safe. */
public interface DiskFile extends Closeable {
  /** Fills {@code buffer} from {@code offset}. Returns false if the file ends first. */
  boolean readFully(ByteBuffer buffer, long offset) throws IOException;

  /** Writes all remaining bytes of {@code buffer} at {@code offset}. */
  void writeFully(ByteBuffer buffer, long offset) throws IOException;

  long getSizeBytes() throws IOException;

  /** Shortens the file, if it is longer than {@code sizeBytes}. */
  void truncateFile(long sizeBytes) throws IOException;

  /**
   * Makes the content and size durable, but not the directory entry. After a failure, the page
   * cache may hold bytes that no later sync writes; only a {@link Disk.OpenFlag#DIRECT} read shows
   * what the device has.
   */
  void syncFile() throws IOException;

  /**
   * Returns the whole content, which must no longer change. It stays readable until {@code arena}
   * is closed, also after the file is. A real file is mapped instead of copied.
   */
  default ByteBuffer mapFile(Arena arena) throws IOException {
    ByteBuffer content = arena.allocate(getSizeBytes()).asByteBuffer();
    readFully(content, 0);
    return content.flip().asReadOnlyBuffer();
  }

  /** Locks the file until it is closed. Returns false if another process holds the lock. */
  boolean tryLock() throws IOException;
}
