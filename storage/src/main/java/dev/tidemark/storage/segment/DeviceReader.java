package dev.tidemark.storage.segment;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads segments past the page cache, so it sees damage on the device and evicts nothing. It keeps
 * one file open and reuses one buffer. One thread owns it.
 */
final class DeviceReader implements AutoCloseable {
  private static final int CHECKSUM_CHUNK_BYTES = 512 << 10;

  private final Disk disk;
  private final Arena arena = Arena.ofConfined();
  private MemorySegment buffer = MemorySegment.NULL;
  private @Nullable Segment openSegment;
  private @Nullable DiskFile file;

  DeviceReader(Disk disk) {
    this.disk = disk;
  }

  /**
   * Returns as much of the range as the device has. The result is valid until the next call, and
   * short at a missing file, the end of the file or an unreadable sector.
   */
  MemorySegment readBytes(Segment segment, long offset, long sizeBytes) {
    DiskFile segmentFile = findFile(segment);
    if (segmentFile == null) {
      return MemorySegment.NULL;
    }
    long skippedBytes = offset % Disk.BLOCK_BYTES;
    long alignedBytes = Math.ceilDiv(skippedBytes + sizeBytes, Disk.BLOCK_BYTES) * Disk.BLOCK_BYTES;
    if (buffer.byteSize() < alignedBytes) {
      buffer = arena.allocate(Math.max(alignedBytes, 2 * buffer.byteSize()), Disk.BLOCK_BYTES);
    }
    ByteBuffer blocks = buffer.asSlice(0, alignedBytes).asByteBuffer();
    try {
      segmentFile.readFully(blocks, offset - skippedBytes);
    } catch (IOException _) {
      // An unreadable sector leaves the result short.
    }
    return buffer.asSlice(skippedBytes, Math.clamp(blocks.position() - skippedBytes, 0, sizeBytes));
  }

  /** Returns whether the range has the CRC-32C {@code checksum}, reading it in chunks. */
  boolean hasChecksum(Segment segment, long offset, long sizeBytes, int checksum) {
    CRC32C crc = new CRC32C();
    for (long doneBytes = 0; doneBytes < sizeBytes; doneBytes += CHECKSUM_CHUNK_BYTES) {
      long chunkBytes = Math.min(CHECKSUM_CHUNK_BYTES, sizeBytes - doneBytes);
      MemorySegment chunk = readBytes(segment, offset + doneBytes, chunkBytes);
      if (chunk.byteSize() < chunkBytes) {
        return false;
      }
      crc.update(chunk.asByteBuffer());
    }
    return (int) crc.getValue() == checksum;
  }

  private @Nullable DiskFile findFile(Segment segment) {
    if (!segment.equals(openSegment)) {
      closeFile();
      try {
        file = disk.openFile(segment.getPath(), Disk.OpenFlag.DIRECT);
      } catch (NoSuchFileException _) {
        return null;
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
      openSegment = segment;
    }
    return file;
  }

  private void closeFile() {
    DiskFile closedFile = file;
    file = null;
    openSegment = null;
    if (closedFile != null) {
      try {
        closedFile.close();
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  @Override
  public void close() {
    arena.close();
    closeFile();
  }
}
