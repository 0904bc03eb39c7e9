package dev.tidemark.storage;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.DiskFile;
import dev.tidemark.protocol.OidSet;
import dev.tidemark.storage.SummaryStorage.StoredPart;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file of one summary. It can be larger than the free heap, so it is read one part at a time.
 *
 * <pre>
 * crc32c:4 (of all that follows)  format:4  afterTid:8  lastTid:8  (partLength:4  part) ...
 * </pre>
 */
record SummaryFile(Disk disk, Path path, SummaryRange range) {
  private static final Logger logger = LoggerFactory.getLogger(SummaryFile.class);
  private static final int FORMAT = 1;
  private static final int HEADER_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;

  private interface Reader<T> {
    T readFrom(DiskFile file) throws IOException;
  }

  /** {@code checksum} is computed while the file's own is verified, and guards later reads. */
  private record FilePart(SummaryFile source, long offset, int length, int checksum, long firstOid)
      implements StoredPart {
    @Override
    public long getFirstOid() {
      return firstOid;
    }

    @Override
    public byte @Nullable [] readBytes() {
      return source.readIfIntact(
          file -> {
            byte[] part = source.readBytes(file, offset, length);
            source.checkIntact(computeChecksum(List.of(part)) == checksum);
            return part;
          });
    }
  }

  void writeParts(List<byte[]> parts) throws IOException {
    List<byte[]> arrays = new ArrayList<>();
    arrays.add(encodeInt(FORMAT));
    arrays.add(
        ByteBuffer.allocate(2 * Long.BYTES)
            .putLong(range.afterTid())
            .putLong(range.lastTid())
            .array());
    for (byte[] part : parts) {
      arrays.add(encodeInt(part.length));
      arrays.add(part);
    }
    arrays.addFirst(encodeInt(computeChecksum(arrays)));
    disk.replaceFile(path, arrays);
  }

  /** Verifies the whole file and returns its parts, or null if it is deleted or damaged. */
  @Nullable List<StoredPart> scanParts() {
    return readIfIntact(this::scanFile);
  }

  private List<StoredPart> scanFile(DiskFile file) throws IOException {
    long sizeBytes = file.getSizeBytes();
    ByteBuffer header = ByteBuffer.wrap(readBytes(file, 0, HEADER_BYTES));
    CRC32C checksum = new CRC32C();
    checksum.update(header.array(), Integer.BYTES, HEADER_BYTES - Integer.BYTES);
    List<StoredPart> parts = new ArrayList<>();
    for (long offset = HEADER_BYTES; offset < sizeBytes; ) {
      byte[] lengthField = readBytes(file, offset, Integer.BYTES);
      int length = ByteBuffer.wrap(lengthField).getInt();
      checkIntact(length > 0 && length <= OidSet.MAX_PART_BYTES);
      offset += Integer.BYTES;
      byte[] part = readBytes(file, offset, length);
      checksum.update(lengthField);
      checksum.update(part);
      parts.add(
          new FilePart(this, offset, length, computeChecksum(List.of(part)), parseFirstOid(part)));
      offset += length;
    }
    checkIntact(header.getInt() == (int) checksum.getValue());
    int format = header.getInt();
    if (format != FORMAT) {
      throw new IOException(
          "File %s has format %s; this version reads format %s".formatted(path, format, FORMAT));
    }
    if (header.getLong() != range.afterTid() || header.getLong() != range.lastTid()) {
      throw new DamagedRecordException("File " + path + " holds another range");
    }
    return List.copyOf(parts);
  }

  /** {@code part} has not been verified yet. */
  private long parseFirstOid(byte[] part) {
    try {
      return OidSet.getFirstOid(part);
    } catch (RuntimeException e) {
      throw new DamagedRecordException("File " + path + " has a malformed part: " + e);
    }
  }

  private <T> @Nullable T readIfIntact(Reader<T> reader) {
    try (DiskFile file = disk.openFile(path)) {
      return reader.readFrom(file);
    } catch (NoSuchFileException _) {
      return null;
    } catch (DamagedRecordException e) {
      logger.warn("{}; discarding summaries up to TID {}", e.getMessage(), range.lastTid());
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private byte[] readBytes(DiskFile file, long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    if (!ChangeBlock.tryRead(file, ByteBuffer.wrap(bytes), offset)) {
      throw new DamagedRecordException("File " + path + " is unreadable at offset " + offset);
    }
    return bytes;
  }

  private void checkIntact(boolean intact) {
    if (!intact) {
      throw new DamagedRecordException("File " + path + " fails its checksum");
    }
  }

  private static int computeChecksum(List<byte[]> arrays) {
    CRC32C checksum = new CRC32C();
    arrays.forEach(checksum::update);
    return (int) checksum.getValue();
  }

  private static byte[] encodeInt(int value) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(value).array();
  }
}
