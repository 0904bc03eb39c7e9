package dev.tidemark.storage;

import dev.tidemark.protocol.io.Disk;
import dev.tidemark.protocol.io.DurableFiles;
import dev.tidemark.protocol.io.FileWatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Directory operations that the object store and the change log share. */
public final class StoreFiles {
  private StoreFiles() {}

  /** Returns the sorted names in {@code directory} that end with {@code suffix}. */
  public static List<String> listNames(Path directory, String suffix) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.endsWith(suffix))
          .sorted()
          .toList();
    }
  }

  /**
   * Creates {@code directory} if necessary and deletes the temporary files of a crashed process.
   */
  public static void prepareDirectory(Path directory) throws IOException {
    DurableFiles.createDirectories(directory);
    for (String name : listNames(directory, DurableFiles.TEMPORARY_SUFFIX)) {
      Disk.SYSTEM.deleteFile(directory.resolve(name));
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

  /** Adds the immutable {@code file} to {@code directory}; copies it only across file systems. */
  public static void linkFile(Path file, Path directory) throws IOException {
    Path target = directory.resolve(file.getFileName());
    if (Files.getAttribute(file, "unix:dev").equals(Files.getAttribute(directory, "unix:dev"))) {
      Files.createLink(target, file);
    } else {
      Files.copy(file, target);
      DurableFiles.syncFile(target);
    }
  }
}
