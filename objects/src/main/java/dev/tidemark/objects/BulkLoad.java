package dev.tidemark.objects;

import dev.tidemark.client.MapReader;
import dev.tidemark.client.MapWriter;
import dev.tidemark.client.Priority;
import dev.tidemark.objects.Index.Kind;
import dev.tidemark.objects.StoredCollection.StoredIndex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Inserts members in parallel transactions of about {@link BatchWorkers#TARGET_COMMIT_BYTES}. Each
 * is an ordinary commit with all its entries, so the indexes stay exact and usable. Thread-safe.
 */
final class BulkLoad<T> {
  private static final int FIRST_BATCH_SIZE = 16;

  /** A transaction remembers this many lookups of unique keys. */
  private static final int MAX_BATCH_SIZE = 4096;

  /** The first {@code valueCount} values of a batch are done. */
  private record Result(int valueCount, int insertedCount, long sizeBytes) {}

  /** A value's stored size, and its key in each unique index that has one, by the index's name. */
  private record Candidate(int dataBytes, Map<String, byte[]> uniqueKeys) {}

  private final ObjectDatabase database;
  private final IndexedCollection<T> collection;
  private final @Nullable Index<T, ?, ?> identityIndex;
  private final LongAdder insertedCount = new LongAdder();

  /** Follows what the last transaction could hold. */
  private volatile int batchSize = FIRST_BATCH_SIZE;

  /** A value is skipped if a member has its key in {@code identityIndex}. */
  BulkLoad(
      ObjectDatabase database,
      IndexedCollection<T> collection,
      @Nullable Index<T, ?, ?> identityIndex) {
    this.database = database;
    this.collection = collection;
    this.identityIndex = identityIndex;
  }

  /** Returns the number of inserted members. */
  long insertValues(Iterator<? extends T> values, BatchWorkers workers) {
    workers.<List<T>>processBatches(() -> takeBatch(values), this::insertBatch);
    return insertedCount.sum();
  }

  private @Nullable List<T> takeBatch(Iterator<? extends T> values) {
    List<T> batch = new ArrayList<>();
    for (int count = batchSize; count > 0 && values.hasNext(); count--) {
      batch.add(Objects.requireNonNull(values.next(), "values has a null element"));
    }
    return batch.isEmpty() ? null : batch;
  }

  private void insertBatch(List<T> batch) {
    for (int next = 0; next < batch.size(); ) {
      List<T> remaining = batch.subList(next, batch.size());
      Result result = database.run(transaction -> insertPrefix(transaction, remaining));
      next += result.valueCount();
      insertedCount.add(result.insertedCount());
      // A slightly smaller batch rarely needs a second transaction.
      long fittingCount =
          7L
              * BatchWorkers.TARGET_COMMIT_BYTES
              / 8
              * result.valueCount()
              / (result.sizeBytes() + 1);
      batchSize = Math.clamp(Math.min(fittingCount, 2L * batchSize), 1, MAX_BATCH_SIZE);
    }
  }

  private Result insertPrefix(ObjectTransaction transaction, List<T> values) {
    transaction.unwrap().setPriority(Priority.BATCH).setCacheAdmission(false);
    CollectionVersion version =
        CollectionVersion.getVersion(transaction, collection.definitions.oid());
    version.checkWritable();
    StoredIndex identity =
        identityIndex == null ? null : version.getCompleteIndex(transaction, identityIndex);
    List<Candidate> candidates = loadUniqueKeys(transaction, version, values);
    long firstOid = transaction.unwrap().allocateOids(candidates.size());
    int valueCount = 0;
    int createdCount = 0;
    long dataBytes = 0;
    for (;
        valueCount < candidates.size()
            && dataBytes + getEntryBytes(transaction) < BatchWorkers.TARGET_COMMIT_BYTES;
        valueCount++) {
      Candidate candidate = candidates.get(valueCount);
      T value = values.get(valueCount);
      dataBytes += candidate.dataBytes();
      if (identity == null || !isPresent(transaction, identity, candidate)) {
        long oid = firstOid + createdCount++;
        transaction.createAt(oid, value, MemberWriter.createForNewMember(version, oid));
      }
    }
    return new Result(valueCount, createdCount, dataBytes + getEntryBytes(transaction));
  }

  /** Looks up the unique keys of as many of {@code values} as a transaction can hold, together. */
  private List<Candidate> loadUniqueKeys(
      ObjectTransaction transaction, CollectionVersion version, List<T> values) {
    List<StoredIndex> uniqueIndexes =
        version.indexes.stream()
            .filter(index -> index.getDefinition().kind() == Kind.UNIQUE)
            .toList();
    List<Candidate> candidates = new ArrayList<>();
    long dataBytes = 0;
    while (candidates.size() < values.size() && dataBytes < BatchWorkers.TARGET_COMMIT_BYTES) {
      T value = collection.castMember(values.get(candidates.size()));
      byte[] data =
          database.codec.encodeObject(value, null, null, transaction.fieldLossCheck).data();
      candidates.add(new Candidate(data.length, computeKeys(version, uniqueIndexes, data)));
      dataBytes += data.length;
    }
    for (StoredIndex index : uniqueIndexes) {
      List<byte[]> keys =
          candidates.stream()
              .<byte[]>mapMulti(
                  (candidate, output) -> {
                    byte[] key = candidate.uniqueKeys().get(index.name());
                    if (key != null) {
                      output.accept(key);
                    }
                  })
              .toList();
      transaction.openMap(index.getHandle()).loadPaths(keys);
      version
          .stored
          .listReplacedIndexes(index.name())
          .forEach(replaced -> transaction.openMap(replaced.getHandle()).loadPaths(keys));
    }
    return candidates;
  }

  private static Map<String, byte[]> computeKeys(
      CollectionVersion version, List<StoredIndex> uniqueIndexes, byte[] data) {
    if (uniqueIndexes.isEmpty()) {
      return Map.of();
    }
    Map<String, byte[]> keys = new HashMap<>();
    KeyEvaluator evaluator = version.createEvaluator(0, data);
    for (StoredIndex index : uniqueIndexes) {
      MemberEntries.computeEntries(index, 0, evaluator)
          .visitEntries(entry -> keys.put(index.name(), entry.key()));
    }
    return keys;
  }

  private static boolean isPresent(
      ObjectTransaction transaction, StoredIndex identity, Candidate candidate) {
    byte[] key = candidate.uniqueKeys().get(identity.name());
    if (key == null) {
      throw new IllegalArgumentException(
          "A value has a null key in the index %s, so insertAbsent cannot tell whether it is a member"
              .formatted(identity.name()));
    }
    return transaction.openMap(identity.getHandle()).findEntry(key) != null;
  }

  private static long getEntryBytes(ObjectTransaction transaction) {
    long sizeBytes = 0;
    for (MapReader map : transaction.maps.values()) {
      sizeBytes += ((MapWriter) map).getWriteBytes();
    }
    return sizeBytes;
  }
}
