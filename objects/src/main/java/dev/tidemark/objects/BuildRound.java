package dev.tidemark.objects;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.MapReader;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.RefusedException;
import dev.tidemark.objects.expression.IndexDefinition;
import dev.tidemark.objects.expression.IndexDefinition.Kind;
import dev.tidemark.objects.expression.KeyEvaluator;
import dev.tidemark.objects.index.EntrySorter;
import dev.tidemark.objects.index.MemberEntries;
import dev.tidemark.objects.index.ScannedEntries;
import dev.tidemark.objects.index.ScannedEntries.AllEntries;
import dev.tidemark.objects.index.ScannedEntries.OneEntry;
import dev.tidemark.objects.index.StoredCollection.StoredIndex;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.tree.TreeEntry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Adds a range of members to unfinished indexes, in parallel (M10). Thread-safe.
 *
 * <ol>
 *   <li>Workers load the members and compute their entries. Those of sorted runs are committed at
 *       once, since the servers' merges sort them. Those of trees go to an {@link EntrySorter}.
 *   <li>Workers commit the sorted entries, so each leaf is written about once in a round.
 * </ol>
 *
 * <p>Every commit checks that its members still have the versions that were read. So no entry is
 * ever stale, whenever the build ends. A member that has changed, or has no valid entries, takes
 * the exact path of {@link IndexBatches#indexPrefix}.
 */
final class BuildRound {
  /** Bounds the temporary file, and the runs that are merged. */
  private static final long MAX_SORTED_BYTES = 1L << 30;

  /** A conflict names at most this many objects, and a transaction remembers as many lookups. */
  private static final int SORTED_BATCH_SIZE = 4096;

  private static final int MAX_LOAD_BYTES = BatchWorkers.TARGET_COMMIT_BYTES / 2;

  /** After this many conflicts, a batch is halved. */
  private static final int MAX_CONFLICT_COUNT = 3;

  /** The exact path reserves its members, so it cannot starve, but it delays their writers. */
  private static final int MIN_BATCH_SIZE = 16;

  /** Carries a conflict past the retries of {@code run}, which would reserve every member. */
  private static final class BatchConflict extends RuntimeException {
    private static final long serialVersionUID = 1;

    BatchConflict(ConflictException cause) {
      super(cause);
    }
  }

  private final ObjectDatabase database;
  private final CollectionVersion collection;
  private final List<StoredIndex> indexes;
  private final EntrySorter sorter;

  /** The round has indexed every listed member below this OID. */
  private final AtomicLong failedOid = new AtomicLong(Long.MAX_VALUE);

  BuildRound(
      ObjectDatabase database,
      CollectionVersion collection,
      List<StoredIndex> indexes,
      EntrySorter sorter) {
    this.database = database;
    this.collection = collection;
    this.indexes = indexes;
    this.sorter = sorter;
  }

  /** Returns the OID below which it has indexed all members that {@code chunks} lists. */
  long indexMembers(MemberChunks chunks, BatchWorkers workers) {
    workers.<long[]>processBatches(
        () ->
            hasFailed() || sorter.getTotalBytes() > MAX_SORTED_BYTES
                ? null
                : chunks.listNextChunk(),
        this::scanChunk);
    workers.<List<OneEntry>>processBatches(
        () -> sorter.readBatch(SORTED_BATCH_SIZE), this::commitEntries);
    return Math.min(failedOid.get(), chunks.getNextOid());
  }

  boolean hasFailed() {
    return failedOid.get() != Long.MAX_VALUE;
  }

  private void scanChunk(long[] oids) {
    List<AllEntries> batch = new ArrayList<>();
    long batchBytes = 0;
    LongList invalidOids = new LongArrayList();
    for (int next = 0; next < oids.length && oids[next] < failedOid.get(); ) {
      for (ObjectVersion member : loadPrefix(Arrays.copyOfRange(oids, next, oids.length))) {
        next++;
        try {
          batchBytes += scanMember(member, batch);
        } catch (SchemaException | IllegalArgumentException _) {
          invalidOids.add(member.oid());
        }
        if (batchBytes >= BatchWorkers.TARGET_COMMIT_BYTES) {
          commitEntries(batch);
          batch.clear();
          batchBytes = 0;
        }
      }
    }
    commitEntries(batch);
    indexExactly(invalidOids.toLongArray(), indexes);
  }

  /** Returns no member after it has recorded a failure. */
  private List<ObjectVersion> loadPrefix(long[] oids) {
    try {
      return database.read(
          snapshot -> {
            snapshot.unwrap().setCacheAdmission(false);
            return IndexBatches.loadIntactPrefix(snapshot, MAX_LOAD_BYTES, oids);
          });
    } catch (RefusedException refusal) {
      recordDamage(oids[0], refusal);
      return List.of();
    }
  }

  /** Returns the size of the entries that it adds to {@code batch}. */
  private long scanMember(ObjectVersion member, List<AllEntries> batch) {
    byte[] data = member.data();
    if (data == null) {
      return 0;
    }
    long oid = member.oid();
    KeyEvaluator evaluator = collection.createEvaluator(oid, data);
    List<MemberEntries> entriesByIndex =
        indexes.stream().map(index -> MemberEntries.computeEntries(index, oid, evaluator)).toList();
    long sizeBytes = 0;
    for (int position = 0; position < indexes.size(); position++) {
      int number = position;
      StoredIndex index = indexes.get(number);
      MemberEntries entries = entriesByIndex.get(number);
      if (index.cached() || index.getDefinition().kind() != Kind.MULTI_VALUED) {
        entries.visitEntries(
            entry -> sorter.addEntry(new OneEntry(number, oid, member.startTid(), entry)));
      } else if (entries.getCount() > 0) {
        batch.add(new AllEntries(number, oid, member.startTid(), entries));
        sizeBytes += entries.estimateSizeBytes();
      }
    }
    return sizeBytes;
  }

  /** Commits {@code batch}, and indexes the members again whose entries it had to omit. */
  private void commitEntries(List<? extends ScannedEntries> batch) {
    LongSet omittedOids = new LongOpenHashSet();
    List<? extends ScannedEntries> remaining = batch;
    for (int conflictCount = 0; ; conflictCount++) {
      remaining =
          remaining.stream()
              .filter(each -> each.oid() < failedOid.get() && !omittedOids.contains(each.oid()))
              .toList();
      if (conflictCount == MAX_CONFLICT_COUNT && remaining.size() > MIN_BATCH_SIZE) {
        commitEntries(remaining.subList(0, remaining.size() / 2));
        commitEntries(remaining.subList(remaining.size() / 2, remaining.size()));
      } else if (conflictCount == MAX_CONFLICT_COUNT) {
        remaining.forEach(each -> omittedOids.add(each.oid()));
      } else if (!remaining.isEmpty() && !tryCommit(remaining, omittedOids)) {
        continue;
      }
      break;
    }
    if (!omittedOids.isEmpty()) {
      List<? extends ScannedEntries> omitted =
          batch.stream().filter(each -> omittedOids.contains(each.oid())).toList();
      indexExactly(
          omitted.stream().mapToLong(ScannedEntries::oid).sorted().distinct().toArray(),
          omitted.stream().map(ScannedEntries::indexNumber).distinct().map(indexes::get).toList());
    }
  }

  /** Adds the changed members and those with a duplicate key to {@code omittedOids}. */
  private boolean tryCommit(List<? extends ScannedEntries> batch, LongSet omittedOids) {
    try {
      database.execute(
          transaction -> {
            if (checkDefinitions(transaction)) {
              putEntries(transaction, batch, omittedOids);
              try {
                transaction.commit();
              } catch (ConflictException conflict) {
                omittedOids.addAll(LongList.of(conflict.getOids()));
                throw new BatchConflict(conflict);
              }
            }
          });
      return true;
    } catch (BatchConflict _) {
      return false;
    }
  }

  private void putEntries(
      ObjectTransaction transaction, List<? extends ScannedEntries> batch, LongSet omittedOids) {
    // A batch of a unique index has no entries of another.
    StoredIndex firstIndex = indexes.get(batch.getFirst().indexNumber());
    MapReader uniqueMap =
        firstIndex.getDefinition().kind() == Kind.UNIQUE ? loadKeys(transaction, batch) : null;
    for (ScannedEntries scanned : batch) {
      if (uniqueMap != null && hasOtherOwner(uniqueMap, (OneEntry) scanned)) {
        omittedOids.add(scanned.oid());
      } else {
        transaction.unwrap().checkCurrent(scanned.oid(), scanned.tid());
        transaction.writeProtectedMap(
            indexes.get(scanned.indexNumber()).getHandle(), map -> scanned.visitEntries(map::put));
      }
    }
  }

  private MapReader loadKeys(ObjectTransaction transaction, List<? extends ScannedEntries> batch) {
    MapReader map = transaction.openMap(indexes.get(batch.getFirst().indexNumber()).getHandle());
    List<byte[]> keys = new ArrayList<>(batch.size());
    batch.forEach(scanned -> scanned.visitEntries(entry -> keys.add(entry.key())));
    map.loadPaths(keys);
    return map;
  }

  private boolean hasOtherOwner(MapReader map, OneEntry scanned) {
    @Nullable TreeEntry stored = map.findEntry(scanned.entry().key());
    IndexDefinition definition = indexes.get(scanned.indexNumber()).getDefinition();
    return stored != null && MemberEntries.readMemberOid(definition, stored) != scanned.oid();
  }

  /** Indexes the ascending {@code oids}, up to the first at which the build must stop. */
  private void indexExactly(long[] oids, List<StoredIndex> selectedIndexes) {
    for (int next = 0; next < oids.length && oids[next] < failedOid.get(); ) {
      long[] nextOids =
          Arrays.copyOfRange(oids, next, Math.min(oids.length, next + MIN_BATCH_SIZE));
      try {
        next +=
            database.<Integer>run(
                transaction ->
                    checkDefinitions(transaction)
                        ? IndexBatches.indexPrefix(
                            transaction, collection, selectedIndexes, nextOids)
                        : 0);
      } catch (UniqueViolationException | SchemaException | IllegalArgumentException _) {
        recordFailure(nextOids[0]);
      } catch (RefusedException refusal) {
        recordDamage(nextOids[0], refusal);
      }
    }
  }

  /** Ends the round without progress if another call has finished, dropped or replaced an index. */
  private boolean checkDefinitions(ObjectTransaction transaction) {
    boolean isUnchanged =
        IndexBatches.beginBatch(transaction, collection.oid).indexes.containsAll(indexes);
    if (!isUnchanged) {
      recordFailure(0);
    }
    return isUnchanged;
  }

  private void recordDamage(long oid, RefusedException refusal) {
    if (refusal.getCode() != ErrorCode.DAMAGED_RECORD) {
      throw refusal;
    }
    recordFailure(oid);
  }

  /** The next {@link IndexBatches#buildBatch} starts at {@code oid}, and reports the cause. */
  private void recordFailure(long oid) {
    failedOid.accumulateAndGet(oid, Math::min);
  }
}
