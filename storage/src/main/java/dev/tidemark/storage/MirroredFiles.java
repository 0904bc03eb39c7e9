package dev.tidemark.storage;

import dev.tidemark.base.io.Disk;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Small files without which a state cannot be opened, and which are therefore stored twice. Their
 * content starts with a checksum as in {@link ChecksummedFiles}. The mirror is written first, so it
 * is never older than the file.
 */
public final class MirroredFiles {
  private static final Logger logger = LoggerFactory.getLogger(MirroredFiles.class);

  private MirroredFiles() {}

  /** The name keeps its suffix, by which obsolete files are found. */
  public static Path getMirror(Path file) {
    return file.resolveSibling("mirror-" + file.getFileName());
  }

  public static void writeFile(Disk disk, Path file, byte[] content) throws IOException {
    disk.replaceFile(getMirror(file), content);
    disk.replaceFile(file, content);
  }

  /**
   * Returns the content of {@code file} if it is intact, or else that of its mirror.
   *
   * @throws DamagedRecordException if both are missing or damaged
   */
  public static byte[] readFile(Disk disk, Path file) throws IOException {
    byte[] content = readIfIntact(disk, file);
    content = content != null ? content : readIfIntact(disk, getMirror(file));
    if (content == null) {
      throw new DamagedRecordException(
          "File "
              + file
              + " is missing, is unreadable or fails its checksum, and has no intact mirror");
    }
    return content;
  }

  /** Gives {@code file} and its mirror the content that {@link #readFile} returns. */
  public static void repairFile(Disk disk, Path file) throws IOException {
    byte[] content = readFile(disk, file);
    if (readIfIntact(disk, file) == null) {
      logger.warn("File {} is damaged, and is replaced with its mirror", file);
      disk.replaceFile(file, content);
    } else if (!Arrays.equals(readIfIntact(disk, getMirror(file)), content)) {
      disk.replaceFile(getMirror(file), content);
    }
  }

  /** Returns whether {@link #readFile} returns the content of {@code file}, not its mirror's. */
  public static boolean isIntact(Disk disk, Path file) throws IOException {
    return readIfIntact(disk, file) != null;
  }

  private static byte @Nullable [] readIfIntact(Disk disk, Path file) throws IOException {
    try {
      byte[] content = StoreFiles.readFile(disk, file);
      return ChecksummedFiles.isIntact(content) ? content : null;
    } catch (NoSuchFileException | DamagedRecordException _) {
      return null;
    }
  }
}
