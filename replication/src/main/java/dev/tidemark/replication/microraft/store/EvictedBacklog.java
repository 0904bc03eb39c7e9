package dev.tidemark.replication.microraft.store;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Counts the bytes of entries that the {@link LogTail} evicted before they were consumed. It merges
 * consecutive entries into ranges, and counts a partly consumed range in full.
 */
final class EvictedBacklog {
  private static final int RANGE_BYTES = 64 << 10;

  private record Range(long lastIndex, long sizeBytes) {}

  private final Deque<Range> ranges = new ArrayDeque<>();
  private long totalBytes;

  long getTotalBytes() {
    return totalBytes;
  }

  /** {@code index} ascends from call to call. */
  void addEntry(long index, long sizeBytes) {
    boolean extendsLastRange = !ranges.isEmpty() && ranges.getLast().sizeBytes() < RANGE_BYTES;
    long mergedBytes = extendsLastRange ? ranges.removeLast().sizeBytes() : 0;
    ranges.addLast(new Range(index, mergedBytes + sizeBytes));
    totalBytes += sizeBytes;
  }

  void removeEntriesThrough(long index) {
    while (!ranges.isEmpty() && ranges.getFirst().lastIndex() <= index) {
      totalBytes -= ranges.removeFirst().sizeBytes();
    }
  }
}
