package dev.tidemark.operations.backup;

import dev.tidemark.operations.repository.BackupStorage;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the restores of a backup, so that their clusters issue different OIDs and TIDs. Each
 * creates a file {@code restore-N} before it installs its cluster. Until then it locks {@code
 * restore-N.lock}, so the index of a killed restore is free again. On S3, which has no locks, the
 * later of two concurrent restores fails instead.
 */
final class RestoreCounter implements AutoCloseable {
  private final BackupStorage storage;
  private int index;
  private @Nullable Closeable lock;

  RestoreCounter(BackupStorage storage) {
    this.storage = storage;
  }

  /** Returns the lowest index that no recorded or running restore has. */
  int acquireIndex() throws IOException {
    // The previous holder of the lock may record its index after the first check.
    while (isIndexRecorded() || !tryLockIndex() || isIndexRecorded()) {
      close();
      index++;
    }
    return index;
  }

  /** Records the acquired index, or warns if the backup is not writable. */
  void recordIndex() {
    try {
      if (storage.tryCreateMarker(getRecordName())) {
        return;
      }
    } catch (IOException | CommandException failure) {
      System.err.println(
          "Warning: cannot record this restore in the backup (%s), so a later restore of it may issue the same OIDs"
              .formatted(failure));
      return;
    }
    throw new CommandException(
        ExitCode.IN_USE,
        "A concurrent restore has created %s; run the command again"
            .formatted(storage.formatLocation(getRecordName())));
  }

  private boolean tryLockIndex() {
    lock = storage.tryLock(getRecordName() + ".lock");
    return lock != null;
  }

  private boolean isIndexRecorded() throws IOException {
    return storage.fileExists(getRecordName());
  }

  private String getRecordName() {
    return "restore-" + index;
  }

  /** Releases the lock. An index that was not recorded is then free. */
  @Override
  public void close() {
    try {
      if (lock != null) {
        lock.close();
      }
    } catch (IOException _) {
      // A remaining file has no effect without its lock.
    }
    lock = null;
  }
}
