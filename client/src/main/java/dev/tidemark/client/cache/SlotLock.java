package dev.tidemark.client.cache;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Excludes every other client from a slot, in any process and any class loader.
 *
 * <p>On POSIX systems, closing any descriptor of a file releases the process's lock on it, so a
 * second client of the same JVM must not even open the file {@code lock}. A shared lock on {@code
 * jvm-lock} decides that first: the JVM tracks its locks across class loaders, and other processes
 * ignore that one, so it does no harm if the kernel releases it.
 */
final class SlotLock implements Closeable {
  private final FileChannel jvmChannel;
  private @Nullable FileChannel processChannel;

  private SlotLock(FileChannel jvmChannel) {
    this.jvmChannel = jvmChannel;
  }

  /** Returns null if another client holds the slot. */
  static @Nullable SlotLock tryAcquire(Path directory) throws IOException {
    SlotLock lock = new SlotLock(CacheSlot.openPrivateFile(directory.resolve("jvm-lock")));
    boolean acquired = false;
    try {
      if (lock.jvmChannel.tryLock(0, Long.MAX_VALUE, true) != null) {
        lock.processChannel = CacheSlot.openPrivateFile(directory.resolve("lock"));
        acquired = lock.processChannel.tryLock() != null;
      }
    } catch (OverlappingFileLockException _) {
      // Another client of this JVM holds the slot.
    } finally {
      if (!acquired) {
        lock.close();
      }
    }
    return acquired ? lock : null;
  }

  @Override
  public void close() throws IOException {
    try (jvmChannel) {
      if (processChannel != null) {
        processChannel.close();
      }
    }
  }
}
