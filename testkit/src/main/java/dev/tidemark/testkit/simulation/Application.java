package dev.tidemark.testkit.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.ConflictException;
import dev.tidemark.client.HistoryDivergedException;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.client.commit.HeldReservation;
import dev.tidemark.client.core.ReservationPlan;
import dev.tidemark.client.core.Snapshot;
import dev.tidemark.client.core.WritableSnapshot;
import dev.tidemark.client.session.SnapshotPoint;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Write;
import dev.tidemark.testkit.simulation.CheckedClient.CheckedPoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * One application thread, which runs random transactions one after another. After healing it must
 * resolve its unknown outcomes, save one more commit and read every object.
 */
final class Application extends Workload {
  /** The largest writes of three run maps exceed the limit of the smallest heap by a few KiB. */
  private static final Pattern HEAP_REFUSAL =
      Pattern.compile("needs 1(2[89]|[34][0-9])(\\.[0-9])?KiB of memory; the limit is 128KiB");

  private final SimulatedCluster cluster;
  private final SimulatedClient host;
  private final ClientMonitor monitor;
  private final boolean usesMaps;
  private ReservationPlan retryPlan = new ReservationPlan();
  private long reservationId;
  private boolean savedSinceHealing;

  Application(
      Simulator simulator,
      SimulatedCluster cluster,
      SimulatedClient host,
      SimulatedClient.Incarnation incarnation) {
    super(simulator, incarnation);
    this.cluster = cluster;
    this.host = host;
    monitor = incarnation.monitor();
    // A rolled-back server issues OIDs again, and the oracle would not know that one names a node.
    usesMaps =
        simulator.scenario.serverCount() > 1
            || !simulator.scenario.faults().contains(Fault.REPLACE_HISTORY);
  }

  @Override
  long chooseThinkNanos() {
    long thinkNanos = super.chooseThinkNanos();
    if (simulator.isHealed()) {
      return random.nextDurationNanos(10, 400);
    }
    return random.isHit(0.3) ? 0 : thinkNanos;
  }

  /** Reads the cache at the instant of an invalidation, as a listener or another thread could. */
  @Override
  void probeCache() {
    if (stopped || !monitor.mayServe() || !random.isHit(0.3)) {
      return;
    }
    CheckedPoint begun = client.chooseSnapshot(false).getNow(null);
    if (begun != null) {
      Snapshot snapshot = core.openSnapshot(begun.point());
      client.readCached(snapshot, begun.history(), chooseOid());
      snapshot.close();
    }
  }

  @Override
  CompletableFuture<?> runNextAction() {
    if (!host.unknownOutcomes.isEmpty() && (simulator.isHealed() || random.isHit(0.3))) {
      return resolveOutcome(host.unknownOutcomes.remove());
    }
    if (savedSinceHealing) {
      return client.chooseSnapshot(true).thenComposeAsync(this::readEverything, thread);
    }
    if (usesMaps && !simulator.isHealed() && random.isHit(0.1)) {
      return core.allocateOids(1).thenComposeAsync(this::runUndo, thread);
    }
    if (usesMaps && !simulator.isHealed() && random.isHit(0.4)) {
      return core.allocateOids(1 + MapTransaction.MAX_CREATED_OIDS)
          .thenComposeAsync(this::runMapTransaction, thread);
    }
    if (!simulator.isHealed() && retryPlan.getLockCount() > 0 && random.isHit(0.5)) {
      ReservationPlan plan = retryPlan;
      retryPlan = new ReservationPlan();
      return runReserved(plan, this::runNextAction);
    }
    if (!simulator.isHealed() && random.isHit(0.5)) {
      return client.chooseSnapshot(random.isHit(0.15)).thenComposeAsync(this::readObjects, thread);
    }
    if (!simulator.isHealed() && random.isHit(0.15)) {
      return core.allocateOids(2).thenComposeAsync(this::createAndDeleteObject, thread);
    }
    return runWriteTransaction(chooseOids());
  }

  private CompletableFuture<?> runReserved(
      ReservationPlan plan, Supplier<CompletableFuture<?>> action) {
    simulator.count(Coverage.RESERVATION);
    HeldReservation reservation = plan.startReservation();
    return reservation
        .getGrant()
        .thenComposeAsync(
            _ -> {
              reservationId = reservation.getId();
              return action.get();
            },
            thread)
        .whenCompleteAsync(
            (_, failure) -> {
              reservationId = 0;
              reservation.end(failure == null);
            },
            thread);
  }

  private CompletableFuture<?> readObjects(CheckedPoint begun) {
    long pastTid =
        random.isHit(0.1)
            ? begun
                .history()
                .findLastTidBefore(simulator.getNanos() - random.nextDurationNanos(1, 5000))
            : 0;
    Snapshot snapshot =
        core.openSnapshot(
            pastTid > 0 && pastTid < begun.point().tid()
                ? new SnapshotPoint(begun.point().generation(), pastTid)
                : begun.point());
    snapshot.setCacheAdmission(random.isHit(0.95));
    CompletableFuture<?> reads = completedFuture(null);
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      reads =
          reads
              .thenCompose(_ -> sleepRandomly())
              .thenCompose(
                  _ -> {
                    if (random.isHit(0.2)) {
                      snapshot.prefetch(chooseOids());
                    }
                    if (random.isHit(0.3)) {
                      client.readCached(snapshot, begun.history(), chooseOid());
                    }
                    return client.load(snapshot, begun.history(), chooseOids());
                  });
    }
    return reads.whenCompleteAsync((_, _) -> snapshot.close(), thread);
  }

  /** The object {@code oid} lets the oracle recognize the attempt. A new map gets the next OIDs. */
  private CompletableFuture<?> runMapTransaction(long oid) {
    return createObject(
        oid,
        (transaction, attempt) -> {
          boolean serializable = random.isHit(0.3);
          transaction.setSerializable(serializable);
          List<Long> rootOids = attempt.history.maps.listRoots(attempt.snapshotTid);
          if (rootOids.isEmpty() || (rootOids.size() < 3 && random.isHit(0.1))) {
            new MapTransaction(simulator, thread, transaction, attempt, oid + 1, false).createMap();
            return completedFuture(null);
          }
          CompletableFuture<?> steps = completedFuture(null);
          for (long rootOid : rootOids.subList(0, random.isHit(0.7) ? 1 : rootOids.size())) {
            MapTransaction map =
                new MapTransaction(simulator, thread, transaction, attempt, rootOid, serializable);
            steps = steps.thenCompose(_ -> sleepRandomly()).thenCompose(_ -> map.runRandomSteps());
          }
          return steps.thenCompose(_ -> sleepRandomly());
        });
  }

  /** The object {@code oid} lets the oracle recognize the attempt. */
  private CompletableFuture<?> runUndo(long oid) {
    return createObject(
        oid,
        (transaction, attempt) ->
            completedFuture(
                    new UndoTransaction(simulator, core, client, thread, transaction, attempt))
                .thenCompose(UndoTransaction::writeUndo)
                .thenCompose(_ -> sleepRandomly()));
  }

  private CompletableFuture<?> readEverything(CheckedPoint begun) {
    Snapshot snapshot = core.openSnapshot(begun.point());
    long[] oids = cluster.knownOids.stream().mapToLong(Long::longValue).toArray();
    return client
        .load(snapshot, begun.history(), oids)
        .thenRun(() -> finished = !stopped && host.unknownOutcomes.isEmpty())
        .whenCompleteAsync((_, _) -> snapshot.close(), thread);
  }

  private CompletableFuture<?> runWriteTransaction(long[] oids) {
    boolean healed = simulator.isHealed();
    return client
        .chooseSnapshot(random.isHit(0.1))
        .thenComposeAsync(
            begun -> {
              WritableSnapshot transaction = core.openTransaction(begun.point());
              Attempt attempt = begun.history().createAttempt(begun.point().tid());
              long[] readOids = Arrays.stream(oids).filter(_ -> random.isHit(0.9)).toArray();
              return client
                  .load(transaction, begun.history(), readOids)
                  .thenCompose(_ -> sleepRandomly())
                  .thenCompose(_ -> writeObjects(transaction, attempt, oids))
                  .thenCompose(_ -> sleepRandomly())
                  .thenCompose(_ -> commit(transaction, attempt))
                  .thenRun(() -> savedSinceHealing = healed)
                  .whenCompleteAsync((_, _) -> transaction.close(), thread);
            },
            thread);
  }

  /**
   * Deletes a new object from a snapshot that has aged for up to seconds, while one other
   * transaction may add a reference to it. Only that reference, or an undo, conflicts.
   */
  private CompletableFuture<?> createAndDeleteObject(long oid) {
    return createObject(oid, (_, _) -> completedFuture(null))
        .thenComposeAsync(
            _ ->
                createObject(
                    oid + 1,
                    (transaction, attempt) -> {
                      if (!attempt.history.isPresent(oid, attempt.snapshotTid)) {
                        return completedFuture(null); // An undo has deleted it.
                      }
                      cluster.deleteCandidateOid = oid;
                      attempt.writes.put(oid, null);
                      transaction.write(oid, WritableSnapshot.AS_READ, null);
                      return sleep(random.nextDurationNanos(5, 3000));
                    }),
            thread);
  }

  private CompletableFuture<?> createObject(
      long oid, BiFunction<WritableSnapshot, Attempt, CompletableFuture<?>> beforeCommit) {
    return client
        .chooseSnapshot(false)
        .thenComposeAsync(
            begun -> {
              if (cluster.hasHistoryChanged()) {
                throw new CancellationException("OID " + oid + " may belong to a lost history");
              }
              WritableSnapshot transaction = core.openTransaction(begun.point());
              Attempt attempt = begun.history().createAttempt(begun.point().tid());
              attempt.createdOid = oid;
              writeObject(transaction, attempt, oid, Write.CREATE);
              return beforeCommit
                  .apply(transaction, attempt)
                  .thenCompose(_ -> commit(transaction, attempt))
                  .whenCompleteAsync((_, _) -> transaction.close(), thread);
            },
            thread);
  }

  /** At least one write has an envelope, by which the oracle recognizes the attempt. */
  private CompletableFuture<?> writeObjects(
      WritableSnapshot transaction, Attempt attempt, long[] oids) {
    boolean hasEnvelope = false;
    for (long oid : oids) {
      if (attempt.history.isDeleted(oid, attempt.snapshotTid) || random.isHit(0.15)) {
        attempt.checkedOids.add(oid);
        transaction.checkCurrent(oid, WritableSnapshot.AS_READ);
      } else if (oid != 0
          && attempt.history.findStartTid(oid, attempt.snapshotTid) != 0
          && random.isHit(0.05)) {
        attempt.writes.put(oid, null);
        transaction.write(oid, WritableSnapshot.AS_READ, null);
      } else {
        writeObject(transaction, attempt, oid, WritableSnapshot.AS_READ);
        hasEnvelope = true;
      }
    }
    if (hasEnvelope
        && !random.isHit(
            cluster.knownOids.size() < simulator.scenario.objectCount() ? 0.7 : 0.05)) {
      return completedFuture(null);
    }
    return core.allocateOids(1)
        .thenAcceptAsync(
            oid -> {
              if (cluster.hasHistoryChanged()
                  && attempt.streamContendedOids().anyMatch(oid::equals)) {
                throw new CancellationException(
                    "the rolled-back server issued OID " + oid + " again");
              }
              if (attempt.history.equals(cluster.getHistory())) {
                addKnownOid(oid);
              }
              attempt.createdOid = oid;
              writeObject(transaction, attempt, oid, Write.CREATE);
            },
            thread);
  }

  private void writeObject(WritableSnapshot transaction, Attempt attempt, long oid, long readTid) {
    attempt.references.put(oid, chooseReferences(attempt, oid));
    byte[] envelope =
        attempt.createEnvelope(
            oid, simulator.scenario.writesBodies(), random.nextInt(choosePaddingLimit()));
    attempt.writes.put(oid, envelope);
    transaction.write(oid, readTid, envelope);
  }

  /** Keeps most references, and sometimes takes over a removed one or adds any. */
  private List<Long> chooseReferences(Attempt attempt, long oid) {
    List<Long> targets = new ArrayList<>(attempt.history.findReferences(oid, attempt.snapshotTid));
    targets.removeIf(_ -> random.isHit(0.3));
    for (long writtenOid : attempt.writes.keySet()) {
      attempt.history.findReferences(writtenOid, attempt.snapshotTid).stream()
          .filter(target -> !attempt.getReferences(writtenOid).contains(target))
          .filter(_ -> random.isHit(0.3))
          .forEach(targets::add);
    }
    long target = chooseOid();
    if (cluster.deleteCandidateOid != 0
        && !attempt.writes.containsKey(cluster.deleteCandidateOid)) {
      target = cluster.deleteCandidateOid;
      cluster.deleteCandidateOid = 0;
    }
    if (random.isHit(attempt.history.isPresent(target, attempt.snapshotTid) ? 0.5 : 0.03)) {
      targets.add(target);
    }
    return targets;
  }

  /** Large objects bypass the cache, split load replies and take the paths of large votes. */
  private int choosePaddingLimit() {
    return random.isHit(0.9) ? 40 : random.choose(600, 600, 600, 600, 20_000);
  }

  private CompletableFuture<?> commit(WritableSnapshot transaction, Attempt attempt) {
    transaction.setReservationId(reservationId);
    return voteAndFinish(transaction, attempt)
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure != null
                  && CheckedClient.unwrapFailure(failure) instanceof ConflictException conflict) {
                retryPlan.addAttempt(transaction, conflict.getOids());
              }
            },
            thread);
  }

  private CompletableFuture<?> voteAndFinish(WritableSnapshot transaction, Attempt attempt) {
    if (random.isHit(0.7)) {
      attempt.finishRequested = true;
      return checkOutcome(transaction.commit(), attempt);
    }
    simulator.count(Coverage.TWO_PHASE_COMMIT);
    return checkOutcome(
        transaction
            .vote()
            .thenCompose(_ -> sleepRandomly())
            .thenCompose(
                _ -> {
                  if (random.isHit(0.15)) {
                    return CompletableFuture.failedFuture(new CancellationException("aborted"));
                  }
                  attempt.finishRequested = true;
                  return transaction.finish();
                }),
        attempt);
  }

  private CompletableFuture<?> checkOutcome(CompletableFuture<Long> outcome, Attempt attempt) {
    return outcome.whenComplete(
        (tid, failure) -> {
          client.checkOutcome(attempt, tid, failure);
          if (failure != null
              && CheckedClient.unwrapFailure(failure)
                  instanceof CommitOutcomeUnknownException unknown) {
            host.unknownOutcomes.add(
                new SimulatedClient.UnknownOutcome(unknown.getCommitId(), attempt));
          }
        });
  }

  /** Asks again later unless the outcome may have expired, so an outcome that never comes hangs. */
  private CompletableFuture<?> resolveOutcome(SimulatedClient.UnknownOutcome unknown) {
    return client
        .resolveCommit(unknown)
        .whenComplete(
            (_, failure) -> {
              if (failure != null
                  && !simulator.scenario.retentionShort()
                  && !cluster.hasHistoryChanged()) {
                host.unknownOutcomes.add(unknown);
              }
            });
  }

  @Override
  void checkFailure(Throwable failure) {
    switch (failure) {
      case CancellationException _ -> {}
      case ConflictException _ -> simulator.count(Coverage.CONFLICT);
      case UnavailableException _, CommitOutcomeUnknownException _
          when cluster.hasHistoryChanged()
              && String.valueOf(failure.getMessage())
                  .matches(".*(but this client uses|belongs to database).*") ->
          // Another database has taken the only address, so an operator restarts the client.
          host.restartAfterRefusal(random.nextDurationNanos(1, 500));
      case RefusedException refused when refused.getCode() == ErrorCode.DANGLING_REFERENCE -> {}
      case UnavailableException _ -> simulator.count(Coverage.UNAVAILABLE);
      case CommitOutcomeUnknownException _ -> simulator.count(Coverage.OUTCOME_UNKNOWN);
      case SnapshotTooOldException _
          when simulator.scenario.retentionShort() || cluster.hasHistoryChanged() ->
          simulator.count(Coverage.SNAPSHOT_TOO_OLD);
      case HistoryDivergedException _ when cluster.hasHistoryChanged() -> {
        simulator.count(Coverage.HISTORY_DIVERGED);
        if (!String.valueOf(failure.getMessage()).contains("restored")) {
          host.restartAfterRefusal(random.nextDurationNanos(1, 500));
        }
      }
      case TidemarkException _ when isExplainedRefusal(String.valueOf(failure.getMessage())) -> {}
      default -> simulator.reportViolation(host.name + " failed with " + failure, failure);
    }
  }

  private boolean isExplainedRefusal(String message) {
    return (message.contains("DISK_FULL") && simulator.scenario.mayFillMajority())
        || ((message.contains("never allocated") || message.contains("OBJECT_DELETED"))
            && cluster.hasHistoryChanged())
        || HEAP_REFUSAL.matcher(message).find();
  }

  private void addKnownOid(long oid) {
    if (cluster.knownOids.size() < simulator.scenario.objectCount()) {
      cluster.knownOids.add(oid);
    } else {
      cluster.knownOids.set(random.nextInt(1, cluster.knownOids.size()), oid);
    }
  }

  /** Prefers the objects at the start of the list. */
  private long chooseOid() {
    return cluster.knownOids.get(random.nextInt(random.nextInt(cluster.knownOids.size()) + 1));
  }

  private long[] chooseOids() {
    long[] oids = new long[random.nextInt(1, 5)];
    Arrays.setAll(oids, _ -> chooseOid());
    return Arrays.stream(oids).distinct().sorted().toArray();
  }

  /** Continues on this application's thread, usually at once but sometimes after seconds. */
  private CompletableFuture<?> sleepRandomly() {
    return sleep(
        !simulator.isHealed() && random.isHit(0.05) ? random.nextDurationNanos(5, 4000) : 0);
  }
}
