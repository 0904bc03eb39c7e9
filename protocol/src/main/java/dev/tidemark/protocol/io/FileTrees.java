package dev.tidemark.protocol.io;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;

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
}
