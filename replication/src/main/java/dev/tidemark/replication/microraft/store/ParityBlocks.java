package dev.tidemark.replication.microraft.store;

import static dev.tidemark.base.io.Disk.BLOCK_BYTES;
import static dev.tidemark.base.io.Disk.SECTOR_BYTES;
import static dev.tidemark.replication.microraft.store.StampedRecords.PART_BYTES;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A block of parity in front of a {@link StampedRecords stamped record}, in the same write. A last
 * record that has lost a sector is byte for byte a torn write, but with parity the two need not be
 * distinguished: both are completed, and it is always safe to complete a torn write.
 *
 * <p>The record's sectors form rows of one block. Parity sector {@code c} is the inverted XOR of
 * column {@code c}, so any 4 KiB of consecutive sectors can be rebuilt, which is a whole physical
 * sector of most disks. The inversion keeps unused columns from reading as unwritten zeros.
 *
 * <pre>
 * parity sector: parity:504 stamp:i64      stamp = rotated salt + the record's sector count
 * </pre>
 */
final class ParityBlocks {
  private static final int COLUMN_COUNT = BLOCK_BYTES / SECTOR_BYTES;
  private static final int PART_WORDS = PART_BYTES / Long.BYTES;
  private static final int MAX_SECTOR_COUNT = LogWriter.MAX_RECORD_BYTES / SECTOR_BYTES;

  private ParityBlocks() {}

  /** Fills the first block of {@code buffer} for the {@code sectorCount} sectors that follow it. */
  static void encodeParity(ByteBuffer buffer, int sectorCount, long salt) {
    long[] parity = new long[BLOCK_BYTES / Long.BYTES];
    Arrays.fill(parity, -1);
    int rowCount = Math.ceilDiv(sectorCount, COLUMN_COUNT);
    for (int row = 1; row <= rowCount; row++) {
      for (int word = 0; word < parity.length; word++) {
        parity[word] ^= buffer.getLong(row * BLOCK_BYTES + word * Long.BYTES);
      }
    }
    for (int column = 0; column < COLUMN_COUNT; column++) {
      parity[column * (PART_WORDS + 1) + PART_WORDS] = getStampBase(salt) + sectorCount;
    }
    buffer.asLongBuffer().put(0, parity);
  }

  /** Returns the sector count that the parity block at {@code start} names, or 0 if it is none. */
  static int findSectorCount(ByteBuffer buffer, int start, long salt) {
    int sectorCount = 0;
    for (int column = 0; column < COLUMN_COUNT && sectorCount == 0; column++) {
      sectorCount = readSectorCount(buffer, start + column * SECTOR_BYTES, salt);
    }
    return sectorCount;
  }

  /**
   * Rebuilds the damaged record behind the parity block at the start of {@code buffer}. Returns its
   * body, or null if the damage exceeds the parity.
   */
  static @Nullable ByteBuf rebuildBody(ByteBuffer buffer, long salt) {
    int sectorCount = findSectorCount(buffer, 0, salt);
    if (sectorCount == 0 || BLOCK_BYTES + sectorCount * SECTOR_BYTES > buffer.limit()) {
      return null;
    }
    ByteBuffer record = StampedRecords.removeStamps(buffer, BLOCK_BYTES, sectorCount);
    long[][] syndromes = new long[COLUMN_COUNT][PART_WORDS];
    boolean hasLostSector = false;
    for (int column = 0; column < COLUMN_COUNT; column++) {
      if (readSectorCount(buffer, column * SECTOR_BYTES, salt) == sectorCount) {
        syndromes[column] = computeSyndrome(buffer, column, sectorCount);
      }
      for (int sector = column; sector < sectorCount; sector += COLUMN_COUNT) {
        if (!StampedRecords.hasStamp(buffer, BLOCK_BYTES + sector * SECTOR_BYTES, salt)) {
          applySyndrome(record, sector, syndromes[column]);
          hasLostSector = true;
          break;
        }
      }
    }
    return hasLostSector ? Blocks.findBody(record, 0, salt) : searchRows(record, syndromes, salt);
  }

  /** Damage that spares the stamps is located by the checksum: only one row makes it match. */
  private static @Nullable ByteBuf searchRows(ByteBuffer record, long[][] syndromes, long salt) {
    int sectorCount = record.limit() / PART_BYTES;
    for (int firstSector = 0; firstSector < sectorCount; firstSector += COLUMN_COUNT) {
      applyToRow(record, firstSector, syndromes);
      ByteBuf body = Blocks.findBody(record, 0, salt);
      if (body != null) {
        return body;
      }
      applyToRow(record, firstSector, syndromes);
    }
    return null;
  }

  private static void applyToRow(ByteBuffer record, int firstSector, long[][] syndromes) {
    int columnCount = Math.min(COLUMN_COUNT, record.limit() / PART_BYTES - firstSector);
    for (int column = 0; column < columnCount; column++) {
      applySyndrome(record, firstSector + column, syndromes[column]);
    }
  }

  /** Returns the bits in which {@code column} differs from what was written. */
  private static long[] computeSyndrome(ByteBuffer buffer, int column, int sectorCount) {
    long[] syndrome = new long[PART_WORDS];
    Arrays.fill(syndrome, -1);
    for (int sector = column; sector < COLUMN_COUNT + sectorCount; sector += COLUMN_COUNT) {
      for (int word = 0; word < PART_WORDS; word++) {
        syndrome[word] ^= buffer.getLong(sector * SECTOR_BYTES + word * Long.BYTES);
      }
    }
    return syndrome;
  }

  private static void applySyndrome(ByteBuffer record, int sector, long[] syndrome) {
    for (int word = 0; word < PART_WORDS; word++) {
      int offset = sector * PART_BYTES + word * Long.BYTES;
      record.putLong(offset, record.getLong(offset) ^ syndrome[word]);
    }
  }

  private static int readSectorCount(ByteBuffer buffer, int start, long salt) {
    if (start + SECTOR_BYTES > buffer.limit()) {
      return 0;
    }
    long sectorCount = buffer.getLong(start + PART_BYTES) - getStampBase(salt);
    return sectorCount > 0 && sectorCount <= MAX_SECTOR_COUNT ? (int) sectorCount : 0;
  }

  private static long getStampBase(long salt) {
    return Long.rotateLeft(salt, Integer.SIZE);
  }
}
