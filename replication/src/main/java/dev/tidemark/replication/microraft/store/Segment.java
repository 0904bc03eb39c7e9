package dev.tidemark.replication.microraft.store;

import static dev.tidemark.base.io.Disk.BLOCK_BYTES;
import static dev.tidemark.base.io.Disk.SECTOR_BYTES;

import dev.tidemark.base.Invariant;
import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.Disk.OpenFlag;
import dev.tidemark.base.io.DiskFile;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * One use of a segment file: a header, then one record per {@link Batch}. A segment replaces all
 * entries above {@code previousIndex} in earlier segments, which is how the log is truncated.
 *
 * <pre>
 * file:   header headerCopy ([parityBlock] stampedRecord)*       each starts a block
 * header: sequence:i64 salt:i64 startsLog:u8 previousIndex:i64 hasParity:u8 commitPoint
 * record: controlIndex:i64 batch
 * </pre>
 *
 * Version 2 has no header copy, {@code hasParity} or {@code controlIndex}.
 *
 * @param sequence rises by one per segment; file names carry no order, so reuse needs no rename
 * @param salt the random tag of the batches, which sets them apart from the file's earlier contents
 * @param startsLog whether all earlier segments are obsolete
 * @param commitPoint at or below {@code previousIndex}; recovery can start there
 * @param hasParity whether one of {@link ParityBlocks} precedes each record
 */
record Segment(
    Path path,
    int formatVersion,
    long sequence,
    long salt,
    boolean startsLog,
    long previousIndex,
    boolean hasParity,
    CommitPoint commitPoint) {
  /** The bytes of a record that are not entries. */
  static final int RECORD_OVERHEAD_BYTES =
      Blocks.RECORD_HEADER_BYTES + Long.BYTES + Batch.HEADER_BYTES;

  private static final int MAGIC = 0x544d4c53; // "TMLS"
  private static final int HEADER_BLOCK_COUNT = 2;

  /**
   * A record's content.
   *
   * @param controlIndex only commands lie between it and the batch, so recovery can skip them
   *     without missing a membership or a nonce
   */
  record StoredBatch(long controlIndex, Batch batch) {}

  void writeHeader(DiskFile file, ByteBuffer buffer) throws IOException {
    int bytes =
        Blocks.encodePaddedRecord(
            buffer,
            Blocks.createHeaderTag(MAGIC),
            body -> {
              body.writeLong(sequence).writeLong(salt).writeBoolean(startsLog);
              commitPoint.writeTo(body.writeLong(previousIndex).writeBoolean(hasParity));
            });
    Invariant.check(bytes == BLOCK_BYTES, "a segment header takes one block");
    buffer.put(BLOCK_BYTES, buffer, 0, BLOCK_BYTES);
    file.writeFully(buffer.limit(HEADER_BLOCK_COUNT * BLOCK_BYTES), 0);
  }

  /** Returns null if the file is unused or no copy of its header is intact. */
  static @Nullable Segment readHeader(Disk disk, Path path, ByteBuffer buffer) throws IOException {
    try (DiskFile file = disk.openFile(path, OpenFlag.DIRECT)) {
      Segment newest = null;
      for (long block = 0; block < HEADER_BLOCK_COUNT; block++) {
        ByteBuf body = Blocks.readHeader(file, block * BLOCK_BYTES, buffer, MAGIC);
        // A torn write may leave one copy from the file's previous use.
        if (body != null && (newest == null || body.getLong(0) > newest.sequence)) {
          int formatVersion = Blocks.getFormatVersion(buffer);
          newest =
              new Segment(
                  path,
                  formatVersion,
                  body.readLong(),
                  body.readLong(),
                  body.readBoolean(),
                  body.readLong(),
                  formatVersion > 2 && body.readBoolean(),
                  CommitPoint.readFrom(body));
        }
      }
      return newest;
    }
  }

  long getFirstRecordOffset() {
    return formatVersion > 2 ? HEADER_BLOCK_COUNT * BLOCK_BYTES : BLOCK_BYTES;
  }

  /** Returns the distance from the start of a record's write to its first stamped sector. */
  int getParityBytes() {
    return hasParity ? BLOCK_BYTES : 0;
  }

  /** Returns the space that a record of {@code recordBytes} takes in the file. */
  long getPaddedBytes(long recordBytes) {
    return getParityBytes()
        + Math.ceilDiv(StampedRecords.getStoredBytes(recordBytes), BLOCK_BYTES) * BLOCK_BYTES;
  }

  /** Writes one record through {@code buffer}, in one call, and returns its padded size. */
  int writeBatch(DiskFile file, long offset, ByteBuffer buffer, StoredBatch stored)
      throws IOException {
    int sectorCount =
        StampedRecords.encodeRecord(
            buffer.clear().slice(getParityBytes(), buffer.capacity() - getParityBytes()),
            salt,
            body -> stored.batch().writeTo(body.writeLong(stored.controlIndex())));
    if (hasParity) {
      ParityBlocks.encodeParity(buffer, sectorCount, salt);
    }
    int paddedBytes = getParityBytes() + Blocks.roundUp(sectorCount * SECTOR_BYTES);
    file.writeFully(buffer.limit(paddedBytes), offset);
    return paddedBytes;
  }

  StoredBatch decodeBatch(ByteBuf body) {
    if (formatVersion > 2) {
      return new StoredBatch(body.readLong(), Batch.readFrom(body));
    }
    Batch batch = Batch.readFrom(body);
    return new StoredBatch(batch.previousIndex(), batch);
  }

  /** Returns the padded size that the record at {@code start} claims, or 0 if none starts there. */
  long findPaddedBytes(ByteBuffer buffer, int start) {
    int sectorCount = hasParity ? ParityBlocks.findSectorCount(buffer, start, salt) : 0;
    long recordBytes =
        sectorCount > 0
            ? (long) sectorCount * StampedRecords.PART_BYTES
            : Blocks.getRecordBytes(buffer, start + getParityBytes(), salt);
    return recordBytes == 0 ? 0 : getPaddedBytes(recordBytes);
  }

  /** Returns the body of the record at {@code start}, or null unless it is complete and intact. */
  @Nullable ByteBuf findBody(ByteBuffer buffer, int start) {
    return start + getParityBytes() > buffer.limit()
        ? null
        : StampedRecords.findBody(buffer, start + getParityBytes(), salt);
  }

  /** Returns a number that rises with every write to the log. */
  long getWriteCounter(long endOffset) {
    return sequence << 20 | endOffset / BLOCK_BYTES;
  }
}
