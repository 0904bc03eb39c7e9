package dev.tidemark.client.cache;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the record file on the application's threads. It uses no mapping, because a thread that
 * waits for the disk in a page fault delays every safepoint, and so stops the whole JVM.
 *
 * <p>An interrupt closes a channel, which is then opened again. If the path no longer names the
 * same file, reads take turns on a descriptor that no interrupt closes. Thread-safe.
 */
final class RecordFileReader {
  /** Bounds the direct buffer that the JDK keeps for each thread that has read into the heap. */
  private static final int MAX_READ_BYTES = 128 << 10;

  private final Path path;
  private final @Nullable Object fileKey;
  private final RandomAccessFile fallbackFile;
  private volatile @Nullable FileChannel channel;
  private boolean closed;
  private boolean detached;

  RecordFileReader(Path path) throws IOException {
    this.path = path;
    fileKey = readFileKey();
    fallbackFile = new RandomAccessFile(path.toFile(), "r");
  }

  /** Fills a new buffer, up to the end of the file. It keeps the thread's interrupt status. */
  void read(long offset, ByteBuffer target) throws IOException {
    FileChannel source = channel;
    boolean interrupted = false;
    try {
      while (target.position() < target.capacity()) {
        interrupted |= Thread.interrupted();
        source = source == null ? openChannel() : source;
        target.limit(Math.min(target.capacity(), target.position() + MAX_READ_BYTES));
        try {
          long position = offset + target.position();
          if ((source == null ? readFallback(target, position) : source.read(target, position))
              < 0) {
            return;
          }
        } catch (ClosedChannelException _) {
          source = null;
        }
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private synchronized int readFallback(ByteBuffer target, long position) throws IOException {
    byte[] bytes = new byte[target.remaining()];
    fallbackFile.seek(position);
    int byteCount = fallbackFile.read(bytes);
    target.put(bytes, 0, Math.max(byteCount, 0));
    return byteCount;
  }

  /** Returns an open channel, or null if the file has been deleted or replaced. */
  synchronized @Nullable FileChannel openChannel() throws IOException {
    if (closed) {
      throw new IllegalStateException("The cache is closed");
    }
    FileChannel current = channel;
    if (!detached && (current == null || !current.isOpen())) {
      current = openSameFile();
      channel = current;
      detached = current == null;
    }
    return current;
  }

  private @Nullable FileChannel openSameFile() throws IOException {
    try {
      return Objects.equals(fileKey, readFileKey()) ? FileChannel.open(path) : null;
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  private @Nullable Object readFileKey() throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }

  synchronized void close() throws IOException {
    closed = true;
    FileChannel current = channel;
    try (fallbackFile) {
      if (current != null) {
        current.close();
      }
    }
  }
}
