package dev.tidemark.base.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** Operations on {@link Disk#SYSTEM} whose effect survives a power loss once they return. */
public final class DurableFiles {
  /** The suffix of the file that {@link #replaceFile} writes first; a crash may leave it behind. */
  public static final String TEMPORARY_SUFFIX = ".tmp";

  /** Writes the content of a new file. */
  public interface ContentWriter {
    void writeTo(FileChannel channel) throws IOException;
  }

  private DurableFiles() {}

  /** Creates or replaces {@code file}. A crash leaves either the old or the new content. */
  public static void replaceFile(Path file, byte[] content) throws IOException {
    Disk.SYSTEM.replaceFile(file, content);
  }

  /** Like {@link #replaceFile(Path, byte[])}, for content that is written in pieces. */
  public static void replaceFile(Path file, ContentWriter writer) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + TEMPORARY_SUFFIX);
    try (FileChannel channel =
        FileChannel.open(
            temporaryFile,
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.WRITE)) {
      writer.writeTo(channel);
      channel.force(true);
    }
    moveAtomically(temporaryFile, file);
  }

  /** Renames a synced file or directory, replacing a file at {@code target}. */
  public static void moveAtomically(Path source, Path target) throws IOException {
    Disk.SYSTEM.renameDurably(source, target);
  }

  /** Creates {@code directory} and its missing parents. */
  public static void createDirectories(Path directory) throws IOException {
    Disk.SYSTEM.createDirectories(directory);
  }

  /** Makes earlier creations, renames and deletions in {@code directory} durable. */
  public static void syncDirectory(Path directory) throws IOException {
    syncFile(directory);
  }

  /** Makes the content and metadata of {@code file} durable, but not its directory entry. */
  public static void syncFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Writes all remaining bytes of {@code buffer} at {@code offset}, without syncing. */
  public static void writeFully(FileChannel channel, ByteBuffer buffer, long offset)
      throws IOException {
    while (buffer.hasRemaining()) {
      offset += channel.write(buffer, offset);
    }
  }

  /** Fills {@code buffer} from {@code offset}. Returns false if the file ends first. */
  public static boolean readFully(FileChannel channel, ByteBuffer buffer, long offset)
      throws IOException {
    while (buffer.hasRemaining()) {
      int byteCount = channel.read(buffer, offset);
      if (byteCount < 0) {
        return false;
      }
      offset += byteCount;
    }
    return true;
  }

  /** Copies {@code source} to the new file {@code target}, creating its directories. */
  public static void copyFile(Path source, Path target) throws IOException {
    Path parent = Objects.requireNonNull(target.toAbsolutePath().getParent());
    createDirectories(parent);
    Files.copy(source, target);
    syncFile(target);
    syncDirectory(parent);
  }
}
