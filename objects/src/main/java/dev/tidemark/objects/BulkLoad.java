package dev.tidemark.objects;

import dev.tidemark.client.Priority;
import dev.tidemark.objects.index.StoredCollection.StoredIndex;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Inserts members in parallel transactions of about {@link BatchWorkers#TARGET_COMMIT_BYTES}. Each
 * is an ordinary commit with all its entries, so the indexes stay exact and usable. Thread-safe.
 */
final class BulkLoad<T> {
  private static final int FIRST_BATCH_SIZE = 16;

  /** A transaction remembers this many lookups of unique keys. */
  private static final int MAX_BATCH_SIZE = 4096;

  /** {@code firstIndex} is the position of the first value in the stream. */
  private record Batch<T>(long firstIndex, List<T> values) {}

  /** The first {@code valueCount} values of a batch are done. */
  private record Result(int valueCount, int insertedCount, long sizeBytes) {}

  /** A value's stored size, and its key in each unique index that has one, by the index's name. */
  private record Candidate(int dataBytes, Map<String, byte[]> uniqueKeys) {}

  private final ObjectDatabase database;
  private final IndexedCollection<T> collection;
  private final @Nullable Index<T, ?, ?> identityIndex;
  private final JobOutcome outcome;

  /** Only the thread that reads the stream uses it. */
  private long takenCount;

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
    outcome =
        new JobOutcome(
            identityIndex == null ? "insertAll" : "insertAbsent",
            "Call insertAbsent with the same values to insert the rest");
  }

  /** Returns the number of inserted members. */
  long insertValues(Iterator<? extends T> values, BatchWorkers workers) {
    return outcome.runJob(() -> insertBatches(values, workers));
  }

  private long insertBatches(Iterator<? extends T> values, BatchWorkers workers) {
    // Only this thread can refuse a call inside a transaction, and must do so before any commit.
    Batch<T> first = takeBatch(values);
    if (first != null) {
      insertBatch(first);
      workers.<Batch<T>>processBatches(() -> takeBatch(values), this::insertBatch);
    }
    return outcome.getSavedCount();
  }

  private @Nullable Batch<T> takeBatch(Iterator<? extends T> values) {
    List<T> batch = new ArrayList<>();
    for (int count = batchSize; count > 0 && values.hasNext(); count--) {
      batch.add(Objects.requireNonNull(values.next(), "values has a null element"));
    }
    takenCount += batch.size();
    return batch.isEmpty() ? null : new Batch<>(takenCount - batch.size(), batch);
  }

  private void insertBatch(Batch<T> batch) {
    List<T> values = batch.values();
    for (int next = 0; next < values.size(); ) {
      Batch<T> remaining =
          new Batch<>(batch.firstIndex() + next, values.subList(next, values.size()));
      Result result =
          outcome.commitBatch(
              () -> database.run(transaction -> insertPrefix(transaction, remaining)),
              Result::insertedCount);
      next += result.valueCount();
      // A slightly smaller batch rarely needs a second transaction.
      long batchBytes = BatchWorkers.TARGET_COMMIT_BYTES * 7L / 8;
      long fittingCount = batchBytes * result.valueCount() / (result.sizeBytes() + 1);
      batchSize = Math.clamp(Math.min(fittingCount, 2L * batchSize), 1, MAX_BATCH_SIZE);
    }
  }

  private Result insertPrefix(ObjectTransaction transaction, Batch<T> batch) {
    transaction.unwrap().setPriority(Priority.BATCH).setCacheAdmission(false);
    CollectionVersion version =
        CollectionVersion.getVersion(transaction, collection.definitions.oid());
    version.checkWritable();
    StoredIndex identity =
        identityIndex == null ? null : version.getCompleteIndex(transaction, identityIndex);
    List<Candidate> candidates = loadUniqueKeys(transaction, version, batch);
    long firstOid = 0;
    int valueCount = 0;
    int createdCount = 0;
    long dataBytes = 0;
    for (;
        valueCount < candidates.size()
            && dataBytes + transaction.getEntryBytes() < BatchWorkers.TARGET_COMMIT_BYTES;
        valueCount++) {
      Candidate candidate = candidates.get(valueCount);
      T value = batch.values().get(valueCount);
      dataBytes += candidate.dataBytes();
      try {
        if (identity == null || !isPresent(transaction, identity, candidate)) {
          if (createdCount == 0) {
            firstOid = transaction.unwrap().allocateOids(candidates.size() - valueCount);
          }
          long oid = firstOid + createdCount++;
          transaction.createAt(oid, value, MemberWriter.createForNewMember(version, oid));
        }
      } catch (IllegalArgumentException | SchemaException e) {
        throw describeFailure(batch.firstIndex() + valueCount, e);
      }
    }
    return new Result(valueCount, createdCount, dataBytes + transaction.getEntryBytes());
  }

  /** Looks up the unique keys of as many of {@code values} as a transaction can hold, together. */
  private List<Candidate> loadUniqueKeys(
      ObjectTransaction transaction, CollectionVersion version, Batch<T> batch) {
    List<T> values = batch.values();
    UniqueKeyPrefetch prefetch = new UniqueKeyPrefetch(version);
    List<Candidate> candidates = new ArrayList<>();
    long dataBytes = 0;
    while (candidates.size() < values.size() && dataBytes < BatchWorkers.TARGET_COMMIT_BYTES) {
      try {
        T value = collection.castMember(values.get(candidates.size()));
        byte[] data =
            database.codec.encodeObject(value, null, null, transaction.fieldLossCheck).data();
        candidates.add(new Candidate(data.length, prefetch.addMember(0, null, data)));
        dataBytes += data.length;
      } catch (IllegalArgumentException | SchemaException e) {
        throw describeFailure(batch.firstIndex() + candidates.size(), e);
      }
    }
    prefetch.loadKeys(transaction);
    return candidates;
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

  /** A value has no OID yet by which the caller could find it. */
  private static RuntimeException describeFailure(long index, RuntimeException cause) {
    String message = "At index %s of values: %s".formatted(index, cause.getMessage());
    return cause instanceof SchemaException
        ? new SchemaException(message, cause)
        : new IllegalArgumentException(message, cause);
  }
}
