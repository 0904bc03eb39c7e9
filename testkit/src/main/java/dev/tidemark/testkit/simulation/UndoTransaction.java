package dev.tidemark.testkit.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tidemark.client.MapHandle;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.UndoRefusedException;
import dev.tidemark.client.core.ClientCore;
import dev.tidemark.client.core.Snapshot;
import dev.tidemark.client.core.WritableSnapshot;
import dev.tidemark.client.session.SnapshotPoint;
import dev.tidemark.client.undo.MapUndo;
import dev.tidemark.client.undo.MapUndo.KeyUndo;
import dev.tidemark.client.undo.UndoPlan;
import dev.tidemark.protocol.CommitFilter;
import dev.tidemark.protocol.LoggedCommit;
import dev.tidemark.protocol.Message.ListCommits;
import dev.tidemark.protocol.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * Undoes a few recent commits with an {@link UndoPlan}, as the blocking client does. It never
 * chooses one that writes every key of a map.
 */
final class UndoTransaction {
  private static final int CANDIDATE_COUNT = 12;

  /** The documented history that a primary keeps while its disk is nearly full. */
  private static final Duration MIN_RETENTION = Duration.ofSeconds(10);

  private final Simulator simulator;
  private final ClientCore core;
  private final CheckedClient client;
  private final Executor thread;
  private final WritableSnapshot transaction;
  private final Attempt attempt;

  UndoTransaction(
      Simulator simulator,
      ClientCore core,
      CheckedClient client,
      Executor thread,
      WritableSnapshot transaction,
      Attempt attempt) {
    this.simulator = simulator;
    this.core = core;
    this.client = client;
    this.thread = thread;
    this.transaction = transaction;
    this.attempt = attempt;
  }

  /** Buffers the writes, or fails with a {@link CancellationException} if there is no undo. */
  CompletableFuture<?> writeUndo() {
    chooseCommits();
    if (attempt.undoneTids.isEmpty()) {
      throw new CancellationException("no commit to undo");
    }
    transaction.addUndoneTids(attempt.undoneTids.stream().mapToLong(Long::longValue).toArray());
    List<LoggedCommit> undoneCommits = new ArrayList<>();
    return runInOrder(
            attempt.undoneTids,
            tid -> runScan(new UndoPlan.Scan(tid - 1, tid, CommitFilter.ALL), undoneCommits::add))
        .thenCompose(_ -> runPlan(new UndoPlan(undoneCommits.iterator())));
  }

  private void chooseCommits() {
    List<Long> candidateTids =
        attempt.history.listCommits(attempt.snapshotTid).reversed().entrySet().stream()
            .limit(CANDIDATE_COUNT)
            .filter(commit -> commit.getValue().maps.stream().noneMatch(map -> map.writesEveryKey))
            .map(Map.Entry::getKey)
            .toList();
    for (int count = simulator.random.choose(1, 1, 2, 5);
        count > 0 && !candidateTids.isEmpty();
        count--) {
      attempt.undoneTids.add(candidateTids.get(simulator.random.nextInt(candidateTids.size())));
    }
  }

  private CompletableFuture<?> runPlan(UndoPlan plan) {
    return runScan(plan.createInterleavedScan(), plan::addOtherCommit)
        .thenCompose(
            _ ->
                runInOrder(
                    plan.groupObjectsByRestoreTid().entrySet(),
                    group -> restoreObjects(plan, group.getKey(), group.getValue().toLongArray())))
        .thenCompose(
            _ ->
                simulator.undoDefectPlanted
                    ? completedFuture(null)
                    : runScan(plan.createLaterScan(attempt.snapshotTid), plan::addOtherCommit))
        .thenRun(() -> checkNoConflict(plan))
        .thenCompose(_ -> runInOrder(plan.getMaps(), this::restoreMap));
  }

  private void checkNoConflict(UndoPlan plan) {
    try {
      plan.checkNoConflict();
    } catch (UndoRefusedException refusal) {
      simulator.count(Coverage.REFUSED_UNDO);
      simulator.check(
          new UndoOracle(attempt.history, attempt.undoneTids).mayBeRefused(attempt.snapshotTid),
          () ->
              "U1: no commit depends on %s, but their undo got %s"
                  .formatted(attempt.undoneTids, refusal));
      throw new CancellationException(refusal.getMessage());
    }
  }

  private CompletableFuture<?> runScan(UndoPlan.Scan scan, Consumer<LoggedCommit> visitor) {
    if (scan.afterTid() >= scan.maxTid()) {
      return completedFuture(null);
    }
    ListCommits request =
        new ListCommits(
            scan.afterTid(), scan.maxTid(), simulator.random.choose(1, 3, 1000), scan.filter());
    return core.listCommits(transaction.getPoint().generation(), request)
        .thenComposeAsync(
            page -> {
              if (page.floorTid() > scan.afterTid()) {
                throw new CancellationException(
                    "the server's change log starts after " + page.floorTid());
              }
              page.commits().forEach(visitor);
              return runScan(
                  new UndoPlan.Scan(page.lastTid(), scan.maxTid(), scan.filter()), visitor);
            },
            thread);
  }

  private CompletableFuture<?> restoreObjects(UndoPlan plan, long restoreTid, long[] oids) {
    return readPast(restoreTid, past -> client.load(past, attempt.history, oids))
        .thenCompose(
            targets ->
                client
                    .load(transaction, attempt.history, oids)
                    .thenAcceptAsync(
                        currents -> {
                          for (int index = 0; index < oids.length; index++) {
                            restoreObject(plan, currents[index], targets[index]);
                          }
                        },
                        thread));
  }

  private void restoreObject(UndoPlan plan, Version current, Version target) {
    long oid = current.oid();
    byte[] envelope = TrueHistory.expandEnvelope(target.envelope());
    if (!plan.addObject(oid, current.startTid(), current.envelope() != null && envelope == null)) {
      return;
    }
    if (current.envelope() == null && envelope == null) {
      attempt.checkedOids.add(oid);
      transaction.checkCurrent(oid, WritableSnapshot.AS_READ);
      return;
    }
    attempt.writes.put(oid, envelope);
    attempt.references.put(oid, attempt.history.findReferences(oid, target.startTid()));
    transaction.write(oid, WritableSnapshot.AS_READ, envelope);
  }

  private CompletableFuture<?> restoreMap(MapUndo undo) {
    MapTransaction map =
        new MapTransaction(
            simulator, thread, transaction, attempt, undo.getHandle().rootOid(), false);
    return runInOrder(
        undo.listKeys(),
        key ->
            restoreEntry(map, undo.getHandle(), key)
                .thenRun(
                    () ->
                        LongStream.of(key.splitAmount())
                            .forEach(amount -> map.addAmount(key.key(), amount))));
  }

  private CompletableFuture<?> restoreEntry(MapTransaction map, MapHandle handle, KeyUndo key) {
    return key.restoreTid() == 0
        ? completedFuture(null)
        : readPast(
            key.restoreTid(),
            past -> {
              LoadedNodes nodes = new LoadedNodes(simulator, past, handle, map.isRunMap, thread);
              return nodes.runRead(() -> map.restoreEntry(key.key(), nodes.findEntry(key.key())));
            });
  }

  private <T> CompletableFuture<T> readPast(
      long tid, Function<Snapshot, CompletableFuture<T>> read) {
    Snapshot past = core.openSnapshot(new SnapshotPoint(transaction.getPoint().generation(), tid));
    return completedFuture(past)
        .thenCompose(read)
        .whenCompleteAsync((_, _) -> past.close(), thread)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    CheckedClient.unwrapFailure(failure) instanceof SnapshotTooOldException
                            && mayDiskPressureExpire(tid)
                        ? new CancellationException("a full disk has shortened the history")
                        : failure));
  }

  private boolean mayDiskPressureExpire(long tid) {
    return simulator.scenario.mayFillMajority()
        && tid < attempt.history.findLastTidBefore(simulator.getNanos() - MIN_RETENTION.toNanos());
  }

  private static <T> CompletableFuture<?> runInOrder(
      Collection<T> items, Function<T, CompletableFuture<?>> step) {
    CompletableFuture<?> steps = completedFuture(null);
    for (T item : items) {
      steps = steps.thenCompose(_ -> step.apply(item));
    }
    return steps;
  }
}
