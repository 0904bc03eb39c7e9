package dev.tidemark.testing;

import static dev.tidemark.base.io.Disk.SECTOR_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;

/** A file of a {@link MemoryDisk}, whose monitor guards it: page cache and device, by sector. */
final class MemoryFile implements MemoryDisk.Node {
  final long inode;

  // Both arrays have the same length, a multiple of the sector size.
  private byte[] cachedBytes = new byte[0];
  private byte[] deviceBytes = new byte[0];
  private int sizeBytes;
  private int durableSizeBytes;
  private final BitSet dirtySectors = new BitSet();
  private final BitSet unreadableSectors = new BitSet();

  MemoryFile(long inode) {
    this.inode = inode;
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  boolean readBytes(ByteBuffer buffer, long offset, boolean direct) throws IOException {
    while (buffer.hasRemaining() && offset < sizeBytes) {
      int start = (int) offset;
      int sector = start / SECTOR_BYTES;
      if (unreadableSectors.get(sector)) {
        throw new IOException(MemoryDisk.IO_ERROR);
      }
      int end = Math.min(sizeBytes, (sector + 1) * SECTOR_BYTES);
      int length = Math.min(buffer.remaining(), end - start);
      buffer.put(direct && !dirtySectors.get(sector) ? deviceBytes : cachedBytes, start, length);
      offset += length;
    }
    return !buffer.hasRemaining();
  }

  void writeBytes(ByteBuffer buffer, int offset) {
    if (!buffer.hasRemaining()) {
      return;
    }
    int end = offset + buffer.remaining();
    if (end > cachedBytes.length) {
      int capacity = Math.max(countSectors(end) * SECTOR_BYTES, 2 * cachedBytes.length);
      cachedBytes = Arrays.copyOf(cachedBytes, capacity);
      deviceBytes = Arrays.copyOf(deviceBytes, capacity);
    }
    buffer.get(cachedBytes, offset, buffer.remaining());
    dirtySectors.set(offset / SECTOR_BYTES, countSectors(end));
    unreadableSectors.clear(offset / SECTOR_BYTES, countSectors(end));
    sizeBytes = Math.max(sizeBytes, end);
  }

  void truncateFile(long newSizeBytes) {
    if (newSizeBytes < sizeBytes) {
      writeBytes(ByteBuffer.allocate(sizeBytes - (int) newSizeBytes), (int) newSizeBytes);
      sizeBytes = (int) newSizeBytes;
    }
  }

  void syncFile() {
    for (int sector = dirtySectors.nextSetBit(0);
        sector >= 0;
        sector = dirtySectors.nextSetBit(sector + 1)) {
      writeBack(sector);
    }
    dirtySectors.clear();
    durableSizeBytes = sizeBytes;
  }

  /** As Linux does after a failed write-back, keeps the pages readable but never writes them. */
  void markClean() {
    dirtySectors.clear();
  }

  /** Keeps none, all, or a random part of the unsynced sectors, and either size. */
  void losePower(RandomGenerator random) {
    double keptFraction = Math.clamp(random.nextDouble(-0.25, 1.25), 0, 1);
    dirtySectors.stream().filter(_ -> random.nextDouble() < keptFraction).forEach(this::writeBack);
    dirtySectors.clear();
    if (random.nextDouble() < keptFraction) {
      durableSizeBytes = sizeBytes;
    }
    sizeBytes = durableSizeBytes;
    Arrays.fill(deviceBytes, sizeBytes, deviceBytes.length, (byte) 0);
    cachedBytes = deviceBytes.clone();
  }

  void damageBytes(int offset, byte[] bytes) {
    System.arraycopy(bytes, 0, cachedBytes, offset, bytes.length);
    System.arraycopy(bytes, 0, deviceBytes, offset, bytes.length);
  }

  void markUnreadable(int offset, int length) {
    unreadableSectors.set(offset / SECTOR_BYTES, countSectors(offset + length));
  }

  /** Returns what the device would hold after a sync, which lacks what a failed sync dropped. */
  MemoryFile copyFile() {
    MemoryFile copy = new MemoryFile(inode);
    byte[] content = deviceBytes.clone();
    dirtySectors.stream()
        .map(sector -> sector * SECTOR_BYTES)
        .forEach(start -> System.arraycopy(cachedBytes, start, content, start, SECTOR_BYTES));
    copy.writeBytes(ByteBuffer.wrap(content, 0, sizeBytes), 0);
    copy.syncFile();
    return copy;
  }

  /** Returns an exact copy, with the same unsynced and unreadable sectors. */
  MemoryFile forkFile() {
    MemoryFile fork = new MemoryFile(inode);
    fork.cachedBytes = cachedBytes.clone();
    fork.deviceBytes = deviceBytes.clone();
    fork.sizeBytes = sizeBytes;
    fork.durableSizeBytes = durableSizeBytes;
    fork.dirtySectors.or(dirtySectors);
    fork.unreadableSectors.or(unreadableSectors);
    return fork;
  }

  private void writeBack(int sector) {
    int start = sector * SECTOR_BYTES;
    System.arraycopy(cachedBytes, start, deviceBytes, start, SECTOR_BYTES);
  }

  private static int countSectors(int byteCount) {
    return Math.ceilDiv(byteCount, SECTOR_BYTES);
  }
}
