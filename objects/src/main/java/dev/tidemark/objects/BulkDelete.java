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

  /** Members that matched at {@code snapshotTid}. */
  private record Chunk(long snapshotTid, long[] oids) {}

  private final ObjectDatabase database;
  private final IndexQuery<T, K, ?> query;
  private final JobOutcome outcome = new JobOutcome(LABEL, "Call it again to delete the rest");

  // One thread at a time uses these three.
  private @Nullable ObjectSnapshot listedSnapshot;
  private @Nullable IndexEntry<T, K> lastEntry;

  /** Set once the first snapshot has expired. The members from this OID on are newer than that. */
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
    listedSnapshot = beginListing();
    try {
      ProgressReporter progress =
          new ProgressReporter(
              listener,
              () -> database.read(snapshot -> query.copyToSnapshot(snapshot).countEntries()));
      workers.<Chunk>processBatches(this::listNextChunk, chunk -> deleteChunk(chunk, progress));
      return progress.reportEnd();
    } finally {
      endListing();
    }
  }

  private ObjectSnapshot beginListing() {
    try (ObjectSnapshot latest = database.beginLatest()) {
      latest.unwrap().setCacheAdmission(false);
      return latest.beginSeparateSnapshot();
    }
  }

  private void endListing() {
    if (listedSnapshot != null) {
      listedSnapshot.close();
      listedSnapshot = null;
    }
  }

  private @Nullable Chunk listNextChunk() {
    while (listedSnapshot != null) {
      try {
        return listChunk(listedSnapshot);
      } catch (SnapshotTooOldException _) {
        // What it has deleted is absent from a later snapshot.
        endListing();
        endOid = Math.min(endOid, database.getClient().claimOids(0));
        listedSnapshot = beginListing();
        lastEntry = null;
      }
    }
    return null;
  }

  private Chunk listChunk(ObjectSnapshot snapshot) {
    IndexQuery<T, K, ?> page = query.copyToSnapshot(snapshot).limit(MemberBatch.MAX_MEMBER_COUNT);
    List<IndexEntry<T, K>> entries =
        (lastEntry == null ? page : page.after(lastEntry)).listEntries();
    if (entries.size() < MemberBatch.MAX_MEMBER_COUNT) {
      endListing();
    } else {
      lastEntry = entries.getLast();
    }
    return new Chunk(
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
              () ->
                  database.run(transaction -> deletePrefix(transaction, oids, chunk.snapshotTid())),
              MemberBatch::changedCount);
      next += batch.visitedCount();
      progress.addBatch(batch.changedCount(), batch.changedCount());
    }
  }

  private MemberBatch deletePrefix(ObjectTransaction transaction, long[] oids, long listedTid) {
    MemberBatch.prepareTransaction(transaction, LABEL);
    IndexQuery<T, K, ?> current = query.copyToSnapshot(transaction);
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
