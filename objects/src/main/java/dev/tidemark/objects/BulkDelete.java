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
 * what is left within one transaction for each page.
 */
final class BulkDelete<T, K> {
  private static final String LABEL = "deleteAll";

  /** Members that matched at {@code snapshotTid}. */
  private record Chunk(long snapshotTid, long[] oids) {}

  private final ObjectDatabase database;
  private final IndexQuery<T, K, ?> query;

  /** Where the current pass continues. One thread at a time uses it. */
  private @Nullable IndexEntry<T, K> lastEntry;

  BulkDelete(ObjectDatabase database, IndexQuery<T, K, ?> query) {
    this.database = database;
    this.query = query;
  }

  /** Returns the number of deleted members. */
  long deleteMembers(BatchWorkers workers, @Nullable Consumer<JobProgress> listener) {
    // Only this thread can refuse a call inside a transaction, and must do so before any commit.
    database.execute(query::copyToSnapshot);
    database.getClient().beginLatest().close();
    ProgressReporter progress =
        new ProgressReporter(
            listener,
            () -> database.read(snapshot -> query.copyToSnapshot(snapshot).countEntries()));
    workers.<Chunk>processBatches(this::listNextChunk, chunk -> deleteChunk(chunk, progress));
    lastEntry = null;
    while (deleteNextPage(progress)) {
      // Each call has deleted members.
    }
    return progress.reportEnd();
  }

  private @Nullable Chunk listNextChunk() {
    return database.<@Nullable Chunk>read(
        snapshot -> {
          snapshot.unwrap().setCacheAdmission(false);
          List<IndexEntry<T, K>> entries = listNextEntries(snapshot);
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
          database.run(
              transaction -> {
                MemberBatch.prepareTransaction(transaction, LABEL);
                return deletePrefix(
                    transaction, oids, member -> member.startTid() <= chunk.snapshotTid());
              });
      next += batch.visitedCount();
      progress.addBatch(batch.changedCount(), batch.changedCount());
    }
  }

  /** Returns false at the end of the query. */
  private boolean deleteNextPage(ProgressReporter progress) {
    record Step<E>(List<E> entries, MemberBatch batch) {}
    Step<IndexEntry<T, K>> step =
        database.run(
            transaction -> {
              MemberBatch.prepareTransaction(transaction, LABEL);
              List<IndexEntry<T, K>> entries = listNextEntries(transaction);
              return new Step<>(entries, deletePrefix(transaction, listOids(entries), _ -> true));
            });
    MemberBatch batch = step.batch();
    if (batch.visitedCount() == 0) {
      return false;
    }
    // A member may have several entries, so the deleted ones cover at least this many.
    lastEntry = step.entries().get(batch.visitedCount() - 1);
    progress.addBatch(batch.changedCount(), batch.changedCount());
    return true;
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

  private List<IndexEntry<T, K>> listNextEntries(ObjectSnapshot snapshot) {
    IndexQuery<T, K, ?> page = query.copyToSnapshot(snapshot).limit(MemberBatch.MAX_MEMBER_COUNT);
    return (lastEntry == null ? page : page.after(lastEntry)).listEntries();
  }

  private long[] listOids(List<IndexEntry<T, K>> entries) {
    return entries.stream().mapToLong(entry -> query.readOid(entry.stored)).distinct().toArray();
  }
}
