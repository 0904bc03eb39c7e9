package dev.tidemark.objects;

import dev.tidemark.client.Priority;
import dev.tidemark.client.internal.CallerProgress;
import dev.tidemark.objects.index.StoredCollection.StoredIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Inserts members in parallel transactions of about {@link BatchWorkers#TARGET_COMMIT_BYTES}. Each
 * is an ordinary commit with all its entries, so the indexes stay exact and usable.
 *
 * <p>The calling thread reads the stream and encodes each value, so that it knows a batch's size
 * before it takes another value.
 */
final class BulkLoad<T> {
  private static final int FIRST_BATCH_SIZE = 16;

  /** A transaction remembers this many lookups of unique keys. */
  private static final int MAX_BATCH_SIZE = 4096;

  private record EncodedValue<T>(T value, byte[] data) {}

  /** {@code firstIndex} is the position of the first value in the stream. */
  private record Batch<T>(long firstIndex, List<EncodedValue<T>> values) {}

  /** The first {@code valueCount} values of a batch are done. */
  private record Result(int valueCount, int insertedCount, long entryBytes) {}

  /** A value's stored size, and its key in each unique index that has one, by the index's name. */
  private record Candidate(int dataBytes, Map<String, byte[]> uniqueKeys) {}

  private final ObjectDatabase database;
  private final IndexedCollection<T> collection;
  private final @Nullable Index<T, ?, ?> identityIndex;
  private final JobOutcome outcome;

  // Only the thread that reads the stream uses these three.
  private long takenCount;
  private List<EncodedValue<T>> pendingValues = new ArrayList<>();
  private long pendingDataBytes;

  /** Doubles with each transaction, so that a small load also uses every thread. */
  private volatile int maxBatchSize = FIRST_BATCH_SIZE;

  /** A little more than the entries of a value took in the last transaction. */
  private volatile long expectedEntryBytes;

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
  long insertValues(Stream<? extends T> values, BatchWorkers workers) {
    return outcome.runJob(() -> insertBatches(values, workers));
  }

  private long insertBatches(Stream<? extends T> values, BatchWorkers workers) {
    // This refuses a call inside a transaction, and keeps an enclosing read from repeating it. The
    // batches cannot do that, since they may start inside a transaction of the stream's source.
    database.execute(_ -> {});
    BatchPipeline pipeline =
        new BatchPipeline(workers.threadCount(), BatchWorkers.createThreadFactory());
    try (pipeline) {
      StreamReader.<T>readElements(values, value -> addValue(value, pipeline));
      pipeline.checkFailure();
      insertBatch(takeBatch());
    }
    pipeline.checkFailure();
    return outcome.getSavedCount();
  }

  private void addValue(T value, BatchPipeline pipeline) {
    pipeline.checkFailure();
    Objects.requireNonNull(value, "values has a null element");
    try {
      byte[] data = database.codec.encodeObject(collection.castMember(value), null).data();
      pendingValues.add(new EncodedValue<>(value, data));
      pendingDataBytes += data.length;
    } catch (IllegalArgumentException | SchemaException e) {
      throw describeFailure(takenCount + pendingValues.size(), e);
    }
    if (pendingValues.size() < maxBatchSize
        && pendingDataBytes + pendingValues.size() * expectedEntryBytes
            < BatchWorkers.TARGET_COMMIT_BYTES) {
      return;
    }
    Batch<T> batch = takeBatch();
    if (batch.firstIndex() == 0) {
      // The next batches need its expectedEntryBytes.
      insertBatch(batch);
    } else {
      pipeline.startBatch(() -> insertBatch(batch));
    }
  }

  private Batch<T> takeBatch() {
    Batch<T> batch = new Batch<>(takenCount, pendingValues);
    takenCount += pendingValues.size();
    pendingValues = new ArrayList<>();
    pendingDataBytes = 0;
    return batch;
  }

  private void insertBatch(Batch<T> batch) {
    List<EncodedValue<T>> values = batch.values();
    for (int next = 0; next < values.size(); ) {
      Batch<T> remaining =
          new Batch<>(batch.firstIndex() + next, values.subList(next, values.size()));
      CallerProgress.HAS_LOADED.markReached();
      Result result = outcome.commitBatch(() -> commitPrefix(remaining), Result::insertedCount);
      next += result.valueCount();
      // With this margin, a batch rarely needs a second transaction.
      expectedEntryBytes = result.entryBytes() * 8 / 7 / result.valueCount();
      maxBatchSize = Math.min(2 * maxBatchSize, MAX_BATCH_SIZE);
    }
  }

  private Result commitPrefix(Batch<T> batch) {
    return database
        .getClient()
        .runIndependently(transaction -> insertPrefix(database.wrap(transaction), batch));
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
      T value = batch.values().get(valueCount).value();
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
    return new Result(valueCount, createdCount, transaction.getEntryBytes());
  }

  /** Looks up the unique keys of {@code batch} together. */
  private List<Candidate> loadUniqueKeys(
      ObjectTransaction transaction, CollectionVersion version, Batch<T> batch) {
    List<EncodedValue<T>> values = batch.values();
    UniqueKeyPrefetch prefetch = new UniqueKeyPrefetch(version);
    List<Candidate> candidates = new ArrayList<>();
    while (candidates.size() < values.size()) {
      try {
        byte[] data = values.get(candidates.size()).data();
        candidates.add(new Candidate(data.length, prefetch.addMember(0, null, data)));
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
