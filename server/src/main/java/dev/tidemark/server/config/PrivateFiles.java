package dev.tidemark.server.config;

import dev.tidemark.protocol.io.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Durable files and directories that only their owner can read. */
public final class PrivateFiles {
  private PrivateFiles() {}

  /** Creates {@code directory} and its missing parents, or restricts it if it exists. */
  public static void createDirectory(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null) {
      createDirectoryIfMissing(parent);
    }
    DurableFiles.createDirectories(directory);
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
  }

  /** Like {@link #createDirectory}, but leaves the permissions of an existing directory alone. */
  public static void createDirectoryIfMissing(Path directory) throws IOException {
    if (!Files.exists(directory)) {
      createDirectory(directory);
    }
  }

  /** Creates or atomically replaces {@code file}. */
  public static void writeText(Path file, String text) throws IOException {
    DurableFiles.replaceFile(
        file,
        channel -> {
          Files.setPosixFilePermissions(
              file.resolveSibling(file.getFileName() + DurableFiles.TEMPORARY_SUFFIX),
              PosixFilePermissions.fromString("rw-------"));
          DurableFiles.writeFully(channel, StandardCharsets.UTF_8.encode(text), 0);
        });
  }
}
