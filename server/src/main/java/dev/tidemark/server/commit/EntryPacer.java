package dev.tidemark.server.commit;

import dev.tidemark.server.commit.admission.ClientCounter;
import dev.tidemark.server.commit.admission.FlowKey;
import java.util.concurrent.TimeUnit;

/**
 * Spaces log entries while many clients commit, so that their commits share them. An entry costs
 * each member a disk write and several wake-ups, whatever its size (journal/short-paths.md). The
 * commit scheduler owns it.
 *
 * <p>It counts clients, not commits: a few writers that wait for each result reach a high rate too,
 * but a delay would only slow them.
 */
final class EntryPacer {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** So many clients in one period make about 2,000 commits a second. */
  private static final int MIN_CLIENT_COUNT = 48;

  private final int maxEntryBytes;
  private final ClientCounter clients;
  private long lastEntryNanos;

  // Since the queue was last empty.
  private long queuedBytes;
  private boolean hasLockHolder;

  EntryPacer(int maxEntryBytes, long nowNanos) {
    this.maxEntryBytes = maxEntryBytes;
    clients = new ClientCounter(MIN_CLIENT_COUNT, PERIOD_NANOS, nowNanos);
  }

  void recordQueuedCommit(FlowKey flow, long sizeBytes, long nowNanos) {
    clients.recordClient(flow.clientId(), nowNanos);
    queuedBytes += sizeBytes;
    hasLockHolder |= flow.holdsLocks();
  }

  void recordEntry(boolean queueIsEmpty, long nowNanos) {
    lastEntryNanos = nowNanos;
    if (queueIsEmpty) {
      queuedBytes = 0;
      hasLockHolder = false;
    }
  }

  /** Returns 0 if the next entry is due, is full, or has a commit for whose locks others wait. */
  long getDelayNanos(long nowNanos) {
    return clients.hasManyClients() && !hasLockHolder && queuedBytes < maxEntryBytes
        ? Math.max(0, INTERVAL_NANOS - (nowNanos - lastEntryNanos))
        : 0;
  }
}
