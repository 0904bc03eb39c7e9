package dev.tidemark.objects;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.objects.codec.Encoded;
import dev.tidemark.objects.value.Decoded;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One call of {@link IndexedCollection#updateAll}.
 *
 * <p>A stored {@link Job} divides the OIDs into disjoint {@link Range}s as it goes. The commit that
 * writes members also advances their range, so two attempts on one member conflict there, whichever
 * thread or process makes them. Threads with different ranges share no written object.
 */
final class BulkUpdate<T> {
  private static final Logger LOG = LoggerFactory.getLogger(BulkUpdate.class);

  /** Ranges start small and grow, so that a small collection also uses every thread. */
  private static final int FIRST_RANGE_SIZE = 16;

  private static final int MAX_RANGE_SIZE = 4 * MemberBatch.MAX_MEMBER_COUNT;

  /** Bounds how far deferred writes can exceed the size of a transaction. */
  private static final int MAX_PENDING_BYTES = 128 << 10;

  /** The OIDs in {@code [nextOid, endOid)} remain, and the counts are of those before them. */
  @StoredType(name = "tidemark.JobRange")
  record Range(long nextOid, long endOid, long visitedCount, long changedCount) {
    boolean isFinished() {
      return nextOid == endOid;
    }

    Range advanceTo(long oid, long addedVisitedCount, long addedChangedCount) {
      return new Range(
          oid, endOid, visitedCount + addedVisitedCount, changedCount + addedChangedCount);
    }
  }

  /**
   * The state of a job.
   *
   * @param unassigned the OIDs that no range has had, with the counts of the deleted ranges
   */
  @StoredType(name = "tidemark.Job")
  record Job(Range unassigned, List<Ref<Range>> ranges) {}

  private final ObjectDatabase database;
  private final IndexedCollection<T> collection;
  private final String jobName;
  private final BiFunction<ObjectSnapshot, T, T> function;
  private final String label;
  private final JobOutcome outcome;

  /**
   * Whether several results are written together, after one lookup of their unique keys. A function
   * that takes the snapshot must see the earlier results there.
   */
  private final boolean defersWrites;

  /** Only the thread that takes the next range uses it. */
  private int rangeSize = FIRST_RANGE_SIZE;

  BulkUpdate(
      ObjectDatabase database,
      IndexedCollection<T> collection,
      String jobName,
      UnaryOperator<T> function) {
    this(database, collection, jobName, (_, value) -> function.apply(value), true);
  }

  BulkUpdate(
      ObjectDatabase database,
      IndexedCollection<T> collection,
      String jobName,
      BiFunction<ObjectSnapshot, T, T> function) {
    this(database, collection, jobName, function, false);
  }

  private BulkUpdate(
      ObjectDatabase database,
      IndexedCollection<T> collection,
      String jobName,
      BiFunction<ObjectSnapshot, T, T> function,
      boolean defersWrites) {
    this.defersWrites = defersWrites;
    this.database = database;
    this.collection = collection;
    this.jobName = TaskDirectory.checkName("jobName", jobName);
    this.function = Objects.requireNonNull(function, "function");
    label = createLabel(jobName);
    outcome =
        new JobOutcome(
            "updateAll", "Call it again with the same job name, " + jobName + ", to resume");
  }

  /** Returns false if there is no such job. */
  static boolean deleteJob(ObjectTransaction transaction, long collectionOid, String jobName) {
    Optional<Ref<Job>> job =
        TaskDirectory.findDirectory(transaction)
            .flatMap(tasks -> tasks.jobs().remove(transaction, createKey(collectionOid, jobName)));
    job.ifPresent(
        reference -> deleteProgress(transaction.setLabel(createLabel(jobName)), reference));
    return job.isPresent();
  }

  /** Deletes every job of a collection. */
  static void deleteJobs(ObjectTransaction transaction, long collectionOid) {
    TaskDirectory tasks = TaskDirectory.findDirectory(transaction).orElse(null);
    if (tasks == null) {
      return;
    }
    String prefix = createKey(collectionOid, "");
    for (Map.Entry<String, Ref<Job>> job :
        tasks.jobs().select(transaction).atLeast(prefix).stream()
            .takeWhile(entry -> entry.getKey().startsWith(prefix))
            .toList()) {
      tasks.jobs().remove(transaction, job.getKey());
      deleteProgress(transaction, job.getValue());
    }
  }

  private static void deleteProgress(ObjectTransaction transaction, Ref<Job> reference) {
    transaction.get(reference).ranges().forEach(transaction::delete);
    transaction.delete(reference);
  }

  /** Returns the number of members that all calls have changed, or 0 if the job was finished. */
  long updateMembers(BatchWorkers workers, @Nullable Consumer<JobProgress> listener) {
    return outcome.runJob(() -> updateRanges(workers, listener));
  }

  private long updateRanges(BatchWorkers workers, @Nullable Consumer<JobProgress> listener) {
    Ref<Job> reference =
        TaskDirectory.explainDenial(
            "updateAll", "update the pages of a query in your own transactions", this::openJob);
    Job job = database.run(transaction -> removeFinishedRanges(transaction, reference));
    boolean wasFinished = job.unassigned().isFinished() && job.ranges().isEmpty();
    ProgressReporter progress =
        new ProgressReporter(
            listener, () -> wasFinished ? 0 : database.read(collection::countMembers));
    if (wasFinished && job.unassigned().visitedCount() > 0) {
      LOG.warn(
          "The job {} had already finished, so updateAll changes nothing. To apply a function again, choose another name or call deleteJob",
          jobName);
    }
    while (true) {
      raiseCounts(progress, reference);
      if (job.unassigned().isFinished() && job.ranges().isEmpty()) {
        long changedCount = progress.reportEnd();
        return wasFinished ? 0 : changedCount;
      }
      // They are of an interrupted call, or of a concurrent one.
      Deque<Ref<Range>> openRanges = new ArrayDeque<>(job.ranges());
      workers.<Ref<Range>>processBatches(
          () -> openRanges.isEmpty() ? assignRange(reference) : openRanges.poll(),
          range -> updateRange(range, progress));
      job = database.run(transaction -> removeFinishedRanges(transaction, reference));
    }
  }

  private Ref<Job> openJob() {
    PersistentSortedMap<String, Ref<Job>> jobs =
        TaskDirectory.openDirectory(database, /* label= */ "").jobs();
    String key = createKey(collection.definitions.oid(), jobName);
    return database.run(
        transaction -> {
          Optional<Ref<Job>> existing = jobs.get(transaction, key);
          if (existing.isPresent()) {
            return existing.get();
          }
          long endOid = getMembers(transaction).findEndOid(transaction);
          Ref<Job> job = transaction.create(new Job(new Range(0, endOid, 0, 0), List.of()));
          jobs.put(transaction.setLabel(label), key, job);
          return job;
        });
  }

  private void raiseCounts(ProgressReporter progress, Ref<Job> reference) {
    database.read(
        snapshot -> {
          Job job = getJob(snapshot, reference);
          Range sum = job.unassigned();
          for (Range range : snapshot.getAll(job.ranges())) {
            sum = sum.advanceTo(sum.nextOid(), range.visitedCount(), range.changedCount());
          }
          progress.raiseCounts(sum.visitedCount(), sum.changedCount());
        });
  }

  private Job removeFinishedRanges(ObjectTransaction transaction, Ref<Job> reference) {
    MemberBatch.prepareTransaction(transaction, label);
    Job job = getJob(transaction, reference);
    Range unassigned = job.unassigned();
    List<Ref<Range>> openRanges = new ArrayList<>();
    List<Range> ranges = transaction.getAll(job.ranges());
    for (int index = 0; index < ranges.size(); index++) {
      Range range = ranges.get(index);
      if (range.isFinished()) {
        unassigned =
            unassigned.advanceTo(unassigned.nextOid(), range.visitedCount(), range.changedCount());
        transaction.delete(job.ranges().get(index));
      } else {
        openRanges.add(job.ranges().get(index));
      }
    }
    Job remaining = new Job(unassigned, openRanges);
    if (openRanges.size() < ranges.size()) {
      transaction.set(reference, remaining);
    }
    return remaining;
  }

  /** Returns null once every OID has had a range. */
  private @Nullable Ref<Range> assignRange(Ref<Job> reference) {
    int maxCount = rangeSize;
    rangeSize = Math.min(MAX_RANGE_SIZE, rangeSize + rangeSize / 8);
    return database.<@Nullable Ref<Range>>run(
        transaction -> {
          Job job = removeFinishedRanges(transaction, reference);
          Range unassigned = job.unassigned();
          if (unassigned.isFinished()) {
            return null;
          }
          long[] oids = listOids(transaction, unassigned, maxCount);
          long endOid = oids.length < maxCount ? unassigned.endOid() : oids[maxCount - 1] + 1;
          Ref<Range> range = transaction.create(new Range(unassigned.nextOid(), endOid, 0, 0));
          List<Ref<Range>> ranges = new ArrayList<>(job.ranges());
          ranges.add(range);
          transaction.set(reference, new Job(unassigned.advanceTo(endOid, 0, 0), ranges));
          return range;
        });
  }

  private void updateRange(Ref<Range> range, ProgressReporter progress) {
    record Step(MemberBatch batch, boolean isLast) {}
    for (boolean isFinished = false; !isFinished; ) {
      Step step =
          outcome.commitBatch(
              () ->
                  database.run(
                      transaction -> {
                        MemberBatch batch = updateBatch(transaction, range);
                        return new Step(
                            batch, transaction.find(range).map(Range::isFinished).orElse(true));
                      }),
              saved -> saved.batch().changedCount());
      progress.addBatch(step.batch().visitedCount(), step.batch().changedCount());
      isFinished = step.isLast();
    }
  }

  private MemberBatch updateBatch(ObjectTransaction transaction, Ref<Range> reference) {
    MemberBatch.prepareTransaction(transaction, label);
    Range range = transaction.find(reference).orElse(null);
    if (range == null || range.isFinished()) {
      return MemberBatch.EMPTY;
    }
    long[] oids = listOids(transaction, range, MemberBatch.MAX_MEMBER_COUNT + 1);
    Updater updater = new Updater(transaction);
    MemberBatch batch =
        MemberBatch.writePrefix(
            transaction,
            Arrays.copyOf(oids, Math.min(oids.length, MemberBatch.MAX_MEMBER_COUNT)),
            updater::updateMember);
    updater.writePendingResults();
    long nextOid = batch.visitedCount() < oids.length ? oids[batch.visitedCount()] : range.endOid();
    transaction.set(
        reference, range.advanceTo(nextOid, batch.visitedCount(), batch.changedCount()));
    return batch;
  }

  /** Applies the function within one transaction. */
  private final class Updater {
    private record Result(long oid, Object value, Encoded encoded, ObjectWriter writer) {}

    private final ObjectTransaction transaction;
    private final UniqueKeyPrefetch prefetch;
    private final List<Result> pendingResults = new ArrayList<>();
    private long pendingBytes;

    Updater(ObjectTransaction transaction) {
      this.transaction = transaction;
      prefetch = new UniqueKeyPrefetch(collection.readCollection(transaction));
    }

    /** Returns whether the function has changed {@code member}. */
    boolean updateMember(ObjectVersion member) {
      Result result;
      try {
        result = computeResult(member);
      } catch (Exception failure) { // Kotlin and Lombok throw undeclared checked exceptions.
        throw describeFailure(member.oid(), failure);
      }
      if (result == null) {
        return false;
      }
      pendingResults.add(result);
      pendingBytes += result.encoded.data().length;
      if (!defersWrites || pendingBytes >= MAX_PENDING_BYTES) {
        writePendingResults();
      }
      return true;
    }

    void writePendingResults() {
      try {
        prefetch.loadKeys(transaction);
      } catch (RefusedException _) {
        // The lookup of the affected key repeats the refusal, and so names its member.
      }
      for (Result result : pendingResults) {
        try {
          transaction.storeEncoded(result.oid, result.value, result.encoded, result.writer);
        } catch (RuntimeException failure) {
          throw describeFailure(result.oid, failure);
        }
      }
      pendingResults.clear();
      pendingBytes = 0;
    }

    private @Nullable Result computeResult(ObjectVersion member) {
      byte[] data = Objects.requireNonNull(member.data());
      Decoded previous = transaction.recordRead(database.codec.decodeObject(member.oid(), data));
      T value = collection.castMember(previous.value());
      T result = Objects.requireNonNull(function.apply(transaction, value), "function's result");
      // The function may have changed a mutable value in place.
      Decoded stored =
          previous.immutable() ? previous : database.codec.decodeObject(member.oid(), data);
      if (result.equals(stored.value())) {
        return null;
      }
      ObjectWriter writer = MemberWriter.createForObject(transaction, member);
      Encoded encoded = transaction.encodeValue(result, previous, writer);
      if (defersWrites) {
        var _ = prefetch.addMember(member.oid(), data, encoded.data());
      }
      return new Result(member.oid(), result, encoded, writer);
    }
  }

  /** An outage, an expired snapshot or an interrupt is no failure of the member. */
  private RuntimeException describeFailure(long oid, Exception failure) {
    return failure instanceof TidemarkException cause
            && (cause instanceof UnavailableException
                || cause instanceof SnapshotTooOldException
                || cause.getCause() instanceof InterruptedException)
        ? cause
        : new MemberUpdateException(jobName, oid, failure);
  }

  private long[] listOids(ObjectSnapshot snapshot, Range range, int maxCount) {
    return Arrays.stream(getMembers(snapshot).listOids(snapshot, range.nextOid(), maxCount))
        .filter(oid -> oid < range.endOid())
        .toArray();
  }

  private MemberMap getMembers(ObjectSnapshot snapshot) {
    return CollectionVersion.getVersion(snapshot, collection.definitions.oid())
        .getCompleteMembers();
  }

  private Job getJob(ObjectSnapshot snapshot, Ref<Job> reference) {
    return snapshot
        .find(reference)
        .orElseThrow(
            () -> new CancellationException("The job %s was deleted as it ran".formatted(jobName)));
  }

  /** Every commit of a job's progress has this label, so that the job's undo includes it. */
  private static String createLabel(String jobName) {
    return "job " + jobName;
  }

  private static String createKey(long collectionOid, String jobName) {
    return collectionOid + "/" + jobName;
  }
}
