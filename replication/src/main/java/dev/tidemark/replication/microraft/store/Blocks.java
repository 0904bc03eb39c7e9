package dev.tidemark.replication.microraft.store;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.Disk.OpenFlag;
import dev.tidemark.base.io.DiskFile;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Direct, synchronous I/O of checksummed records. Each record starts a new block, so a torn write
 * never touches an earlier record.
 *
 * <pre>
 * crc32c:i32 bodyLength:i32 tag:i64 body padding      the checksum covers bodyLength to body
 * </pre>
 */
final class Blocks {
  private static final Logger LOG = LoggerFactory.getLogger(Blocks.class);

  static final int BLOCK_BYTES = Disk.BLOCK_BYTES;
  static final int RECORD_HEADER_BYTES = 16;

  /** {@link Segment} says how the versions differ. */
  static final int FORMAT_VERSION = 3;

  private static final int MIN_FORMAT_VERSION = 2;

  private Blocks() {}

  /** Opens a file whose writes are durable on return. */
  static DiskFile openForWriting(Disk disk, Path path) throws IOException {
    return disk.openFile(path, OpenFlag.WRITE, OpenFlag.DIRECT, OpenFlag.SYNC);
  }

  static ByteBuffer allocateBuffer(int bytes) {
    return ByteBuffer.allocateDirect(roundUp(bytes) + BLOCK_BYTES)
        .alignedSlice(BLOCK_BYTES)
        .slice(0, roundUp(bytes));
  }

  /** Returns {@code buffer} if it holds {@code bytes}, and otherwise an empty one that does. */
  static ByteBuffer ensureCapacity(ByteBuffer buffer, int bytes) {
    return buffer.capacity() >= bytes
        ? buffer
        : allocateBuffer(Math.max(bytes, 2 * buffer.capacity()));
  }

  static int roundUp(int bytes) {
    return (bytes + BLOCK_BYTES - 1) & -BLOCK_BYTES;
  }

  /** Returns the tag of a header: the four-letter {@code magic} and the format version. */
  static long createHeaderTag(int magic) {
    return (long) magic << 32 | FORMAT_VERSION;
  }

  /** Writes one record through {@code buffer}. */
  static void writeRecord(
      DiskFile file, long offset, ByteBuffer buffer, long tag, Consumer<ByteBuf> bodyWriter)
      throws IOException {
    int paddedBytes = encodePaddedRecord(buffer, tag, bodyWriter);
    file.writeFully(buffer.limit(paddedBytes), offset);
  }

  /** Puts one record and its padding at the start of {@code buffer} and returns their size. */
  static int encodePaddedRecord(ByteBuffer buffer, long tag, Consumer<ByteBuf> bodyWriter) {
    int end = encodeRecord(buffer, tag, bodyWriter);
    MemorySegment.ofBuffer(buffer).asSlice(end, roundUp(end) - end).fill((byte) 0);
    return roundUp(end);
  }

  /** Puts one record at the start of {@code buffer} and returns its unpadded size. */
  static int encodeRecord(ByteBuffer buffer, long tag, Consumer<ByteBuf> bodyWriter) {
    ByteBuf body = Unpooled.wrappedBuffer(buffer.clear()).writerIndex(RECORD_HEADER_BYTES);
    bodyWriter.accept(body);
    int end = body.writerIndex();
    buffer.putInt(4, end - RECORD_HEADER_BYTES).putLong(8, tag);
    buffer.putInt(0, computeChecksum(buffer, 0, end));
    return end;
  }

  /**
   * Fills {@code buffer} with up to {@code bytes} bytes, fewer at the end of the file. An
   * unreadable block reads as zeros. Returns the length of the prefix that has no such block.
   */
  static int readBlocks(DiskFile file, long offset, ByteBuffer buffer, int bytes)
      throws IOException {
    if (tryRead(file, offset, buffer.clear().limit(bytes))) {
      return buffer.flip().limit();
    }
    int length = Math.clamp(file.getSizeBytes() - offset, 0, bytes);
    int readableBytes = length;
    for (int start = 0; start < length; start += BLOCK_BYTES) {
      if (!tryRead(file, offset + start, buffer.slice(start, BLOCK_BYTES))) {
        buffer.put(start, new byte[BLOCK_BYTES]);
        readableBytes = Math.min(readableBytes, start);
      }
    }
    buffer.position(0).limit(length);
    return readableBytes;
  }

  private static boolean tryRead(DiskFile file, long offset, ByteBuffer buffer)
      throws ClosedChannelException {
    try {
      file.readFully(buffer, offset);
      return true;
    } catch (ClosedChannelException e) {
      throw e;
    } catch (IOException e) {
      LOG.warn(
          "Cannot read {} bytes of a log file at offset {}: {}",
          buffer.limit(),
          offset,
          e.getMessage());
      return false;
    }
  }

  /** Returns the unpadded size that the record at {@code start} claims, or 0 for another tag. */
  static long getRecordBytes(ByteBuffer buffer, int start, long tag) {
    return buffer.limit() - start >= RECORD_HEADER_BYTES && buffer.getLong(start + 8) == tag
        ? RECORD_HEADER_BYTES + Integer.toUnsignedLong(buffer.getInt(start + 4))
        : 0;
  }

  /** Returns the body of the record at {@code start}, or null unless it is complete and intact. */
  static @Nullable ByteBuf findBody(ByteBuffer buffer, int start, long tag) {
    long bytes = getRecordBytes(buffer, start, tag);
    if (bytes == 0
        || bytes > buffer.limit() - start
        || buffer.getInt(start) != computeChecksum(buffer, start, (int) bytes)) {
      return null;
    }
    return Unpooled.wrappedBuffer(
        buffer.slice(start + RECORD_HEADER_BYTES, (int) bytes - RECORD_HEADER_BYTES));
  }

  /** Reads a one-block header; null if it is not intact. Refuses an unknown format version. */
  static @Nullable ByteBuf readHeader(DiskFile file, long offset, ByteBuffer buffer, int magic)
      throws IOException {
    readBlocks(file, offset, buffer, BLOCK_BYTES);
    if (buffer.limit() < RECORD_HEADER_BYTES || buffer.getInt(8) != magic) {
      return null;
    }
    ByteBuf body = findBody(buffer, 0, buffer.getLong(8));
    int version = getFormatVersion(buffer);
    if (body != null && (version < MIN_FORMAT_VERSION || version > FORMAT_VERSION)) {
      throw new IOException(
          "The log has format version "
              + version
              + ", but this server reads only versions "
              + MIN_FORMAT_VERSION
              + " to "
              + FORMAT_VERSION);
    }
    return body;
  }

  /** Returns the version of the header that {@link #readHeader} has left in {@code buffer}. */
  static int getFormatVersion(ByteBuffer buffer) {
    return buffer.getInt(12);
  }

  private static int computeChecksum(ByteBuffer buffer, int start, int recordBytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.slice(start + 4, recordBytes - 4));
    return (int) checksum.getValue();
  }
}
