package dev.tidemark.storage;

import dev.tidemark.protocol.io.Disk;
import dev.tidemark.protocol.io.DurableFiles;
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
  public static void writeFile(Path file, int format, ByteBuffer content) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + content.remaining());
    buffer.putInt(0).putInt(format).put(content).putInt(0, computeChecksum(buffer.array()));
    DurableFiles.replaceFile(file, buffer.array());
  }

  /**
   * Returns the content of {@code file}.
   *
   * @throws DamagedRecordException if it is unreadable or fails its checksum
   */
  public static ByteBuffer readFile(Path file, int format) throws IOException {
    return readFile(file, format, format);
  }

  /** Reads a file whose content has the same layout from {@code oldestFormat} to {@code format}. */
  public static ByteBuffer readFile(Path file, int oldestFormat, int format) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(StoreFiles.readFile(Disk.SYSTEM, file));
    if (buffer.remaining() < HEADER_BYTES || buffer.getInt() != computeChecksum(buffer.array())) {
      throw new DamagedRecordException("File " + file + " fails its checksum");
    }
    int storedFormat = buffer.getInt();
    if (storedFormat < oldestFormat || storedFormat > format) {
      throw new IOException(
          "File %s has format %s; this version reads format %s"
              .formatted(file, storedFormat, format));
    }
    return buffer.slice();
  }

  /** Returns the CRC32C of all but the first four bytes, which are reserved for the result. */
  static int computeChecksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
