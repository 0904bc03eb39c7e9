package dev.tidemark.storage.segment;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Estimates the bytes superseded above the horizon. The store's write lock guards it, but any
 * thread may call {@link #getHistoryBytes}.
 */
final class HistoryMeter {
  private static final long MIN_SAMPLE_BYTES = 16 << 10;

  /** The commits up to {@code tid} superseded {@code totalBytes}. */
  private record Sample(long tid, long totalBytes) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private long totalBytes;
  private long sampledBytes;
  private long expiredBytes;
  private volatile long historyBytes;

  /** The history that existed when the store was opened, which has no samples of its own. */
  private final Sample initial;

  private long firstHorizonTid;

  HistoryMeter(long lastTid, long historyBytes) {
    initial = new Sample(lastTid, historyBytes);
    samples.add(initial);
    totalBytes = historyBytes;
    sampledBytes = historyBytes;
    this.historyBytes = historyBytes;
  }

  void addBytes(long tid, long supersededBytes) {
    totalBytes += supersededBytes;
    historyBytes = totalBytes - expiredBytes;
    if (totalBytes - sampledBytes > Math.max(MIN_SAMPLE_BYTES, getHistoryBytes() / 1024)) {
      samples.add(new Sample(tid, totalBytes));
      sampledBytes = totalBytes;
    }
  }

  void expireBytes(long horizonTid, long lastTid) {
    firstHorizonTid = firstHorizonTid == 0 ? horizonTid : firstHorizonTid;
    if (firstHorizonTid < horizonTid && horizonTid < initial.tid()) {
      // Assumes an even write rate. Otherwise disk pressure would last until all of it expired.
      double fraction = (double) (horizonTid - firstHorizonTid) / (initial.tid() - firstHorizonTid);
      expiredBytes = (long) (fraction * initial.totalBytes());
    }
    while (!samples.isEmpty() && samples.getFirst().tid() <= horizonTid) {
      expiredBytes = samples.removeFirst().totalBytes();
    }
    if (horizonTid >= lastTid) {
      expiredBytes = totalBytes;
    }
    historyBytes = totalBytes - expiredBytes;
  }

  /** Returns the lowest known TID after which at most {@code maxBytes} were superseded. */
  long findOldestTid(long maxBytes, long lastTid) {
    return getHistoryBytes() <= maxBytes
        ? 0
        : samples.stream()
            .filter(sample -> totalBytes - sample.totalBytes() <= maxBytes)
            .mapToLong(Sample::tid)
            .findFirst()
            .orElse(lastTid);
  }

  long getHistoryBytes() {
    return historyBytes;
  }
}
