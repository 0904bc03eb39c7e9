package dev.tidemark.storage;

import dev.tidemark.protocol.io.DurableFiles;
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
      Files.delete(directory.resolve(name));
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
