package dev.tidemark.operations.backup;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.Disk.OpenFlag;
import dev.tidemark.base.io.DiskFile;
import dev.tidemark.base.io.DurableFiles;
import dev.tidemark.operations.archive.Archive;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import java.io.IOException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the restores of a backup, so that their clusters issue different OIDs and TIDs. Each
 * creates an empty file {@code restore-N} before it installs its cluster. Until then it locks
 * {@code restore-N.lock}, so the index of a killed restore is free again.
 */
final class RestoreCounter implements AutoCloseable {
  private final Archive archive;
  private int index;
  private @Nullable DiskFile lockFile;

  RestoreCounter(Archive archive) {
    this.archive = archive;
  }

  /** Returns the lowest index that no recorded or running restore has. */
  int acquireIndex() {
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
      Files.createFile(getRecordPath());
      DurableFiles.syncDirectory(archive.resolve("."));
    } catch (FileAlreadyExistsException failure) {
      throw new CommandException(
          ExitCode.IN_USE,
          "A concurrent restore has created " + getRecordPath() + "; run the command again",
          failure);
    } catch (IOException failure) {
      System.err.println(
          "Warning: cannot record this restore in the backup (%s), so a later restore of it may issue the same OIDs"
              .formatted(failure));
    }
  }

  /** Returns false if another restore holds the lock. */
  private boolean tryLockIndex() {
    try {
      DiskFile file = Disk.SYSTEM.openFile(getLockPath(), OpenFlag.WRITE, OpenFlag.CREATE);
      try {
        lockFile = file.tryLock() ? file : null;
      } finally {
        if (lockFile == null) {
          file.close();
        }
      }
      return lockFile != null;
    } catch (OverlappingFileLockException _) {
      return false;
    } catch (IOException _) {
      // The backup is read-only or has no locks. recordIndex reports the consequences.
      return true;
    }
  }

  private boolean isIndexRecorded() {
    return Files.exists(getRecordPath(), LinkOption.NOFOLLOW_LINKS);
  }

  private Path getRecordPath() {
    return archive.resolve("restore-" + index);
  }

  private Path getLockPath() {
    return archive.resolve("restore-" + index + ".lock");
  }

  /** Releases the lock. An index that was not recorded is then free. */
  @Override
  public void close() {
    try (DiskFile file = lockFile) {
      if (file != null) {
        Disk.SYSTEM.deleteFile(getLockPath());
      }
    } catch (IOException _) {
      // A remaining file has no effect without its lock.
    }
    lockFile = null;
  }
}
