package dev.tidemark.benchmark.promises;

import dev.tidemark.client.Change;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.Limits;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Completes a record after all writers have stopped. */
final class FinalReads {
  private static final int LISTED_BATCH_SIZE = 1000;

  private static final int REPEATED_OUTCOME_COUNT = 200;

  private FinalReads() {}

  /**
   * Resolves each attempt without an outcome, and asks again for each one that was refused with
   * {@code DISK_FULL} and for a sample of the others.
   */
  static void resolveOutcomes(TidemarkClient client, Path directory, RecordFile record)
      throws InterruptedException, ExecutionException {
    Map<Long, List<CommitId>> commitIds = new ConcurrentHashMap<>();
    Set<Long> answeredIds = ConcurrentHashMap.newKeySet();
    Set<Long> refusedIds = ConcurrentHashMap.newKeySet();
    RecordFile.readEvents(
        directory,
        event -> {
          switch (event) {
            case Event.Attempt attempt -> commitIds.put(attempt.attemptId(), new ArrayList<>(1));
            case Event.Sent sent ->
                Objects.requireNonNull(commitIds.get(sent.attemptId())).add(sent.commitId());
            case Event.Outcome outcome -> answeredIds.add(outcome.attemptId());
            case Event.DiskFull refusal -> refusedIds.add(refusal.attemptId());
            default -> {}
          }
        });
    // Attempt IDs are random, so a residue class is a uniform sample.
    long sampleModulus = 1L + commitIds.size() / REPEATED_OUTCOME_COUNT;
    try (ExecutorService executor = Executors.newFixedThreadPool(4)) {
      List<Future<?>> queries = new ArrayList<>();
      commitIds.forEach(
          (attemptId, ids) -> {
            if (!answeredIds.contains(attemptId)
                || refusedIds.contains(attemptId)
                || attemptId % sampleModulus == 0) {
              queries.add(executor.submit(() -> resolveAttempt(client, attemptId, ids, record)));
            }
          });
      for (Future<?> query : queries) {
        query.get();
      }
    }
  }

  private static void resolveAttempt(
      TidemarkClient client, long attemptId, List<CommitId> commitIds, RecordFile record) {
    long[] tids =
        commitIds.stream().flatMapToLong(id -> client.resolveCommit(id).stream()).toArray();
    for (long tid : tids.length == 0 ? new long[] {Event.NONE} : tids) {
      record.append(
          new Event.Outcome(attemptId, tid, RecordFile.getTimeMicros(), "later resolveCommit"));
    }
  }

  /** Records the servers' whole change log, and that nothing follows it. */
  static void recordChangeLog(TidemarkClient client, RecordFile record) {
    client.beginLatest().close();
    long previousTid = 0;
    try (Stream<Change> changes = client.changesSince(0)) {
      for (Iterator<Change> iterator = changes.iterator(); iterator.hasNext(); ) {
        Change change = iterator.next();
        List<Long> oids = Arrays.stream(change.oids()).boxed().toList();
        record.append(new Event.Invalidation(previousTid, change.tid(), oids));
        previousTid = change.tid();
      }
    }
    record.append(new Event.Invalidation(previousTid, Long.MAX_VALUE, List.of()));
  }

  /** Records every object that any attempt in {@code directory} has created. */
  static void recordObjects(
      TidemarkClient client, Path directory, @Nullable Long restoredTid, RecordFile record) {
    Set<Long> oids = ConcurrentHashMap.newKeySet();
    RecordFile.readAttempts(directory, attempt -> oids.addAll(attempt.createdOids()));
    long beginMicros = RecordFile.getTimeMicros();
    try (Transaction transaction = client.beginLatest()) {
      Event.Begin begin =
          restoredTid == null
              ? new Event.Begin(Event.Source.FINAL, beginMicros, 0, transaction.getSnapshotTid())
              : new Event.Begin(Event.Source.RESTORED, beginMicros, 0, restoredTid);
      List<Event.Version> versions =
          transaction.loadVersions(oids.stream().mapToLong(Long::longValue).toArray()).stream()
              .map(Accounts::decodeVersion)
              .toList();
      record.append(
          new Event.Reads(
              begin, beginMicros, RecordFile.getTimeMicros(), client.getLastTid(), versions));
    }
  }

  /** Passes one line for each object of the database to {@code output}, in OID order. */
  static void listObjects(TidemarkClient client, Consumer<String> output) {
    try (Transaction transaction = client.beginLatest()) {
      client
          .listOids(transaction.getSnapshotTid(), 0, Limits.MAX_OID)
          .boxed()
          .gather(Gatherers.windowFixed(LISTED_BATCH_SIZE))
          .map(oids -> oids.stream().mapToLong(Long::longValue).toArray())
          .flatMap(oids -> transaction.loadVersions(oids).stream())
          .filter(ObjectVersion::exists)
          .map(
              version ->
                  "%s %s %s %s %s %s"
                      .formatted(
                          version.oid(),
                          version.startTid(),
                          version.kind(),
                          Arrays.hashCode(version.data()),
                          Arrays.hashCode(version.referencedOids()),
                          version.referencesComplete()))
          .forEach(output);
    }
  }
}
