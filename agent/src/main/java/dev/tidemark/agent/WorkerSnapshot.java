package dev.tidemark.agent;

import dev.tidemark.client.Change;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.UnavailableException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One worker's current snapshot, and what changed on the way to the next. Its thread owns it. */
final class WorkerSnapshot implements AutoCloseable {
  private final TidemarkClient client;
  private final RecentChanges recentChanges;
  private RecentChanges.@Nullable Snapshot snapshot;
  private @Nullable ReadTransaction transaction;

  /** The worker already holds what this commit of its own wrote. */
  private long ownCommitTid;

  WorkerSnapshot(TidemarkClient client, RecentChanges recentChanges) {
    this.client = client;
    this.recentChanges = recentChanges;
  }

  /** Takes a new snapshot, and returns the OIDs changed since the last, or null for "any". */
  long @Nullable [] advance(boolean latest) throws InterruptedException {
    close();
    RecentChanges.Snapshot previous = snapshot;
    snapshot = null;
    transaction = latest ? client.beginLatest() : client.beginRead();
    snapshot =
        new RecentChanges.Snapshot(transaction.getCacheGeneration(), transaction.getSnapshotTid());
    List<Change> changes = previous == null ? null : recentChanges.findChanges(previous, snapshot);
    return changes == null
        ? null
        : changes.stream()
            .filter(change -> change.tid() != ownCommitTid)
            .flatMapToLong(change -> Arrays.stream(change.oids()))
            .toArray();
  }

  void onCommitted(long tid) {
    ownCommitTid = tid;
  }

  /** Returns the snapshot for a load, and pins it again if it was released. */
  ReadTransaction getTransaction() {
    if (snapshot == null) {
      throw new IllegalStateException("The connection has no snapshot; send BEGIN first");
    }
    if (ownCommitTid > snapshot.tid()) {
      // The load may replace an object of that commit with its older version.
      ownCommitTid = 0;
    }
    if (transaction == null) {
      checkGeneration(client.getCacheGeneration());
      transaction = client.beginAt(snapshot.tid());
    }
    checkGeneration(transaction.getCacheGeneration());
    return transaction;
  }

  /** Refuses to combine the snapshot with another history's reads or commits. */
  void checkGeneration(long generation) {
    if (snapshot != null && snapshot.generation() != generation) {
      throw new UnavailableException("The cache was discarded after the snapshot; begin again");
    }
  }

  /** Releases the pin, and remembers the position. */
  @Override
  public void close() {
    if (transaction != null) {
      transaction.close();
      transaction = null;
    }
  }
}
