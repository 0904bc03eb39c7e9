package dev.tidemark.client.cache;

/**
 * Estimates how often each object was looked up recently, whether or not it is cached, so that its
 * history survives invalidation and eviction. It is a set-associative table of fingerprints with
 * counts, in which a new object replaces the lowest count of its bucket. A scan therefore displaces
 * only other objects that were used once and, unlike in a count-min sketch, inflates no estimate.
 *
 * <p>Any thread may record an access. Updates race and can be lost, which only affects eviction.
 * The counts of the most used objects saturate, so their readers write nothing.
 */
final class FrequencySketch {
  private static final int BUCKET_SIZE = 8;

  // A cell is  fingerprint:21  retention level:3  count:8.
  private static final int COUNT_MASK = 0xff;
  private static final int RETENTION_UNIT = 0x100;
  private static final int RETENTION_MASK = 0x700;
  private static final int VALUE_MASK = RETENTION_MASK | COUNT_MASK;

  private static final int MIN_BUCKET_COUNT = 16;
  private static final int MAX_BUCKET_COUNT = 1 << 22;
  private static final int CAPACITY_BYTES_PER_BUCKET = 8192;

  /** Up to this many buckets (512 KiB), a small cache gets a sketch four times as large. */
  private static final int SMALL_BUCKET_COUNT = 1 << 14;

  /** One bucket is halved after this weight of misses, which spreads the cost of aging evenly. */
  private static final int MISS_WEIGHT_PER_HALVING = 256;

  /** Misses of known objects show that the working set has moved; a scan's misses weigh 1. */
  private static final int REPEATED_MISS_WEIGHT = 16;

  private final int[] cells;
  private final int bucketCount;
  private int missWeight;
  private int nextHalvedBucket;
  private boolean anyRetained;

  FrequencySketch(long capacityBytes) {
    long proportionalCount = capacityBytes / CAPACITY_BYTES_PER_BUCKET;
    long enlargedCount = Math.min(4 * proportionalCount, SMALL_BUCKET_COUNT);
    bucketCount =
        Math.clamp(Math.max(proportionalCount, enlargedCount), MIN_BUCKET_COUNT, MAX_BUCKET_COUNT);
    cells = new int[bucketCount * BUCKET_SIZE];
  }

  int getFrequency(long oid) {
    long hash = Hashing.mixBits(oid);
    int cell = cells[findCell(hash)];
    return matchesHash(cell, hash) ? cell & COUNT_MASK : 0;
  }

  /** Returns 7 after {@link #retainObject}, and one less after each {@link #ageRetention}. */
  int getRetentionLevel(long oid) {
    if (!anyRetained) {
      return 0;
    }
    long hash = Hashing.mixBits(oid);
    int cell = cells[findCell(hash)];
    return matchesHash(cell, hash) ? (cell & RETENTION_MASK) / RETENTION_UNIT : 0;
  }

  void retainObject(long oid) {
    long hash = Hashing.mixBits(oid);
    int index = findCell(hash);
    int cell = cells[index];
    cells[index] = (matchesHash(cell, hash) ? cell : getFingerprint(hash)) | RETENTION_MASK;
    anyRetained = true;
  }

  void ageRetention() {
    if (anyRetained) {
      anyRetained = false;
      for (int index = 0; index < cells.length; index++) {
        int cell = cells[index];
        if ((cell & RETENTION_MASK) != 0) {
          cells[index] = cell - RETENTION_UNIT;
          anyRetained = true;
        }
      }
    }
  }

  void recordAccess(long oid) {
    long hash = Hashing.mixBits(oid);
    int index = findCell(hash);
    int cell = cells[index];
    if (!matchesHash(cell, hash)) {
      cells[index] = getFingerprint(hash) | 1;
    } else if ((cell & COUNT_MASK) < COUNT_MASK) {
      cells[index] = cell + 1;
    }
  }

  void setFrequency(long oid, int frequency) {
    long hash = Hashing.mixBits(oid);
    cells[findCell(hash)] = getFingerprint(hash) | frequency;
  }

  /** Ages the counts in step with installs. Only the writer thread calls it. */
  void recordInstall(long oid) {
    missWeight += getFrequency(oid) > 1 ? REPEATED_MISS_WEIGHT : 1;
    if (missWeight >= MISS_WEIGHT_PER_HALVING) {
      missWeight = 0;
      int firstIndex = nextHalvedBucket * BUCKET_SIZE;
      for (int index = firstIndex; index < firstIndex + BUCKET_SIZE; index++) {
        int cell = cells[index];
        cells[index] = (cell & ~COUNT_MASK) | (cell & COUNT_MASK) >> 1;
      }
      nextHalvedBucket = (nextHalvedBucket + 1) % bucketCount;
    }
  }

  /** Returns the index of the object's cell, or else of the cell that it would replace. */
  private int findCell(long hash) {
    int firstIndex = (int) (((hash >>> 32) * bucketCount) >>> 32) * BUCKET_SIZE;
    for (int index = firstIndex; index < firstIndex + BUCKET_SIZE; index++) {
      if (matchesHash(cells[index], hash)) {
        return index;
      }
    }
    // The hash picks among equal counts, so that new objects do not all compete for one cell.
    int lowestIndex = firstIndex;
    int lowestCount = Integer.MAX_VALUE;
    for (int offset = 0; offset < BUCKET_SIZE; offset++) {
      int index = firstIndex + ((offset + (int) (hash >>> 24)) & (BUCKET_SIZE - 1));
      int count = (cells[index] & COUNT_MASK) + (cells[index] & RETENTION_MASK) / RETENTION_UNIT;
      if (count < lowestCount) {
        lowestCount = count;
        lowestIndex = index;
      }
    }
    return lowestIndex;
  }

  private static boolean matchesHash(int cell, long hash) {
    return (cell & ~VALUE_MASK) == getFingerprint(hash);
  }

  private static int getFingerprint(long hash) {
    return (int) hash & ~VALUE_MASK;
  }
}
