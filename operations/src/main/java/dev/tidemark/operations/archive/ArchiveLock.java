package dev.tidemark.operations.archive;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.Disk.OpenFlag;
import dev.tidemark.base.io.DiskFile;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.directory.DirectoryLock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;

/**
 * Excludes other writers of an archive, also those on other hosts. NFS keeps a {@link
 * DirectoryLock} local but sends the lock of a regular file to its server, so this takes both. The
 * file exists only while it is held, and after a crash.
 */
public final class ArchiveLock implements AutoCloseable {
  static final String FILE_NAME = ".lock";

  private final DirectoryLock directoryLock;
  private final Path path;
  private final DiskFile file;

  private ArchiveLock(DirectoryLock directoryLock, Path path, DiskFile file) {
    this.directoryLock = directoryLock;
    this.path = path;
    this.file = file;
  }

  /**
   * Locks the existing {@code directory}.
   *
   * @throws CommandException if another process holds the lock
   */
  static ArchiveLock acquireLock(Path directory) throws IOException {
    DirectoryLock directoryLock = DirectoryLock.acquire(directory);
    Path path = directory.resolve(FILE_NAME);
    try {
      return new ArchiveLock(directoryLock, path, lockFile(path));
    } catch (IOException | RuntimeException failure) {
      directoryLock.close();
      throw failure;
    }
  }

  private static DiskFile lockFile(Path path) throws IOException {
    Disk.SYSTEM.openFile(path, OpenFlag.WRITE, OpenFlag.CREATE).close();
    try {
      // The previous holder may delete the file between this open and the lock.
      Object fileKey = Files.getAttribute(path, "fileKey");
      DiskFile file = Disk.SYSTEM.openFile(path, OpenFlag.WRITE);
      boolean locked = false;
      try {
        locked = file.tryLock() && Objects.equals(fileKey, Files.getAttribute(path, "fileKey"));
      } finally {
        if (!locked) {
          file.close();
        }
      }
      if (locked) {
        return file;
      }
    } catch (NoSuchFileException _) {
      // Another host held the lock until a moment ago.
    }
    throw new CommandException(
        ExitCode.IN_USE,
        "The directory " + path.getParent() + " is in use by a Tidemark process on another host");
  }

  @Override
  public void close() {
    try (directoryLock;
        file) {
      Disk.SYSTEM.deleteFile(path);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
