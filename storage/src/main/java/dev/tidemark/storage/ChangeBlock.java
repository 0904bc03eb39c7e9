package dev.tidemark.storage;

import dev.tidemark.base.Varints;
import dev.tidemark.base.io.DiskFile;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive change records under one checksum. A writer fills an instance; the static methods
 * read the result.
 *
 * <pre>
 * block: crc32c:4 (of all that follows)  length:4  afterTid:8  lastTid:8  minBaseTid:8  entry ...
 * entry: [0:1  recordLength:varint]  (invalidationLength * 2 + hasCommitId):varint
 *        invalidation  [record]
 *        [(tid - baseTid):varint  clientId:8  sequence:varint]
 * </pre>
 *
 * <p>An invalidation is never empty, so a first byte of 0 announces a {@link CommitRecord}. Format
 * 1 has none.
 */
final class ChangeBlock {
  static final int HEADER_BYTES = 32;
  private static final int TARGET_BYTES = 32 << 10;
  private static final int MAX_ENTRY_OVERHEAD_BYTES = 1 + 4 * Varints.MAX_BYTES + Long.BYTES;
  private static final byte RECORD_MARKER = 0;

  /** The header of the block at {@code offset} of its segment; one entry of the sparse index. */
  record Header(long offset, int length, long afterTid, long lastTid, long minBaseTid) {
    static Header parse(long offset, ByteBuffer block) {
      return new Header(
          offset, block.getInt(4), block.getLong(8), block.getLong(16), block.getLong(24));
    }

    long getEndOffset() {
      return offset + length;
    }
  }

  private final long afterTid;
  private ByteBuffer buffer = ByteBuffer.allocate(TARGET_BYTES + 4096).position(HEADER_BYTES);
  private long lastTid;
  private long minBaseTid = Long.MAX_VALUE;

  ChangeBlock(long afterTid) {
    this.afterTid = afterTid;
    lastTid = afterTid;
  }

  long getAfterTid() {
    return afterTid;
  }

  boolean isEmpty() {
    return lastTid == afterTid;
  }

  boolean isFull() {
    return buffer.position() >= TARGET_BYTES;
  }

  void addRecord(long tid, @Nullable CommitId commitId, byte[] invalidation, CommitRecord record) {
    byte[] recordBytes = record.getBytes();
    int requiredBytes = MAX_ENTRY_OVERHEAD_BYTES + invalidation.length + recordBytes.length;
    if (buffer.remaining() < requiredBytes) {
      buffer = ByteBuffer.allocate(buffer.capacity() + requiredBytes).put(buffer.flip());
    }
    if (recordBytes.length > 0) {
      Varints.put(buffer.put(RECORD_MARKER), recordBytes.length);
    }
    Varints.put(buffer, 2L * invalidation.length + (commitId == null ? 0 : 1));
    buffer.put(invalidation).put(recordBytes);
    if (commitId != null) {
      Varints.put(buffer, tid - commitId.baseTid());
      Varints.put(buffer.putLong(commitId.clientId()), commitId.sequence());
      minBaseTid = Math.min(minBaseTid, commitId.baseTid());
    }
    lastTid = tid;
  }

  /** Returns a copy of the block with the records added so far. */
  ByteBuffer encodeBlock() {
    ByteBuffer block = ByteBuffer.wrap(Arrays.copyOf(buffer.array(), buffer.position()));
    block.putInt(4, block.capacity()).putLong(8, afterTid).putLong(16, lastTid);
    block.putLong(24, minBaseTid);
    return block.putInt(0, ChecksummedFiles.computeChecksum(block.array()));
  }

  /**
   * Returns null if the block is unreadable, truncated, fails its checksum or has another header.
   */
  static @Nullable ByteBuffer readBlock(DiskFile file, Header header) throws IOException {
    ByteBuffer block = ByteBuffer.allocate(header.length());
    boolean intact =
        tryRead(file, block, header.offset())
            && block.getInt(0) == ChecksummedFiles.computeChecksum(block.array())
            && Header.parse(header.offset(), block).equals(header);
    return intact ? block : null;
  }

  /** Fills {@code buffer}. Returns false at the end of the file and for an unreadable sector. */
  static boolean tryRead(DiskFile file, ByteBuffer buffer, long offset)
      throws ClosedChannelException {
    try {
      return file.readFully(buffer, offset);
    } catch (ClosedChannelException e) {
      throw e;
    } catch (IOException _) {
      return false;
    }
  }

  /** Visits the records above {@code afterTid}. Returns false if the visitor stopped. */
  static boolean visitRecords(ByteBuffer block, long afterTid, ChangeRecords.Visitor visitor) {
    block.position(HEADER_BYTES);
    while (block.hasRemaining()) {
      long lengthAndFlag = Varints.get(block);
      int recordLength = 0;
      if (lengthAndFlag == RECORD_MARKER) {
        recordLength = (int) Varints.get(block);
        lengthAndFlag = Varints.get(block);
      }
      int length = (int) (lengthAndFlag / 2);
      int offset = block.position();
      long tid = block.getLong(offset);
      block.position(offset + length + recordLength);
      CommitId commitId =
          lengthAndFlag % 2 == 0
              ? null
              : new CommitId(tid - Varints.get(block), block.getLong(), Varints.get(block));
      if (tid > afterTid
          && !visitor.visitRecord(
              tid, commitId, block.array(), block.arrayOffset() + offset, length, recordLength)) {
        return false;
      }
    }
    return true;
  }
}
