package dev.tidemark.objects;

import dev.tidemark.client.ObjectVersion;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@link IndexQuery#deleteAll}. It stores no position, because a deleted member has
 * left the query.
 *
 * <p>The first pass lists pages on one thread and deletes them on all. It skips a member that has
 * changed since its page was listed, and so may no longer match. The second pass lists and deletes
 * what is left within one transaction for each page. It always takes the first page, because a
 * write can move a member before any position, and ends when a page was all that matched.
 */
final class BulkDelete<T, K> {
  private static final String LABEL = "deleteAll";

  /** Members that matched at {@code snapshotTid}. */
  private record Chunk(long snapshotTid, long[] oids) {}

  private final ObjectDatabase database;
  private final IndexQuery<T, K, ?> query;
  private final JobOutcome outcome = new JobOutcome(LABEL, "Call it again to delete the rest");

  /** Where the first pass continues. One thread at a time uses it. */
  private @Nullable IndexEntry<T, K> lastEntry;

  BulkDelete(ObjectDatabase database, IndexQuery<T, K, ?> query) {
    this.database = database;
    this.query = query;
  }

  /** Returns the number of deleted members. */
  long deleteMembers(BatchWorkers workers, @Nullable Consumer<JobProgress> listener) {
    return outcome.runJob(() -> runPasses(workers, listener));
  }

  private long runPasses(BatchWorkers workers, @Nullable Consumer<JobProgress> listener) {
    // Only this thread can refuse a call inside a transaction, and must do so before any commit.
    database.execute(query::copyToSnapshot);
    database.getClient().beginLatest().close();
    ProgressReporter progress =
        new ProgressReporter(
            listener,
            () -> database.read(snapshot -> query.copyToSnapshot(snapshot).countEntries()));
    workers.<Chunk>processBatches(this::listNextChunk, chunk -> deleteChunk(chunk, progress));
    while (deleteFirstPage(progress)) {
      // Each call has deleted members.
    }
    return progress.reportEnd();
  }

  private @Nullable Chunk listNextChunk() {
    return database.<@Nullable Chunk>read(
        snapshot -> {
          snapshot.unwrap().setCacheAdmission(false);
          List<IndexEntry<T, K>> entries = listEntries(snapshot, lastEntry);
          if (entries.isEmpty()) {
            return null;
          }
          lastEntry = entries.getLast();
          return new Chunk(snapshot.getSnapshotTid(), listOids(entries));
        });
  }

  private void deleteChunk(Chunk chunk, ProgressReporter progress) {
    for (int next = 0; next < chunk.oids().length; ) {
      long[] oids = Arrays.copyOfRange(chunk.oids(), next, chunk.oids().length);
      MemberBatch batch =
          outcome.commitBatch(
              () ->
                  database.run(
                      transaction -> {
                        MemberBatch.prepareTransaction(transaction, LABEL);
                        return deletePrefix(
                            transaction, oids, member -> member.startTid() <= chunk.snapshotTid());
                      }),
              MemberBatch::changedCount);
      next += batch.visitedCount();
      progress.addBatch(batch.changedCount(), batch.changedCount());
    }
  }

  /** Deletes from the start of the query, and returns whether its snapshot had further members. */
  private boolean deleteFirstPage(ProgressReporter progress) {
    record Step(int deletedCount, boolean hasMore) {}
    Step step =
        outcome.commitBatch(
            () ->
                database.run(
                    transaction -> {
                      MemberBatch.prepareTransaction(transaction, LABEL);
                      List<IndexEntry<T, K>> entries = listEntries(transaction, null);
                      long[] oids = listOids(entries);
                      MemberBatch batch = deletePrefix(transaction, oids, _ -> true);
                      return new Step(
                          batch.changedCount(),
                          entries.size() == MemberBatch.MAX_MEMBER_COUNT
                              || batch.visitedCount() < oids.length);
                    }),
            Step::deletedCount);
    if (step.deletedCount() == 0) {
      return false;
    }
    progress.addBatch(step.deletedCount(), step.deletedCount());
    return step.hasMore();
  }

  private static MemberBatch deletePrefix(
      ObjectTransaction transaction, long[] oids, Predicate<ObjectVersion> isSelected) {
    return MemberBatch.writePrefix(
        transaction,
        oids,
        member -> {
          boolean selected = isSelected.test(member);
          if (selected) {
            transaction.deleteVersion(member, null);
          }
          return selected;
        });
  }

  private List<IndexEntry<T, K>> listEntries(
      ObjectSnapshot snapshot, @Nullable IndexEntry<T, K> afterEntry) {
    IndexQuery<T, K, ?> page = query.copyToSnapshot(snapshot).limit(MemberBatch.MAX_MEMBER_COUNT);
    return (afterEntry == null ? page : page.after(afterEntry)).listEntries();
  }

  private long[] listOids(List<IndexEntry<T, K>> entries) {
    return entries.stream().mapToLong(entry -> query.readOid(entry.stored)).distinct().toArray();
  }
}
