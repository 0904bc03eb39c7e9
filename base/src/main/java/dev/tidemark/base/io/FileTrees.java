package dev.tidemark.base.io;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Lists and deletes directory trees on {@link Disk#SYSTEM}. */
public final class FileTrees {
  private FileTrees() {}

  public static List<Path> listFiles(Path root) throws IOException {
    return Disk.SYSTEM.listFiles(root);
  }

  /** Deletes {@code root} with its contents, if it exists. */
  public static void deleteTree(Path root) {
    try {
      Disk.SYSTEM.deleteTree(root);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the files and directories directly in {@code directory}. */
  public static List<Path> listEntries(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.toList();
    }
  }
}
