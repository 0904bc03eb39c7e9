package dev.tidemark.storage.segment;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.FullDisks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * The files of deleted segments, kept briefly for new segments to overwrite. That reuses their
 * blocks and page cache, which saves the kernel from freeing, discarding and allocating both. One
 * thread adds and expires files; the writers take them.
 */
final class SpareFiles {
  private static final int MAX_FILE_COUNT = 32;

  /** Deletions take at most one part in this many of the time. */
  private static final int DELETION_INTERVAL_FACTOR = 20;

  /** Deletions are not paced while the spare files exceed this fraction of the free space. */
  private static final int SCARCE_SPACE_DIVISOR = 8;

  /** Spare files above this fraction of the free space are deleted before they expire. */
  private static final int FULL_DISK_DIVISOR = 4;

  private record Spare(Path path, long sizeBytes, long addedNanos) {}

  private final Deque<Spare> spares = new ConcurrentLinkedDeque<>();
  private final StoreEnvironment environment;
  private long nextDeletionNanos;

  SpareFiles(StoreEnvironment environment) {
    this.environment = environment;
    nextDeletionNanos = environment.nanoClock.getAsLong();
  }

  /** Keeps or deletes a closed file. One that an export still links to must never change. */
  void addFile(Path path) throws IOException {
    Disk.FileStatus status = environment.disk.findStatus(path);
    if (status != null && status.linkCount() == 1) {
      spares.add(new Spare(path, status.sizeBytes(), environment.nanoClock.getAsLong()));
    } else {
      environment.disk.deleteFile(path);
    }
  }

  /** Opens a new file at {@code path} for writing. It may have arbitrary content. */
  StoreFile takeFile(Path path) {
    Spare spare = spares.pollFirst();
    if (spare == null) {
      return environment.openFile(path, StoreFile.Mode.CREATE);
    }
    try {
      FullDisks.writeWhenSpace(
          path,
          () -> {
            environment.disk.renameFile(spare.path(), path);
            return path;
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return environment.openFile(path, StoreFile.Mode.WRITE);
  }

  /**
   * Deletes one expired or surplus file, if a deletion is due. Discarding a file's blocks can stall
   * the disk, and a run of deletions would hold up the log's syncs (journal/disk-stalls.md).
   */
  void deleteExpiredFile(Duration lifetime) throws IOException {
    Spare oldest = spares.peekFirst();
    long startNanos = environment.nanoClock.getAsLong();
    if (oldest == null) {
      return;
    }
    long sizeBytes = getSizeBytes();
    long usableBytes =
        environment.disk.getUsableBytes(Objects.requireNonNull(oldest.path().getParent()));
    boolean isExpired =
        spares.size() > MAX_FILE_COUNT || startNanos - oldest.addedNanos() > lifetime.toNanos();
    boolean isDue =
        startNanos - nextDeletionNanos >= 0 || sizeBytes > usableBytes / SCARCE_SPACE_DIVISOR;
    // Nothing else can use a spare file's space, so none is kept on a nearly full disk.
    if (((isExpired && isDue) || sizeBytes > usableBytes / FULL_DISK_DIVISOR)
        && spares.remove(oldest)) {
      environment.disk.deleteFile(oldest.path());
      nextDeletionNanos =
          startNanos + DELETION_INTERVAL_FACTOR * (environment.nanoClock.getAsLong() - startNanos);
    }
  }

  long getSizeBytes() {
    return spares.stream().mapToLong(Spare::sizeBytes).sum();
  }
}
