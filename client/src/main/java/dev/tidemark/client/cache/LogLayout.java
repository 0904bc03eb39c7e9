package dev.tidemark.client.cache;

/**
 * How a cache's capacity is divided. The record file holds the main log, then the probation log.
 *
 * @param mainBufferBytes a divisor of {@code mainBytes}; the probation log is fully buffered
 */
record LogLayout(long mainBytes, long mainBufferBytes, long probationBytes) {
  private static final int PROBATION_DIVISOR = 16;

  static LogLayout compute(long capacityBytes, long memoryBytes) {
    long probationBytes = alignDown(Math.min(capacityBytes / PROBATION_DIVISOR, memoryBytes / 4));
    long mainBytes = capacityBytes - probationBytes;
    long segmentCount = Math.ceilDiv(mainBytes, memoryBytes - probationBytes);
    long bufferBytes = alignDown(mainBytes / segmentCount);
    return new LogLayout(segmentCount * bufferBytes, bufferBytes, probationBytes);
  }

  long getTotalBytes() {
    return mainBytes + probationBytes;
  }

  private static long alignDown(long byteCount) {
    return byteCount & -RecordHeader.ALIGNMENT;
  }
}
