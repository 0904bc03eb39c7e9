package dev.tidemark.base;

/**
 * Estimates the heap that a byte array occupies beyond its length. G1, the JVM's default collector,
 * allocates whole regions for an array above half a region, which can double its size.
 */
public final class ArrayPadding {
  private static final int ARRAY_HEADER_BYTES = 16;
  private static final int TARGET_REGION_COUNT = 2048;
  private static final int MIN_REGION_BYTES = 1 << 20;
  private static final int MAX_REGION_BYTES = 32 << 20;

  private ArrayPadding() {}

  /**
   * Returns the padding of {@code arrayLength} bytes in the default regions of {@code heapBytes}.
   */
  public static long computeBytes(int arrayLength, long heapBytes) {
    long targetBytes =
        Math.clamp(heapBytes / TARGET_REGION_COUNT, MIN_REGION_BYTES, MAX_REGION_BYTES);
    long regionBytes = Long.highestOneBit(2 * targetBytes - 1);
    long objectBytes = (long) ARRAY_HEADER_BYTES + arrayLength;
    return objectBytes <= regionBytes / 2
        ? 0
        : Math.ceilDiv(objectBytes, regionBytes) * regionBytes - objectBytes;
  }
}
