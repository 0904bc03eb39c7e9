package dev.tidemark.benchmark.load;

import dev.tidemark.benchmark.driver.DriverClient;
import dev.tidemark.benchmark.driver.Snapshot;
import dev.tidemark.benchmark.workload.Dataset;
import dev.tidemark.benchmark.workload.TransactionPlan;
import dev.tidemark.benchmark.workload.Workload;
import dev.tidemark.testkit.checker.HistoryEvent;
import dev.tidemark.testkit.checker.HistoryEvent.Freshness;
import dev.tidemark.testkit.checker.Violation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One client instance whose every read, write and outcome goes to its history. Thread-safe. */
public final class RecordingClient implements AutoCloseable {
  /** How a transaction ended; {@code tid} is 0 if it wrote nothing. */
  public record Completion(long tid, int attemptCount) {}

  private record UnknownOutcome(
      long writeId,
      DriverClient.OutcomeUnknownException exception,
      Consumer<HistoryEvent> history) {}

  private static final Duration RESOLUTION_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration RESOLUTION_RETRY_DELAY = Duration.ofMillis(100);

  private final String name;
  private final DriverClient client;
  private final Consumer<HistoryEvent> history;
  private final Dataset dataset;
  private final Queue<UnknownOutcome> unknownOutcomes;

  /** Takes over the unknown outcomes of {@code predecessor}, so that a restart drops none. */
  RecordingClient(
      String name,
      DriverClient client,
      Consumer<HistoryEvent> history,
      Dataset dataset,
      @Nullable RecordingClient predecessor) {
    unknownOutcomes =
        predecessor == null ? new ConcurrentLinkedQueue<>() : predecessor.unknownOutcomes;
    this.name = name;
    this.client = client;
    this.history = history;
    this.dataset = dataset;
  }

  /** Runs {@code plan}, retries included, and throws if it fails. */
  public Completion execute(TransactionPlan plan, Workload workload) {
    if (plan.isReadOnly()) {
      return read(plan, plan.latest() ? Freshness.LATEST : Freshness.DEFAULT);
    }
    return write(
        (attempt, transaction) -> {
          attempt.readAll(transaction, plan.readOids(), plan.batchSize(), Duration.ZERO);
          attempt.updateAll(transaction, plan.updatedOids(), plan.batchSize());
          attempt.deleteAll(transaction, plan.deletedOids(), plan.batchSize());
          int createdCount = plan.createdSizes().length;
          if (createdCount > 0) {
            long firstOid = client.allocateOids(createdCount);
            workload.noteCreation(firstOid, createdCount);
            attempt.createAll(transaction, firstOid, plan.createdSizes());
          }
        });
  }

  void readBatch(long[] oids, Freshness freshness) {
    read(TransactionPlan.createRead(oids, oids.length, false, Duration.ZERO), freshness);
  }

  private Completion read(TransactionPlan plan, Freshness freshness) {
    Execution execution = new Execution(freshness);
    Consumer<Snapshot> body =
        snapshot ->
            execution.runAttempt(
                snapshot,
                attempt ->
                    attempt.readAll(snapshot, plan.readOids(), plan.batchSize(), plan.pause()));
    try {
      if (freshness == Freshness.DEFAULT) {
        client.read(body);
      } else {
        client.readLatest(body);
      }
    } catch (DriverClient.DivergedException e) {
      throw noteDivergence(e);
    }
    return new Completion(0, execution.attemptCount);
  }

  Completion write(BiConsumer<RecordedAttempt, Snapshot.Writable> body) {
    Execution execution = new Execution(Freshness.DEFAULT);
    long tid;
    try {
      tid =
          client.write(
              transaction ->
                  execution.runAttempt(transaction, attempt -> body.accept(attempt, transaction)));
    } catch (DriverClient.NotSavedException | IllegalStateException e) {
      // A closed client throws the latter, and promises as much as with the former.
      execution.recordNotSaved();
      throw e;
    } catch (DriverClient.OutcomeUnknownException e) {
      unknownOutcomes.add(new UnknownOutcome(execution.pendingWriteId, e, history));
      throw e;
    } catch (DriverClient.DivergedException e) {
      throw noteDivergence(e);
    }
    if (execution.pendingWriteId == 0) {
      return new Completion(0, execution.attemptCount);
    }
    history.accept(new HistoryEvent.Saved(execution.pendingWriteId, tid, System.nanoTime()));
    return new Completion(tid, execution.attemptCount);
  }

  /**
   * Asks once for each outcome that is unknown now, and stops at the first that gets no answer.
   * Faults and load may continue meanwhile.
   *
   * @return the failure that stopped it, if any
   */
  Optional<RuntimeException> tryResolveOutcomes() {
    for (UnknownOutcome unknown : List.copyOf(unknownOutcomes)) {
      try {
        OptionalLong tid = client.resolveOutcome(unknown.exception);
        unknown.history.accept(
            tid.isPresent()
                ? new HistoryEvent.Saved(unknown.writeId, tid.getAsLong(), System.nanoTime())
                : new HistoryEvent.NotSaved(unknown.writeId));
        unknownOutcomes.remove(unknown);
      } catch (RuntimeException e) {
        return Optional.of(e);
      }
    }
    return Optional.empty();
  }

  /** Asks for every unknown outcome after the faults. One still unknown a minute on violates P7. */
  void resolveOutcomes() {
    long deadlineNanos = System.nanoTime() + RESOLUTION_TIMEOUT.toNanos();
    for (var failure = tryResolveOutcomes(); failure.isPresent(); failure = tryResolveOutcomes()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        recordAnomaly(Violation.Kind.UNRESOLVED_OUTCOME, failure.get().toString());
        return;
      }
      LockSupport.parkNanos(RESOLUTION_RETRY_DELAY.toNanos());
    }
  }

  public void recordDisconnection(long startNanos, long endNanos) {
    history.accept(new HistoryEvent.Disconnection(startNanos, endNanos));
  }

  /** Returns the client itself; what is done through it is not recorded. */
  public DriverClient getDriverClient() {
    return client;
  }

  @Override
  public void close() {
    long faultCount = client.getCacheCounts().faultCount();
    if (faultCount > 0) {
      recordAnomaly(
          Violation.Kind.STALE_READ, "a server disproved " + faultCount + " cached versions");
    }
    client.close();
  }

  private RuntimeException noteDivergence(DriverClient.DivergedException exception) {
    recordAnomaly(Violation.Kind.LOST_COMMIT, exception.toString());
    return exception;
  }

  private void recordAnomaly(Violation.Kind kind, String description) {
    history.accept(new HistoryEvent.Anomaly(new Violation(kind, name + ": " + description)));
  }

  /** The attempts of one transaction, confined to the thread that runs it. */
  private final class Execution {
    private final Freshness freshness;
    private RecordedAttempt next;
    private int attemptCount;

    /** The last attempt if it has writes and no outcome yet, or else 0. */
    private long pendingWriteId;

    Execution(Freshness freshness) {
      this.freshness = freshness;
      next = prepareAttempt();
    }

    void runAttempt(Snapshot snapshot, Consumer<RecordedAttempt> body) {
      recordNotSaved();
      attemptCount++;
      RecordedAttempt attempt = next;
      try {
        body.accept(attempt);
      } finally {
        pendingWriteId = attempt.record(snapshot.getTid()) ? attempt.writeId : 0;
        next = prepareAttempt();
      }
    }

    void recordNotSaved() {
      if (pendingWriteId != 0) {
        history.accept(new HistoryEvent.NotSaved(pendingWriteId));
        pendingWriteId = 0;
      }
    }

    private RecordedAttempt prepareAttempt() {
      return new RecordedAttempt(history, dataset, freshness, client.getVisibleTid());
    }
  }
}
