package dev.tidemark.storage.run;

/**
 * The rules by which apply writes run maps at a format level. Readers accept the results of all.
 */
public enum RunFormat {
  LEVEL_3(0, Long.MAX_VALUE),
  LEVEL_4(4, 16L * LogTable.MAX_CAPACITY);

  /** A block has at least this many times the bytes of its first key, which the index repeats. */
  final int blockBytesPerKeyByte;

  /** Once a commit has created this many slots, its further ticks enlarge no table. */
  final long maxCreatedSlotCount;

  RunFormat(int blockBytesPerKeyByte, long maxCreatedSlotCount) {
    this.blockBytesPerKeyByte = blockBytesPerKeyByte;
    this.maxCreatedSlotCount = maxCreatedSlotCount;
  }
}
