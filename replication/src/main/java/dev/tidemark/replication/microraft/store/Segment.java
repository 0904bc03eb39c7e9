package dev.tidemark.replication.microraft.store;

import dev.tidemark.protocol.Invariant;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * One use of a segment file: a header block, then one record per {@link Batch}. A segment replaces
 * all entries above {@code previousIndex} in earlier segments, which is how the log is truncated.
 *
 * @param sequence rises by one per segment; file names carry no order, so reuse needs no rename
 * @param salt the random tag of the batches, which sets them apart from the file's earlier contents
 * @param startsLog whether all earlier segments are obsolete
 * @param commitPoint at or below {@code previousIndex}; recovery can start there
 * @param stamped whether the batches are {@link StampedRecords}; false in format version 1
 */
record Segment(
    Path path,
    long sequence,
    long salt,
    boolean startsLog,
    long previousIndex,
    CommitPoint commitPoint,
    boolean stamped) {
  private static final int MAGIC = 0x544d4c53; // "TMLS"

  void writeHeader(FileChannel file, ByteBuffer buffer) throws IOException {
    int bytes =
        Blocks.writeRecord(
            file,
            0,
            buffer,
            Blocks.createHeaderTag(MAGIC),
            body -> {
              body.writeLong(sequence).writeLong(salt).writeBoolean(startsLog);
              commitPoint.writeTo(body.writeLong(previousIndex));
            });
    Invariant.check(bytes == Blocks.BLOCK_BYTES, "a segment header takes one block");
  }

  /** Returns null if the file is unused or its header is not intact. */
  static @Nullable Segment readHeader(Path path, ByteBuffer buffer) throws IOException {
    try (FileChannel file = Blocks.openFile(path)) {
      ByteBuf body = Blocks.readHeader(file, 0, buffer, MAGIC);
      return body == null
          ? null
          : new Segment(
              path,
              body.readLong(),
              body.readLong(),
              body.readBoolean(),
              body.readLong(),
              CommitPoint.readFrom(body),
              Blocks.getFormatVersion(buffer) >= 2);
    }
  }

  /** Returns the space that a batch's record of {@code recordBytes} takes, without padding. */
  long getStoredBytes(long recordBytes) {
    return stamped ? StampedRecords.getStoredBytes(recordBytes) : recordBytes;
  }

  /** Returns the body of the batch at {@code start}, or null unless it is complete and intact. */
  @Nullable ByteBuf findBody(ByteBuffer buffer, int start) {
    return stamped
        ? StampedRecords.findBody(buffer, start, salt)
        : Blocks.findBody(buffer, start, salt);
  }

  /** Returns a number that rises with every write to the log. */
  long getWriteCounter(long endOffset) {
    return sequence << 20 | endOffset / Blocks.BLOCK_BYTES;
  }
}
