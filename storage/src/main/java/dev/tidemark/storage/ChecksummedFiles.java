package dev.tidemark.storage;

import dev.tidemark.base.io.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * Small files that are replaced as a whole.
 *
 * <pre>
 * crc32c:4 (of all that follows)  format:4  content
 * </pre>
 */
public final class ChecksummedFiles {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private ChecksummedFiles() {}

  /** Durably replaces {@code file} with the remaining bytes of {@code content}. */
  public static void writeFile(Disk disk, Path file, int format, ByteBuffer content)
      throws IOException {
    disk.replaceFile(file, encodeFile(format, content));
  }

  public static byte[] encodeFile(int format, ByteBuffer content) {
    ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + content.remaining());
    buffer.putInt(0).putInt(format).put(content).putInt(0, computeChecksum(buffer.array()));
    return buffer.array();
  }

  /**
   * Returns the content of {@code file}.
   *
   * @throws DamagedRecordException if it is unreadable or fails its checksum
   */
  public static ByteBuffer readFile(Disk disk, Path file, int format) throws IOException {
    return readFile(disk, file, format, format);
  }

  /** Reads a file whose content has the same layout from {@code oldestFormat} to {@code format}. */
  public static ByteBuffer readFile(Disk disk, Path file, int oldestFormat, int format)
      throws IOException {
    return decodeFile(file, StoreFiles.readFile(disk, file), oldestFormat, format);
  }

  /**
   * Like {@link #readFile(Disk, Path, int, int)}, for {@code bytes} that were read from {@code
   * file}.
   */
  public static ByteBuffer decodeFile(Path file, byte[] bytes, int oldestFormat, int format)
      throws IOException {
    if (!isIntact(bytes)) {
      throw new DamagedRecordException("File " + file + " fails its checksum");
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes).position(Integer.BYTES);
    int storedFormat = buffer.getInt();
    if (storedFormat < oldestFormat || storedFormat > format) {
      throw new IOException(
          "File %s has format %s; this version reads format %s"
              .formatted(file, storedFormat, format));
    }
    return buffer.slice();
  }

  static boolean isIntact(byte[] bytes) {
    return bytes.length >= HEADER_BYTES
        && ByteBuffer.wrap(bytes).getInt() == computeChecksum(bytes);
  }

  /** Returns the CRC32C of all but the first four bytes, which are reserved for the result. */
  static int computeChecksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
