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

  /** Creates {@code directory} with its parents, or restricts it if it exists. */
  public static void createDirectory(Path directory) throws IOException {
    DurableFiles.createDirectories(directory);
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
  }

  /** Creates or atomically replaces {@code file}, in a directory that is already private. */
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
