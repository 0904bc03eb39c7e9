package dev.tidemark.benchmark.load;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * The raw figures of one period of load, in a form that can be stored and merged.
 *
 * @param seconds from the first intended start until the last transaction ended
 * @param histograms each an HdrHistogram in its compressed encoding
 * @param failures the number of failed transactions for each cause
 * @param serverCores the mean CPU use of each server, or empty if unknown
 * @param stealCores the mean CPU time that the hypervisor withheld from the machine
 */
public record Measurement(
    double scale,
    double seconds,
    Map<Series, byte[]> histograms,
    Map<Counter, Long> counters,
    Map<String, Long> failures,
    double longestCommitGapMillis,
    double clientCores,
    List<Double> serverCores,
    double stealCores) {

  /** Starts the cause of a failure that neither load nor a fault explains. */
  public static final String UNEXPECTED_FAILURE = "unexpected ";

  /** The latencies in microseconds, and the number of attempts of each re-index. */
  public enum Series {
    RENDER,
    SEARCH,
    EDIT,
    PUBLISH,
    REINDEX,
    HOT_UPDATE,
    VISIBILITY,
    REINDEX_ATTEMPTS
  }

  /** Loads and writes count only in a transaction's successful attempt. */
  public enum Counter {
    TRANSACTIONS,
    LOADS,
    COMMITS,
    WRITTEN_OBJECTS,
    RETRIED_COMMITS,
    CACHE_HITS,
    CACHE_MISSES,
    ROUND_TRIPS,
    SERVER_DISK_READ_BYTES,
    SERVER_DISK_WRITTEN_BYTES,
    CLIENT_DISK_WRITTEN_BYTES
  }

  public long getCount(Counter counter) {
    return counters.getOrDefault(counter, 0L);
  }

  public long getFailureCount() {
    return failures.values().stream().mapToLong(Long::longValue).sum();
  }

  public Histogram decodeHistogram(Series series) {
    try {
      ByteBuffer encoded = ByteBuffer.wrap(Objects.requireNonNull(histograms.get(series)));
      Histogram histogram = Histogram.decodeFromCompressedByteBuffer(encoded, 0);
      histogram.setAutoResize(true);
      return histogram;
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("The histogram of " + series + " is damaged", e);
    }
  }

  /**
   * Combines the figures of two processes that ran at the same time. A gap in all commits is a gap
   * in each process's, so the shorter gap is an upper bound.
   */
  public Measurement merge(Measurement other) {
    Map<Series, byte[]> merged = new TreeMap<>();
    for (Series series : Series.values()) {
      Histogram histogram = decodeHistogram(series);
      histogram.add(other.decodeHistogram(series));
      merged.put(series, encodeHistogram(histogram));
    }
    return new Measurement(
        scale,
        Math.max(seconds, other.seconds),
        merged,
        sumCounts(counters, other.counters),
        sumCounts(failures, other.failures),
        Math.min(longestCommitGapMillis, other.longestCommitGapMillis),
        clientCores + other.clientCores,
        serverCores.isEmpty() ? other.serverCores : serverCores,
        Math.max(stealCores, other.stealCores));
  }

  static byte[] encodeHistogram(Histogram histogram) {
    byte[] encoded = new byte[histogram.getNeededByteBufferCapacity()];
    return Arrays.copyOf(
        encoded, histogram.encodeIntoCompressedByteBuffer(ByteBuffer.wrap(encoded)));
  }

  private static <K extends Comparable<K>> Map<K, Long> sumCounts(
      Map<K, Long> first, Map<K, Long> second) {
    Map<K, Long> sums = new TreeMap<>(first);
    second.forEach((key, count) -> sums.merge(key, count, Long::sum));
    return sums;
  }
}
