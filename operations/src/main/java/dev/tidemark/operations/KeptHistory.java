package dev.tidemark.operations;

import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.protocol.Tids;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/** Resolves the duration of {@code --keep} to a TID, so that no wrong wall clock shortens it. */
public final class KeptHistory {
  private KeptHistory() {}

  /** Returns a TID that had been applied at least {@code keptDuration} ago, or 0. */
  public static long findStartTid(Cluster cluster, Duration keptDuration) {
    long lastTid;
    try (ReadTransaction latest = cluster.pinLatest()) {
      lastTid = latest.getSnapshotTid();
    }
    return keptDuration.isZero()
        ? lastTid
        : cluster
            .findTidBefore(keptDuration)
            .orElseGet(() -> findStartTidByTime(cluster.getClient(), lastTid, keptDuration));
  }

  /** For a server of release 0.4. It is safe if this host's clock or the cluster's is correct. */
  static long findStartTidByTime(TidemarkClient client, long lastTid, Duration keptDuration) {
    long endMicros = Math.min(Tids.fromInstant(Instant.now()), lastTid);
    long startMicros = Math.max(0, endMicros - TimeUnit.MICROSECONDS.convert(keptDuration));
    try {
      return client.getHistory().findTidAt(Tids.toInstant(startMicros));
    } catch (SnapshotTooOldException _) {
      return startMicros; // No commit's time exceeds its TID.
    }
  }
}
