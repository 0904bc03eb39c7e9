package dev.tidemark.objects;

import dev.tidemark.objects.index.EntrySorter;
import dev.tidemark.objects.index.StoredCollection;
import dev.tidemark.objects.index.StoredCollection.StoredIndex;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One call's work on a collection's unfinished indexes. Single {@link IndexBatches}, which report
 * failures and end the work, alternate with parallel rounds. The progress is stored after each of
 * them, so an interruption loses at most one round. One thread uses an instance.
 */
final class IndexBuild {
  private static final int FIRST_ROUND_SIZE = 4096;

  /** A round may rewrite every leaf of a tree, so it should add more entries than the tree has. */
  private static final int ROUND_GROWTH = 4;

  /** About three minutes of work. */
  private static final int MAX_ROUND_SIZE = 1 << 22;

  private static final long SORT_BUFFER_BYTES = 16 << 20;

  /** The definitions and the progress, from one snapshot. */
  private record Start(CollectionVersion collection, long firstOid) {}

  private final ObjectDatabase database;
  private final long collectionOid;
  private final BatchWorkers workers;
  private final IndexBatches batches;
  private int roundSize = FIRST_ROUND_SIZE;

  IndexBuild(ObjectDatabase database, long collectionOid, BatchWorkers workers) {
    this.database = database;
    this.collectionOid = collectionOid;
    this.workers = workers;
    batches = new IndexBatches(collectionOid);
  }

  /** Protects the members of an older release, and then fills the selected indexes. */
  void finishBuilds(Predicate<String> isSelected) {
    while (!database.<Boolean>run(batches::protectBatch)) {
      if (batches.wasLastBatchFull()) {
        runProtectionRound();
      }
    }
    while (!database.<Boolean>run(transaction -> batches.buildBatch(transaction, isSelected))) {
      if (batches.wasLastBatchFull()) {
        runBuildRound(isSelected);
      }
    }
  }

  private void runProtectionRound() {
    Start start = database.read(this::findProtectionStart);
    if (start == null) {
      return;
    }
    StoredCollection stored = start.collection().stored;
    long firstOid = start.firstOid();
    MemberChunks chunks =
        new MemberChunks(
            database,
            new MemberMap(stored.previousMembers().getFirst()),
            firstOid,
            growRoundSize());
    workers.<long[]>processBatches(
        chunks::listNextChunk,
        oids -> {
          for (int next = 0; next < oids.length; ) {
            long[] nextOids = Arrays.copyOfRange(oids, next, oids.length);
            next += database.<Integer>run(tx -> batches.protectPrefix(tx, stored, nextOids));
          }
        });
    database.execute(tx -> batches.storeProtectedOid(tx, stored, chunks.getNextOid()));
  }

  private void runBuildRound(Predicate<String> isSelected) {
    Start start = database.read(snapshot -> findBuildStart(snapshot, isSelected));
    if (start == null) {
      return;
    }
    CollectionVersion collection = start.collection();
    List<StoredIndex> indexes = IndexBatches.listUnfinishedIndexes(collection, isSelected);
    long firstOid = start.firstOid();
    MemberChunks chunks =
        new MemberChunks(database, new MemberMap(collection.stored), firstOid, growRoundSize());
    try (EntrySorter sorter = new EntrySorter(SORT_BUFFER_BYTES)) {
      BuildRound round = new BuildRound(database, collection, indexes, sorter);
      long nextOid = round.indexMembers(chunks, workers);
      database.execute(transaction -> batches.storeNextOid(transaction, indexes, nextOid));
      roundSize = round.hasFailed() ? FIRST_ROUND_SIZE : roundSize;
    }
  }

  /** Returns the size of the round that starts. */
  private int growRoundSize() {
    int size = roundSize;
    roundSize = Math.min(MAX_ROUND_SIZE, ROUND_GROWTH * size);
    return size;
  }

  private @Nullable Start findProtectionStart(ObjectSnapshot snapshot) {
    CollectionVersion collection = CollectionVersion.getVersion(snapshot, collectionOid);
    return collection.stored.previousMembers().isEmpty()
        ? null
        : new Start(collection, IndexBatches.getProtectedOid(snapshot, collection.stored));
  }

  private @Nullable Start findBuildStart(ObjectSnapshot snapshot, Predicate<String> isSelected) {
    CollectionVersion collection = CollectionVersion.getVersion(snapshot, collectionOid);
    List<StoredIndex> indexes = IndexBatches.listUnfinishedIndexes(collection, isSelected);
    return indexes.isEmpty()
        ? null
        : new Start(collection, IndexBatches.findNextOid(snapshot, indexes));
  }
}
