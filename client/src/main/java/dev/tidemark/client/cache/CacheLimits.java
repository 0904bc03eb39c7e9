package dev.tidemark.client.cache;

/**
 * The size of a cache.
 *
 * @param capacityBytes the space for records
 * @param maxEntryCount the most versions and absences in the index, which grows on demand and needs
 *     45 bytes of memory for each when it is full
 * @param memoryBytes the most record bytes that a disk cache buffers in memory
 */
public record CacheLimits(long capacityBytes, int maxEntryCount, long memoryBytes) {
  public static final long MIN_CAPACITY_BYTES = 4096;
  public static final int MAX_ENTRY_COUNT = 1 << 28;
  private static final long DEFAULT_MEMORY_BYTES = 96 << 20;
  private static final int BYTES_PER_DEFAULT_ENTRY = 512;

  public CacheLimits {
    if (capacityBytes < MIN_CAPACITY_BYTES || memoryBytes < MIN_CAPACITY_BYTES / 4) {
      throw new IllegalArgumentException(
          "Cache capacityBytes is %s and memoryBytes is %s; the minimums are %s and %s"
              .formatted(capacityBytes, memoryBytes, MIN_CAPACITY_BYTES, MIN_CAPACITY_BYTES / 4));
    }
    if (maxEntryCount < 1 || maxEntryCount > MAX_ENTRY_COUNT) {
      throw new IllegalArgumentException(
          "Cache maxEntryCount is %s; it must be from 1 to %s"
              .formatted(maxEntryCount, MAX_ENTRY_COUNT));
    }
  }

  /** Returns the default limits for {@code capacityBytes}. */
  public static CacheLimits ofCapacity(long capacityBytes) {
    int maxEntryCount = Math.clamp(capacityBytes / BYTES_PER_DEFAULT_ENTRY, 1, MAX_ENTRY_COUNT);
    return new CacheLimits(capacityBytes, maxEntryCount, DEFAULT_MEMORY_BYTES);
  }

  public CacheLimits withMaxEntryCount(int newMaxEntryCount) {
    return new CacheLimits(capacityBytes, newMaxEntryCount, memoryBytes);
  }
}
