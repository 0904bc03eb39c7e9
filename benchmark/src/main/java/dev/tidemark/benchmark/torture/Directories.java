package dev.tidemark.benchmark.torture;

import dev.tidemark.base.io.FileTrees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Saves and restores directories. */
final class Directories {
  private Directories() {}

  /** Makes {@code target} a copy of {@code source}, which nothing may be modifying. */
  static void copyTree(Path source, Path target) {
    FileTrees.deleteTree(target);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot copy " + source + " to " + target, e);
    }
  }
}
