package dev.tidemark.base.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Synchronous file system calls, so that the code above them also runs on a disk in memory. The
 * abstract methods are single system calls, whose effect on a directory is durable only after
 * {@link #syncDirectory}. The default methods compose them. Thread-safe.
 */
public interface Disk {
  /** The operating system's file systems. */
  @SuppressWarnings("ClassInitializationDeadlock") // No other code names SystemDisk.
  Disk SYSTEM = new SystemDisk();

  /** The alignment of direct I/O. */
  int BLOCK_BYTES = 4096;

  /** The unit that a power loss leaves either written or unchanged. */
  int SECTOR_BYTES = 512;

  /** Every file is opened for reading. */
  enum OpenFlag {
    WRITE,
    /** Creates the file if it is missing. Requires {@link #WRITE}. */
    CREATE,
    /**
     * Bypasses the page cache, if the file system supports that. The offset, length and address of
     * a write must be multiples of {@link #BLOCK_BYTES}.
     */
    DIRECT,
    /** Each write is durable on return. */
    SYNC
  }

  /** Describes a file, or the target of a symbolic link. */
  record FileStatus(boolean directory, boolean symbolicLink, long sizeBytes, int linkCount) {}

  /**
   * What a rename and a block-level snapshot preserve, and a copy of a file does not. A file system
   * may reuse an inode number, and one that stores no birth time reports the last modification.
   */
  record FileIdentity(long inode, long birthNanos) {}

  DiskFile openFile(Path path, OpenFlag... flags) throws IOException;

  /** Returns null if {@code path} does not exist. */
  @Nullable FileStatus findStatus(Path path) throws IOException;

  FileIdentity readIdentity(Path file) throws IOException;

  /** Returns the sorted entries of {@code directory}. */
  List<Path> listDirectory(Path directory) throws IOException;

  /** Creates {@code directory} unless it exists. Its parent must exist. */
  void createDirectory(Path directory) throws IOException;

  /** Deletes a file or an empty directory, if it exists. */
  void deleteFile(Path path) throws IOException;

  /** Atomically renames a file or directory, replacing a file at {@code target}. */
  void renameFile(Path source, Path target) throws IOException;

  /** Creates the hard link {@code link} to the file {@code existing}. */
  void createLink(Path link, Path existing) throws IOException;

  /** Makes earlier creations, renames and deletions in {@code directory} durable. */
  void syncDirectory(Path directory) throws IOException;

  /** Returns the free space of the file system that holds {@code directory}. */
  long getUsableBytes(Path directory) throws IOException;

  /**
   * Throws unless a {@link OpenFlag#DIRECT} read of the existing {@code file} shows what is
   * durable. After a failed sync, the page cache holds bytes that never reach the device.
   */
  default void checkDirectIo(Path file) throws IOException {}

  default boolean fileExists(Path path) throws IOException {
    return findStatus(path) != null;
  }

  /** Returns a new file that has the name {@code path} only for a moment. */
  default DiskFile createUnlinkedFile(Path path) throws IOException {
    DiskFile file = openFile(path, OpenFlag.WRITE, OpenFlag.CREATE);
    try {
      deleteFile(path);
      return file;
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  default byte[] readFile(Path path) throws IOException {
    try (DiskFile file = openFile(path)) {
      ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(file.getSizeBytes()));
      if (!file.readFully(content, 0)) {
        throw new IOException("File " + path + " was truncated while it was read");
      }
      return content.array();
    }
  }

  /** Durably creates or replaces {@code path}. A crash leaves either the old or the new content. */
  default void replaceFile(Path path, byte[] content) throws IOException {
    replaceFile(path, List.of(content));
  }

  /** Like {@link #replaceFile(Path, byte[])}, with the concatenation of {@code arrays}. */
  default void replaceFile(Path path, List<byte[]> arrays) throws IOException {
    Path temporaryPath = path.resolveSibling(path.getFileName() + DurableFiles.TEMPORARY_SUFFIX);
    FullDisks.writeWhenSpace(
        path,
        () -> {
          try (DiskFile file = openFile(temporaryPath, OpenFlag.WRITE, OpenFlag.CREATE)) {
            file.truncateFile(0);
            long offset = 0;
            for (byte[] array : arrays) {
              file.writeFully(ByteBuffer.wrap(array), offset);
              offset += array.length;
            }
            file.syncFile();
          }
          renameDurably(temporaryPath, path);
          return path;
        });
  }

  /** Durably renames a synced file or directory, replacing a file at {@code target}. */
  default void renameDurably(Path source, Path target) throws IOException {
    renameFile(source, target);
    syncDirectory(getParent(target));
    if (!getParent(source).equals(getParent(target))) {
      syncDirectory(getParent(source));
    }
  }

  /** Durably creates {@code directory} and its missing parents. */
  default void createDirectories(Path directory) throws IOException {
    FileStatus status = findStatus(directory);
    if (status == null || !status.directory()) {
      createDirectories(getParent(directory));
      createDirectory(directory);
      syncDirectory(getParent(directory));
    }
  }

  /** Returns the sorted files below {@code root}, without following links to directories. */
  default List<Path> listFiles(Path root) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path path : listDirectory(root)) {
      FileStatus status = findStatus(path);
      if (status != null && !status.directory()) {
        files.add(path);
      } else if (status != null && !status.symbolicLink()) {
        files.addAll(listFiles(path));
      }
    }
    files.sort(null);
    return files;
  }

  /** Deletes {@code root} with its contents, if it exists. Follows no symbolic link. */
  default void deleteTree(Path root) throws IOException {
    try {
      deleteFile(root);
    } catch (DirectoryNotEmptyException _) {
      for (Path path : listDirectory(root)) {
        deleteTree(path);
      }
      deleteFile(root);
    }
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent(), "path has no parent");
  }
}
