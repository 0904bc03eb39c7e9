package dev.tidemark.replication.microraft.store;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.Disk.OpenFlag;
import dev.tidemark.base.io.DiskFile;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Tells a log directory from its copies, by two files that are never replaced. A rename keeps both
 * values.
 *
 * @param stateInode the inode number of the {@link StateFile}. It changes if a tool such as rsync
 *     replaces only the files that differ
 * @param birthNanos the birth time of the empty file {@code origin}. It changes if a copy reuses
 *     the deleted original's inode numbers. The file is never written, so the value is also
 *     constant on a file system that reports the last modification instead
 */
record DirectoryOrigin(long stateInode, long birthNanos) {
  /** The value of a replicated member's log, which may be copied, and of releases up to 0.3. */
  static final DirectoryOrigin UNRECORDED = new DirectoryOrigin(0, 0);

  private static final String FILE_NAME = "origin";

  /** Durably creates the missing file, and returns the origin of {@code directory}. */
  static DirectoryOrigin createOrigin(Disk disk, Path directory) throws IOException {
    try (DiskFile file =
        disk.openFile(directory.resolve(FILE_NAME), OpenFlag.WRITE, OpenFlag.CREATE)) {
      file.syncFile();
    }
    disk.syncDirectory(directory);
    return readOrigin(disk, directory);
  }

  /** Returns whether this origin was recorded for a directory other than {@code directory}. */
  boolean excludesDirectory(Disk disk, Path directory) throws IOException {
    return !equals(UNRECORDED)
        && !(disk.fileExists(directory.resolve(FILE_NAME)) && equals(readOrigin(disk, directory)));
  }

  private static DirectoryOrigin readOrigin(Disk disk, Path directory) throws IOException {
    return new DirectoryOrigin(
        disk.readIdentity(directory.resolve(StateFile.FILE_NAME)).inode(),
        disk.readIdentity(directory.resolve(FILE_NAME)).birthNanos());
  }
}
