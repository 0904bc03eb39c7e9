package dev.tidemark.objects;

import dev.tidemark.client.SnapshotTooOldException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@link IndexQuery#deleteAll}. It stores no position, because a deleted member has
 * left the query.
 *
 * <p>It lists the members that match in one snapshot, because a write can move a member before any
 * position, and writers can add members faster than it deletes them. One thread lists pages, and
 * all delete them. A member that has changed since that snapshot is tested again.
 */
final class BulkDelete<T, K> {
  private static final String LABEL = "deleteAll";

  /** Members that matched at {@code snapshotTid}, in the history of that cache generation. */
  private record Chunk(long generation, long snapshotTid, long[] oids) {}

  private final ObjectDatabase database;
  private final IndexQuery<T, K, ?> query;
  private final JobOutcome outcome = new JobOutcome(LABEL, "Call it again to delete the rest");

  // One thread at a time uses these four.
  private @Nullable ObjectSnapshot listedSnapshot;
  private @Nullable IndexEntry<T, K> lastEntry;
  private boolean hasListedAll;

  /** Set once the first snapshot has ended. The members from this OID on are newer than that. */
  private long endOid = Long.MAX_VALUE;

  BulkDelete(ObjectDatabase database, IndexQuery<T, K, ?> query) {
    this.database = database;
    this.query = query;
  }

  /** Returns the number of deleted members. */
  long deleteMembers(BatchWorkers workers, @Nullable Consumer<JobProgress> listener) {
    return outcome.runJob(() -> deleteChunks(workers, listener));
  }

  private long deleteChunks(BatchWorkers workers, @Nullable Consumer<JobProgress> listener) {
    // Only this thread can refuse a call inside a transaction, and must do so before any commit.
    database.execute(query::copyToSnapshot);
    database.getClient().beginLatest().close();
    ProgressReporter progress =
        new ProgressReporter(
            listener,
            () -> database.read(snapshot -> query.copyToSnapshot(snapshot).countEntries()));
    try {
      workers.<Chunk>processBatches(
          () -> hasListedAll ? null : listNextChunk(), chunk -> deleteChunk(chunk, progress));
    } finally {
      closeSnapshot();
    }
    return progress.reportEnd();
  }

  /** {@code read} repeats it after an outage, and after the listed snapshot has expired. */
  private Chunk listNextChunk() {
    return database.read(
        current -> {
          if (listedSnapshot == null || listedSnapshot.generation != current.generation) {
            listedSnapshot = beginListing(current);
          }
          try {
            return listChunk(listedSnapshot);
          } catch (SnapshotTooOldException expiry) {
            closeSnapshot();
            throw expiry;
          }
        });
  }

  /** Starts at the first entry again, since what it has deleted is absent from a later snapshot. */
  private ObjectSnapshot beginListing(ObjectSnapshot current) {
    closeSnapshot();
    if (lastEntry != null) {
      endOid = Math.min(endOid, database.getClient().claimOids(0));
      lastEntry = null;
    }
    current.unwrap().setCacheAdmission(false);
    return current.beginSeparateSnapshot();
  }

  private void closeSnapshot() {
    if (listedSnapshot != null) {
      listedSnapshot.close();
      listedSnapshot = null;
    }
  }

  private Chunk listChunk(ObjectSnapshot snapshot) {
    IndexQuery<T, K, ?> page = query.copyToSnapshot(snapshot).limit(MemberBatch.MAX_MEMBER_COUNT);
    List<IndexEntry<T, K>> entries =
        (lastEntry == null ? page : page.after(lastEntry)).listEntries();
    if (entries.size() < MemberBatch.MAX_MEMBER_COUNT) {
      hasListedAll = true;
      closeSnapshot();
    } else {
      lastEntry = entries.getLast();
    }
    return new Chunk(
        snapshot.generation,
        snapshot.getSnapshotTid(),
        entries.stream()
            .mapToLong(entry -> query.readOid(entry.stored))
            .filter(oid -> oid < endOid)
            .distinct()
            .toArray());
  }

  private void deleteChunk(Chunk chunk, ProgressReporter progress) {
    for (int next = 0; next < chunk.oids().length; ) {
      long[] oids = Arrays.copyOfRange(chunk.oids(), next, chunk.oids().length);
      MemberBatch batch =
          outcome.commitBatch(
              () -> database.run(transaction -> deletePrefix(transaction, oids, chunk)),
              MemberBatch::changedCount);
      next += batch.visitedCount();
      progress.addBatch(batch.changedCount(), batch.changedCount());
    }
  }

  private MemberBatch deletePrefix(ObjectTransaction transaction, long[] oids, Chunk chunk) {
    MemberBatch.prepareTransaction(transaction, LABEL);
    IndexQuery<T, K, ?> current = query.copyToSnapshot(transaction);
    long listedTid = transaction.generation == chunk.generation() ? chunk.snapshotTid() : -1;
    return MemberBatch.writePrefix(
        transaction,
        oids,
        member -> {
          boolean isSelected = member.startTid() <= listedTid || current.selectsMember(member);
          if (isSelected) {
            transaction.deleteVersion(member, null);
          }
          return isSelected;
        });
  }
}
