package dev.tidemark.testkit.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.ConflictException;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.client.core.Snapshot;
import dev.tidemark.client.core.WritableSnapshot;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.GarbageReport;
import dev.tidemark.protocol.Write;
import dev.tidemark.testkit.simulation.CheckedClient.CheckedPoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Edits a graph of objects, undoes edits and collects garbage. It knows every OID, so it also links
 * and writes objects that no root reaches. {@link GarbageOracle} judges the collector's commits.
 * After healing it must save a commit, complete a collection and read the graph.
 */
final class GraphWorkload extends Workload {
  private static final int MAX_CREATED_OIDS = 3;

  /** A larger load exceeds the memory of the smallest simulated servers. */
  private static final Pattern HISTORY_START =
      Pattern.compile("The retained history starts at TID (\\d+)");

  private static final int MAX_READ_OIDS = 40;

  private final TrueHistory history;

  /** The {@link GarbageOptions#snapshotTid} of the last collection. */
  private long collectedSnapshotTid;

  GraphWorkload(
      Simulator simulator, SimulatedCluster cluster, SimulatedClient.Incarnation incarnation) {
    super(simulator, incarnation);
    history = cluster.getHistory();
  }

  @Override
  CompletableFuture<?> runNextAction() {
    if (simulator.isHealed()) {
      return runTransaction(this::editGraph)
          .thenComposeAsync(
              _ -> collectGarbage(new GarbageOptions(Long.MAX_VALUE, false, false)), thread)
          .thenComposeAsync(_ -> client.chooseSnapshot(true), thread)
          .thenComposeAsync(this::readGraph, thread);
    }
    if (history.isPresent(0, core.getWatermark()) && random.isHit(0.08)) {
      long pastTid =
          history.findLastTidBefore(simulator.getNanos() - random.nextDurationNanos(1, 3000));
      return collectGarbage(
          new GarbageOptions(
              random.choose(List.of(0L, pastTid, Long.MAX_VALUE, Long.MAX_VALUE)),
              random.isHit(0.1),
              false));
    }
    return runTransaction(random.isHit(0.2) ? this::undoCommit : this::editGraph);
  }

  /** {@code edit} fills the attempt, which has created one object so that the oracle knows it. */
  private CompletableFuture<?> runTransaction(BiConsumer<WritableSnapshot, Attempt> edit) {
    return core.allocateOids(MAX_CREATED_OIDS)
        .thenComposeAsync(
            firstOid ->
                client
                    .chooseSnapshot(false)
                    .thenComposeAsync(begun -> runAttempt(begun, firstOid, edit), thread),
            thread);
  }

  private CompletableFuture<?> runAttempt(
      CheckedPoint begun, long firstOid, BiConsumer<WritableSnapshot, Attempt> edit) {
    WritableSnapshot transaction = core.openTransaction(begun.point());
    Attempt attempt = history.createAttempt(begun.point().tid());
    attempt.statesReferences = true;
    attempt.createdOid = firstOid;
    attempt.references.put(firstOid, List.of());
    edit.accept(transaction, attempt);
    attempt
        .references
        .keySet()
        .forEach(
            oid ->
                attempt.writes.put(
                    oid, attempt.createEnvelope(oid, simulator.scenario.writesBodies(), 0)));
    // With the previous version in its cache, a client declares only the references that are new.
    long[] readOids =
        attempt.writes.keySet().stream()
            .mapToLong(Long::longValue)
            .filter(oid -> oid < firstOid && random.isHit(0.8))
            .toArray();
    return client
        .load(transaction, history, readOids)
        .thenCompose(_ -> sleepRandomly())
        .thenCompose(
            _ -> {
              attempt.writes.forEach(
                  (oid, envelope) ->
                      transaction.write(
                          oid,
                          oid == firstOid ? Write.CREATE : WritableSnapshot.AS_READ,
                          envelope));
              attempt.finishRequested = true;
              return random.isHit(0.6)
                  ? transaction.commit()
                  : transaction
                      .vote()
                      .thenCompose(_ -> sleepRandomly())
                      .thenCompose(_ -> transaction.finish());
            })
        .whenCompleteAsync(
            (tid, failure) -> {
              transaction.close();
              checkOutcome(attempt, tid, failure);
            },
            thread);
  }

  private void editGraph(WritableSnapshot transaction, Attempt attempt) {
    long tid = attempt.snapshotTid;
    // A chain of new objects, so that an object which is linked late has a child.
    for (long oid = attempt.createdOid + 1;
        oid < attempt.createdOid + MAX_CREATED_OIDS && random.isHit(0.5);
        oid++) {
      attempt.references.put(oid - 1, List.of(oid));
      attempt.references.put(oid, List.of());
    }
    List<Long> presentOids =
        history.getOids().stream()
            .filter(oid -> !GarbageOracle.isRetiredSet(oid) && history.isPresent(oid, tid))
            .toList();
    if (!presentOids.contains(0L)) {
      attempt.references.put(0L, List.of(attempt.createdOid));
      return;
    }
    List<Long> reachedOids = List.copyOf(history.garbage.findReachedOids(tid));
    List<Long> movedOids = new ArrayList<>();
    for (int count = random.nextInt(1, 3); count > 0; count--) {
      long oid = random.choose(random.isHit(0.9) ? reachedOids : presentOids);
      List<Long> targets = new ArrayList<>(movedOids);
      for (long target : history.findReferences(oid, tid)) {
        (random.isHit(0.25) ? movedOids : targets).add(target);
      }
      if (random.isHit(0.6)) {
        targets.add(attempt.createdOid);
      }
      if (random.isHit(0.3)) {
        targets.add(random.choose(presentOids));
      }
      attempt.references.put(oid, targets);
    }
    long deletedOid = random.choose(presentOids);
    if (random.isHit(0.2)
        && deletedOid != 0
        && !attempt.references.containsKey(deletedOid)
        && attempt.streamTargets().noneMatch(oid -> oid == deletedOid)
        && presentOids.stream()
            .noneMatch(oid -> history.findReferences(oid, tid).contains(deletedOid))) {
      attempt.writes.put(deletedOid, null);
    }
  }

  /** Restores the objects of a recent commit, deleted ones too, if they have not changed since. */
  private void undoCommit(WritableSnapshot transaction, Attempt attempt) {
    long tid =
        Math.min(
            attempt.snapshotTid,
            history.findLastTidBefore(simulator.getNanos() - random.nextDurationNanos(1, 2000)));
    Attempt undone = history.findAttempt(tid);
    if (undone == null
        || undone.createdOid < 0
        || undone.writes.keySet().stream()
            .anyMatch(oid -> history.findStartTid(oid, attempt.snapshotTid) != tid)) {
      return;
    }
    simulator.count(Coverage.UNDO_BESIDE_COLLECTION);
    transaction.addUndoneTids(new long[] {tid});
    for (long oid : undone.writes.keySet()) {
      if (history.isPresent(oid, tid - 1)) {
        attempt.references.put(oid, history.findReferences(oid, tid - 1));
      }
    }
  }

  private void checkOutcome(Attempt attempt, @Nullable Long tid, @Nullable Throwable failure) {
    long savedTid = history.findSavedTid(attempt);
    Throwable cause = failure == null ? null : CheckedClient.unwrapFailure(failure);
    if (!stopped && !(cause instanceof CommitOutcomeUnknownException)) {
      attempt.reportedNotSaved = tid == null;
      simulator.check(
          savedTid == Objects.requireNonNullElse(tid, 0L),
          () ->
              "P7: %s ended with %s and %s, but is at TID %s"
                  .formatted(attempt, tid, cause, savedTid));
    }
    if (cause instanceof RefusedException
        && String.valueOf(cause.getMessage()).contains("retired")) {
      simulator.count(Coverage.REFUSED_USE_OF_GARBAGE);
    }
  }

  private CompletableFuture<?> collectGarbage(GarbageOptions options) {
    collectedSnapshotTid = options.snapshotTid();
    long runId = random.nextLong(1, Long.MAX_VALUE);
    return client
        .chooseSnapshot(false)
        .thenComposeAsync(begun -> pollCollection(begun, runId, options), thread);
  }

  /** Before healing, it sometimes leaves the run to the primary. */
  private CompletableFuture<?> pollCollection(
      CheckedPoint begun, long runId, GarbageOptions options) {
    return core.collectGarbage(begun.point().generation(), runId, options)
        .thenComposeAsync(
            report ->
                report.phase() == GarbageReport.Phase.DONE
                        || (!simulator.isHealed() && random.isHit(0.3))
                    ? completedFuture(null)
                    : sleep(random.nextDurationNanos(5, 200))
                        .thenCompose(_ -> pollCollection(begun, runId, options))
                        .thenApply(_ -> null),
            thread);
  }

  private CompletableFuture<?> readGraph(CheckedPoint begun) {
    Snapshot snapshot = core.openSnapshot(begun.point());
    long[] oids =
        history.garbage.findReachedOids(snapshot.getTid()).stream()
            .limit(MAX_READ_OIDS)
            .mapToLong(Long::longValue)
            .toArray();
    return client
        .load(snapshot, history, oids)
        .thenRun(() -> finished = !stopped)
        .whenCompleteAsync((_, _) -> snapshot.close(), thread);
  }

  @Override
  void checkFailure(Throwable failure) {
    boolean explained =
        switch (failure) {
          case ConflictException _, UnavailableException _, CommitOutcomeUnknownException _ -> true;
          case SnapshotTooOldException _ -> simulator.scenario.retentionShort();
          case RefusedException refused ->
              refused.getCode() == ErrorCode.DANGLING_REFERENCE
                  || refused.getCode() == ErrorCode.OBJECT_DELETED
                  // A copy omits the history, so its server cannot collect at an earlier snapshot.
                  || String.valueOf(refused.getMessage())
                      .contains("A store copy has left the primary")
                  || (simulator.scenario.retentionShort() && namesExpiredSnapshot(refused))
                  || (refused.getCode() == ErrorCode.DISK_FULL
                      && simulator.scenario.mayFillMajority());
          default -> false;
        };
    if (!explained) {
      simulator.reportViolation("A graph workload failed with " + failure, failure);
    }
  }

  /** Returns whether the last collection asked for a snapshot before the reported history. */
  private boolean namesExpiredSnapshot(RefusedException refused) {
    Matcher historyStart = HISTORY_START.matcher(String.valueOf(refused.getMessage()));
    return historyStart.find()
        && collectedSnapshotTid != 0
        && collectedSnapshotTid < Long.parseLong(historyStart.group(1));
  }

  private CompletableFuture<?> sleepRandomly() {
    return sleep(!simulator.isHealed() && random.isHit(0.3) ? random.nextDurationNanos(1, 500) : 0);
  }
}
