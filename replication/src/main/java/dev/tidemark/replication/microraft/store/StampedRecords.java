package dev.tidemark.replication.microraft.store;

import static dev.tidemark.base.io.Disk.SECTOR_BYTES;

import io.netty.buffer.ByteBuf;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stores a record of {@link Blocks} so that a torn write differs from later damage. A power loss
 * leaves each sector either written or unchanged, so each one ends with a stamp that the file's
 * earlier contents cannot have: the segment's salt, inverted in the record's last sector. A record
 * that fails its checksum and has all of its stamps was written completely.
 *
 * <pre>
 * sector: recordPart:504 stamp:i64
 * </pre>
 */
final class StampedRecords {
  static final int PART_BYTES = SECTOR_BYTES - Long.BYTES;

  /** Damage may hit a stamp too. Other data is this close to a random salt once in 3 billion. */
  private static final int MAX_FLIPPED_STAMP_BITS = 8;

  private StampedRecords() {}

  /** Returns the size of a record of {@code recordBytes} with its stamps. */
  static long getStoredBytes(long recordBytes) {
    return Math.ceilDiv(recordBytes, PART_BYTES) * SECTOR_BYTES;
  }

  /** Returns the size of the largest record that fits in {@code storedBytes}. */
  static long getCapacity(long storedBytes) {
    return storedBytes / SECTOR_BYTES * PART_BYTES;
  }

  /** Puts one record and its padding at the start of {@code buffer}. Returns its sector count. */
  static int encodeRecord(ByteBuffer buffer, long salt, Consumer<ByteBuf> bodyWriter) {
    int recordBytes = Blocks.encodeRecord(buffer, salt, bodyWriter);
    int sectorCount = Math.ceilDiv(recordBytes, PART_BYTES);
    int paddedBytes = Blocks.roundUp(sectorCount * SECTOR_BYTES);
    MemorySegment memory = MemorySegment.ofBuffer(buffer);
    memory.asSlice(recordBytes, paddedBytes - recordBytes).fill((byte) 0);
    for (int sector = sectorCount - 1; sector >= 0; sector--) {
      int start = sector * SECTOR_BYTES;
      MemorySegment.copy(memory, (long) sector * PART_BYTES, memory, start, PART_BYTES);
      buffer.putLong(start + PART_BYTES, sector == sectorCount - 1 ? ~salt : salt);
    }
    return sectorCount;
  }

  /** Returns the body of the record at {@code start}, or null unless it is complete and intact. */
  static @Nullable ByteBuf findBody(ByteBuffer buffer, int start, long salt) {
    long storedBytes = getStoredBytes(Blocks.getRecordBytes(buffer, start, salt));
    return storedBytes > buffer.limit() - start
        ? null
        : Blocks.findBody(removeStamps(buffer, start, (int) storedBytes / SECTOR_BYTES), 0, salt);
  }

  /** Returns the record parts of {@code sectorCount} sectors from {@code start}. */
  static ByteBuffer removeStamps(ByteBuffer buffer, int start, int sectorCount) {
    byte[] record = new byte[sectorCount * PART_BYTES];
    for (int sector = 0; sector < sectorCount; sector++) {
      buffer.get(start + sector * SECTOR_BYTES, record, sector * PART_BYTES, PART_BYTES);
    }
    return ByteBuffer.wrap(record);
  }

  /** Returns whether every sector of a record, intact or not, follows {@code start}. */
  static boolean hasAllSectors(ByteBuffer buffer, int start, long salt) {
    for (; start + SECTOR_BYTES <= buffer.limit(); start += SECTOR_BYTES) {
      long stamp = buffer.getLong(start + PART_BYTES);
      if (!matchesStamp(stamp, salt)) {
        return matchesStamp(stamp, ~salt);
      }
    }
    return false;
  }

  /** Returns whether the sector at {@code start} was written as a part of some record. */
  static boolean hasStamp(ByteBuffer buffer, int start, long salt) {
    long stamp = buffer.getLong(start + PART_BYTES);
    return matchesStamp(stamp, salt) || matchesStamp(stamp, ~salt);
  }

  private static boolean matchesStamp(long actual, long expected) {
    return Long.bitCount(actual ^ expected) <= MAX_FLIPPED_STAMP_BITS;
  }
}
