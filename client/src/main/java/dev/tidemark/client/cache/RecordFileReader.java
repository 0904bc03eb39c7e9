package dev.tidemark.client.cache;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Reads the record file on the application's threads. It uses no mapping, because a thread that
 * waits for the disk in a page fault delays every safepoint, and so stops the whole JVM.
 *
 * <p>An interrupt closes a channel, which is then opened again. The path may name another file by
 * then, whose bytes fail verification. Thread-safe.
 */
final class RecordFileReader {
  /** Bounds the direct buffer that the JDK keeps for each thread that has read into the heap. */
  private static final int MAX_READ_BYTES = 128 << 10;

  private final Path path;
  private volatile @Nullable FileChannel channel;
  private boolean closed;

  RecordFileReader(Path path) {
    this.path = path;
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
          if (source.read(target, offset + target.position()) < 0) {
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

  /** Returns the channel, after opening one if none is open. */
  synchronized FileChannel openChannel() throws IOException {
    if (closed) {
      throw new IllegalStateException("The cache is closed");
    }
    FileChannel current = channel;
    if (current == null || !current.isOpen()) {
      current = FileChannel.open(path);
      channel = current;
    }
    return current;
  }

  synchronized void close() throws IOException {
    closed = true;
    FileChannel current = channel;
    if (current != null) {
      current.close();
    }
  }
}
