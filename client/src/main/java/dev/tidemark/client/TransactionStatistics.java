package dev.tidemark.client;

import dev.tidemark.base.Units;
import java.time.Duration;
import java.util.Locale;

/**
 * What a transaction has done so far. Inside {@code run} or {@code read}, it includes the earlier
 * attempts. Prefetches and the chunks of blobs are not counted.
 *
 * @param elapsed since the call that began it
 * @param hitCount reads of objects and nodes that the cache answered
 * @param missCount objects, nodes and pages of entries that came from a server
 * @param roundTripCount how often it waited for loads or queries, or for a phase of its commit
 * @param receivedBytes the objects and entries from servers, without framing
 * @param sentBytes the writes of its commits, after compression and without framing
 * @param retryCount the attempts before this one
 * @param snapshotWait for a lease, or for the snapshot of {@code beginLatest} or {@code
 *     beginAtLeast}
 * @param retryWait between attempts, in backoff or for a reservation
 */
public record TransactionStatistics(
    Duration elapsed,
    long hitCount,
    long missCount,
    long roundTripCount,
    long receivedBytes,
    long sentBytes,
    int retryCount,
    Duration loadWait,
    Duration commitWait,
    Duration snapshotWait,
    Duration retryWait) {
  /** Returns the line that the log of slow transactions has. */
  @Override
  public String toString() {
    return "%s: %s hits, %s misses, %s round trips, %s received, %s sent, %s retries; waited %s for loads, %s for commits, %s for snapshots, %s between attempts"
        .formatted(
            formatMillis(elapsed),
            hitCount,
            missCount,
            roundTripCount,
            Units.formatBytes(receivedBytes),
            Units.formatBytes(sentBytes),
            retryCount,
            formatMillis(loadWait),
            formatMillis(commitWait),
            formatMillis(snapshotWait),
            formatMillis(retryWait));
  }

  private static String formatMillis(Duration duration) {
    return String.format(Locale.ROOT, "%.1f ms", (double) duration.toNanos() / 1e6);
  }
}
