package dev.tidemark.storage.segment;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Disk space that is released when another program has taken the rest, so that the writes in flight
 * and the lease renewals still succeed. The file is unlinked, so no copy of the directory includes
 * it and a crash frees it for the restart. Thread-safe.
 */
public final class SpaceReserve implements AutoCloseable {
  private static final int RELEASE_DIVISOR = 4;
  private static final int ALLOCATION_FACTOR = 6;

  private final Path path;
  private final long sizeBytes;
  private @Nullable NativeFile file;

  public SpaceReserve(Path directory, long sizeBytes) {
    this.path = directory.resolve("space-reserve");
    this.sizeBytes = sizeBytes;
  }

  /** Releases the space if {@code freeBytes} is near zero, and allocates it if there is plenty. */
  public synchronized void updateAllocation(long freeBytes) {
    if (freeBytes < sizeBytes / RELEASE_DIVISOR) {
      close();
    } else if (file == null && freeBytes > ALLOCATION_FACTOR * sizeBytes) {
      try {
        Files.deleteIfExists(path);
        NativeFile created = NativeFile.createFile(path);
        file = created;
        Files.delete(path);
        created.tryAllocate(sizeBytes);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Override
  public synchronized void close() {
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
