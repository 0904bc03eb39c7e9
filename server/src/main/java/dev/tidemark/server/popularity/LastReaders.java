package dev.tidemark.server.popularity;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * The client that last reported each object, in a direct-mapped table. An object is counted only
 * once a second client has read it, so scans and private working sets take no other memory.
 * Confined to the tracker's rounds.
 *
 * <pre>
 * record: fingerprint:24  round:16  readerId:24
 * </pre>
 */
final class LastReaders {
  /** No reader has this ID. */
  static final int NONE = 0;

  static final int MAX_READER_ID = (1 << 24) - 1;

  private static final int ROUND_SHIFT = 24;
  private static final int FINGERPRINT_SHIFT = 40;
  private static final int INITIAL_CAPACITY = 256;

  private final int maxCapacity;
  private long[] records = new long[INITIAL_CAPACITY];
  private int insertionCount;

  LastReaders(long maxBytes) {
    maxCapacity =
        Integer.highestOneBit(Math.clamp(maxBytes / Long.BYTES, INITIAL_CAPACITY, 1 << 24));
  }

  /** Records a read, and returns the object's previous record, or 0. */
  long replaceRecord(long oid, int readerId, long round) {
    long hash = HashCommon.mix(oid);
    long fingerprint = hash >>> FINGERPRINT_SHIFT;
    int index = (int) hash & (records.length - 1);
    long previous = records[index];
    records[index] = fingerprint << FINGERPRINT_SHIFT | (round & 0xffff) << ROUND_SHIFT | readerId;
    if (previous != 0 && previous >>> FINGERPRINT_SHIFT == fingerprint) {
      return previous;
    }
    if (records.length < maxCapacity && ++insertionCount > records.length / 4) {
      // Each record is then at both indexes that its hash may select.
      long[] doubled = new long[2 * records.length];
      System.arraycopy(records, 0, doubled, 0, records.length);
      System.arraycopy(records, 0, doubled, records.length, records.length);
      records = doubled;
    }
    return 0;
  }

  static int getReaderId(long record) {
    return (int) record & MAX_READER_ID;
  }

  static boolean isFromRound(long record, long round) {
    return (char) (record >>> ROUND_SHIFT) == (char) round;
  }

  long getSizeBytes() {
    return (long) records.length * Long.BYTES;
  }
}
