package dev.tidemark.storage;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.Disk.OpenFlag;
import dev.tidemark.base.io.DiskFile;
import dev.tidemark.base.io.DurableFiles;
import dev.tidemark.base.io.FileWatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** File operations that the object store and the change log share. */
public final class StoreFiles {
  private static final Logger logger = LoggerFactory.getLogger(StoreFiles.class);

  private static final int COPY_BUFFER_BYTES = 1 << 20;

  private StoreFiles() {}

  /** Returns the sorted names in {@code directory} that end with {@code suffix}. */
  public static List<String> listNames(Disk disk, Path directory, String suffix)
      throws IOException {
    return disk.listDirectory(directory).stream()
        .map(file -> file.getFileName().toString())
        .filter(name -> name.endsWith(suffix))
        .toList();
  }

  /**
   * Creates {@code directory} if necessary and deletes the temporary files of a crashed process.
   */
  public static void prepareDirectory(Disk disk, Path directory) throws IOException {
    disk.createDirectories(directory);
    // The previous process may have died between creating the directory and syncing its parent.
    disk.syncDirectory(Objects.requireNonNull(directory.toAbsolutePath().getParent()));
    for (String name : listNames(disk, directory, DurableFiles.TEMPORARY_SUFFIX)) {
      disk.deleteFile(directory.resolve(name));
    }
  }

  /**
   * Precedes a checkpoint, after which the log no longer replays what a lost file held.
   *
   * @throws DamagedRecordException if another process has deleted or replaced a watched file
   */
  public static void checkNoFileIsLost(Path directory) {
    List<FileWatch.LostFile> lostFiles = FileWatch.findLostFiles(directory);
    if (!lostFiles.isEmpty()) {
      throw new DamagedRecordException(FileWatch.describeLoss(lostFiles));
    }
  }

  /**
   * Adds the immutable {@code file} to {@code directory}; copies it only if it cannot be linked.
   */
  public static void linkFile(Disk disk, Path file, Path directory) throws IOException {
    if (!disk.fileExists(file)) {
      throw new DamagedRecordException("File " + file + " is missing");
    }
    Path target = directory.resolve(file.getFileName());
    try {
      disk.createLink(target, file);
    } catch (FileAlreadyExistsException exists) {
      throw exists;
    } catch (FileSystemException _) {
      // The JDK has no exception type for a link across file systems.
      copyZeroFilled(disk, file, target);
    }
  }

  /** Creates {@code path} for writing. It must not exist. */
  public static DiskFile createFile(Disk disk, Path path) throws IOException {
    if (disk.fileExists(path)) {
      throw new FileAlreadyExistsException(path.toString());
    }
    return disk.openFile(path, OpenFlag.WRITE, OpenFlag.CREATE);
  }

  /**
   * Returns the content of {@code path}. A failure to open it, such as a missing permission or a
   * lack of descriptors, says nothing about the content and remains an {@link IOException}.
   *
   * @throws DamagedRecordException if the opened file cannot be read
   */
  public static byte[] readFile(Disk disk, Path path) throws IOException {
    try (DiskFile file = disk.openFile(path)) {
      ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(file.getSizeBytes()));
      if (!ChangeBlock.tryRead(file, content, 0)) {
        throw new DamagedRecordException("File " + path + " has an unreadable block");
      }
      return content.array();
    }
  }

  /**
   * Reads {@code length} bytes at the block-aligned {@code offset}, with zeros for each unreadable
   * block. The checksums in a state's files then confine the damage to the records in that block.
   */
  public static byte[] readZeroFilled(Disk disk, Path path, long offset, int length)
      throws IOException {
    try (DiskFile file = disk.openFile(path)) {
      return readZeroFilled(file, path, offset, length);
    }
  }

  private static byte[] readZeroFilled(DiskFile file, Path path, long offset, int length)
      throws IOException {
    byte[] bytes = new byte[length];
    if (ChangeBlock.tryRead(file, ByteBuffer.wrap(bytes), offset)) {
      return bytes;
    }
    for (int start = 0; start < length; start += Disk.BLOCK_BYTES) {
      int end = Math.min(length, start + Disk.BLOCK_BYTES);
      if (!ChangeBlock.tryRead(
          file, ByteBuffer.wrap(bytes).slice(start, end - start), offset + start)) {
        logger.error(
            "Cannot read {} at offset {}; the block is copied as zeros", path, offset + start);
        Arrays.fill(bytes, start, end, (byte) 0);
      }
    }
    return bytes;
  }

  /**
   * Copies {@code source} as {@link #readZeroFilled} reads it, and syncs {@code target} but not its
   * directory.
   */
  public static void copyZeroFilled(Disk disk, Path source, Path target) throws IOException {
    try (DiskFile input = disk.openFile(source);
        DiskFile output = disk.openFile(target, OpenFlag.WRITE, OpenFlag.CREATE)) {
      long sizeBytes = input.getSizeBytes();
      for (long offset = 0; offset < sizeBytes; offset += COPY_BUFFER_BYTES) {
        int length = (int) Math.min(COPY_BUFFER_BYTES, sizeBytes - offset);
        output.writeFully(ByteBuffer.wrap(readZeroFilled(input, source, offset, length)), offset);
      }
      output.syncFile();
    }
  }
}
