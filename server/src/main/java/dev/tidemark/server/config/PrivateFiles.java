package dev.tidemark.server.config;

import dev.tidemark.base.io.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.stream.Stream;

/** Durable files and directories that only their owner can read. */
public final class PrivateFiles {
  private PrivateFiles() {}

  /**
   * Creates {@code directory} and its missing parents, or restricts it if it exists. Only its owner
   * can do that, so a volume of another user stays as it is.
   */
  public static void createDirectory(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null) {
      createDirectoryIfMissing(parent);
    }
    DurableFiles.createDirectories(directory);
    if (Files.getOwner(directory).equals(Files.getOwner(Path.of("/proc/self/")))) {
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    }
  }

  /** Like {@link #createDirectory}, but leaves the permissions of an existing directory alone. */
  public static void createDirectoryIfMissing(Path directory) throws IOException {
    if (!Files.exists(directory)) {
      createDirectory(directory);
    }
  }

  /**
   * Creates or atomically replaces {@code file}. A replacement keeps the owner, group and
   * permissions, so that whoever could read the file still can after root has written it.
   */
  public static void writeText(Path file, String text) throws IOException {
    DurableFiles.replaceFile(
        file,
        channel -> {
          PosixFileAttributeView replacement =
              Files.getFileAttributeView(
                  file.resolveSibling(file.getFileName() + DurableFiles.TEMPORARY_SUFFIX),
                  PosixFileAttributeView.class,
                  LinkOption.NOFOLLOW_LINKS);
          replacement.setPermissions(PosixFilePermissions.fromString("rw-------"));
          if (Files.exists(file)) {
            PosixFileAttributes replaced = Files.readAttributes(file, PosixFileAttributes.class);
            if (!replaced.group().equals(replacement.readAttributes().group())) {
              replacement.setGroup(replaced.group());
            }
            replacement.setPermissions(replaced.permissions());
            replacement.setOwner(replaced.owner());
          }
          DurableFiles.writeFully(channel, StandardCharsets.UTF_8.encode(text), 0);
        });
  }

  /**
   * Gives the files of root below {@code directory} to that directory's owner, if this process runs
   * as root. It follows no link, and skips files with a second name and {@code lost+found}.
   */
  public static void adoptFilesOfRoot(Path directory) throws IOException {
    Path realDirectory = directory.toRealPath();
    Map<String, Object> owner = Files.readAttributes(realDirectory, "unix:uid,gid");
    if (!isOwnedByRoot(Path.of("/proc/self/.")) || isOwnedByRoot(realDirectory)) {
      return;
    }
    try (Stream<Path> entries = Files.walk(realDirectory)) {
      for (Path entry : entries.toList()) {
        if (isOwnedByRoot(entry)
            && !entry.startsWith(realDirectory.resolve("lost+found"))
            && (Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)
                || Files.getAttribute(entry, "unix:nlink", LinkOption.NOFOLLOW_LINKS).equals(1))) {
          for (Map.Entry<String, Object> id : owner.entrySet()) {
            Files.setAttribute(
                entry, "unix:" + id.getKey(), id.getValue(), LinkOption.NOFOLLOW_LINKS);
          }
        }
      }
    }
  }

  private static boolean isOwnedByRoot(Path path) throws IOException {
    return Files.getAttribute(path, "unix:uid", LinkOption.NOFOLLOW_LINKS).equals(0);
  }
}
