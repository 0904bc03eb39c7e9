package dev.tidemark.replication.microraft.store;

import dev.tidemark.protocol.io.DurableFiles;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Direct, synchronous I/O of checksummed records. Each record starts a new block, so a torn write
 * never touches an earlier record.
 *
 * <pre>
 * crc32c:i32 bodyLength:i32 tag:i64 body padding      the checksum covers bodyLength to body
 * </pre>
 */
final class Blocks {
  static final int BLOCK_BYTES = 4096;
  static final int RECORD_HEADER_BYTES = 16;

  /** Version 2 stores a segment's batches as {@link StampedRecords}. */
  private static final int FORMAT_VERSION = 2;

  private static final OpenOption DIRECT = findDirectOption();

  private Blocks() {}

  /** The JDK exports this option, but naming it draws a warning that cannot be suppressed. */
  private static OpenOption findDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("The module jdk.unsupported is required for direct I/O", e);
    }
  }

  /** Opens a file whose writes are durable on return. */
  static FileChannel openFile(Path path, OpenOption... additionalOptions) throws IOException {
    Set<OpenOption> options = new HashSet<>(List.of(additionalOptions));
    Collections.addAll(
        options, StandardOpenOption.READ, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
    return openDirect(path, options);
  }

  /** Creates a file that the caller fills and then syncs once. */
  static FileChannel openFillFile(Path path) throws IOException {
    return openDirect(
        path, new HashSet<>(List.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE)));
  }

  /** Bypasses the page cache, unless the file system does not support that. */
  private static FileChannel openDirect(Path path, Set<OpenOption> options) throws IOException {
    if (BLOCK_BYTES % Files.getFileStore(path.toAbsolutePath().getParent()).getBlockSize() == 0) {
      options.add(DIRECT);
      try {
        return FileChannel.open(path, options);
      } catch (IOException | UnsupportedOperationException _) {
        options.remove(DIRECT);
      }
    }
    return FileChannel.open(path, options);
  }

  static ByteBuffer allocateBuffer(int bytes) {
    return ByteBuffer.allocateDirect(roundUp(bytes) + BLOCK_BYTES)
        .alignedSlice(BLOCK_BYTES)
        .slice(0, roundUp(bytes));
  }

  static int roundUp(int bytes) {
    return (bytes + BLOCK_BYTES - 1) & -BLOCK_BYTES;
  }

  /** Returns the tag of a header: the four-letter {@code magic} and the format version. */
  static long createHeaderTag(int magic) {
    return (long) magic << 32 | FORMAT_VERSION;
  }

  /** Writes one record through {@code buffer} and returns its padded size. */
  static int writeRecord(
      FileChannel file, long offset, ByteBuffer buffer, long tag, Consumer<ByteBuf> bodyWriter)
      throws IOException {
    int end = encodeRecord(buffer, tag, bodyWriter);
    MemorySegment.ofBuffer(buffer).asSlice(end, roundUp(end) - end).fill((byte) 0);
    DurableFiles.writeFully(file, buffer.limit(roundUp(end)), offset);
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

  /** Fills {@code buffer} with up to {@code bytes} bytes, fewer at the end of the file. */
  static void readBlocks(FileChannel file, long offset, ByteBuffer buffer, int bytes)
      throws IOException {
    buffer.clear().limit(bytes);
    int count;
    do {
      count = file.read(buffer, offset + buffer.position());
    } while (count > 0 && count % BLOCK_BYTES == 0 && buffer.hasRemaining());
    buffer.flip();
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

  /** Reads a one-block header; null if it is not intact. Refuses a later format version. */
  static @Nullable ByteBuf readHeader(FileChannel file, long offset, ByteBuffer buffer, int magic)
      throws IOException {
    readBlocks(file, offset, buffer, BLOCK_BYTES);
    if (buffer.limit() < RECORD_HEADER_BYTES || buffer.getInt(8) != magic) {
      return null;
    }
    ByteBuf body = findBody(buffer, 0, buffer.getLong(8));
    if (body != null && getFormatVersion(buffer) > FORMAT_VERSION) {
      throw new IOException(
          "The log has format version %s, but this server reads only versions up to %s"
              .formatted(getFormatVersion(buffer), FORMAT_VERSION));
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
