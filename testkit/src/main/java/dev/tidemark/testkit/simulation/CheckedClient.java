package dev.tidemark.testkit.simulation;

import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.ConflictException;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.cache.PinnedVersion;
import dev.tidemark.client.core.ClientCore;
import dev.tidemark.client.core.Snapshot;
import dev.tidemark.client.session.SnapshotPoint;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Version;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Makes calls on a client, and checks each result against the promises the moment it exists. */
final class CheckedClient {
  /** A snapshot and the history that it belongs to. */
  record CheckedPoint(SnapshotPoint point, TrueHistory history) {}

  private final Simulator simulator;
  private final ClientCore core;
  private final ClientMonitor monitor;
  private final SimulatedProcess process;

  CheckedClient(Simulator simulator, SimulatedClient.Incarnation incarnation) {
    this.simulator = simulator;
    core = incarnation.core();
    monitor = incarnation.monitor();
    process = incarnation.process();
  }

  static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  CompletableFuture<CheckedPoint> chooseSnapshot(boolean latest) {
    TrueHistory earlierHistory = monitor.getHistory();
    long observedTid = monitor.getObservedTid();
    long savedBeforeNanos =
        simulator.getNanos() - (latest ? 0 : simulator.scenario.lease().toNanos());
    CompletableFuture<SnapshotPoint> chosen =
        latest ? core.chooseLatestSnapshot() : core.chooseSnapshot();
    return chosen.thenApply(
        point -> {
          TrueHistory history = monitor.getHistory();
          simulator.trace(() -> process.name + " begins at " + point.tid());
          checkServing(monitor.mayServe(), "began a transaction");
          history.recordSnapshot(point.tid());
          checkIncluded("P3", point, history.equals(earlierHistory) ? observedTid : 0);
          checkIncluded("P6", point, history.findLastTidBefore(savedBeforeNanos));
          return new CheckedPoint(point, history);
        });
  }

  /** Sometimes fetches the objects first, with the ones that they refer to (I7). */
  CompletableFuture<Version[]> load(Snapshot snapshot, TrueHistory history, long... oids) {
    if (!simulator.random.isHit(0.25)) {
      return loadNamed(snapshot, history, oids);
    }
    return snapshot
        .preload(simulator.random.nextInt(3), oids)
        .thenCompose(
            versions -> {
              if (versions.size() > oids.length) {
                simulator.count(Coverage.FETCHED_REFERENCE);
              }
              return loadNamed(snapshot, history, oids);
            });
  }

  private CompletableFuture<Version[]> loadNamed(
      Snapshot snapshot, TrueHistory history, long[] oids) {
    boolean mayServe = monitor.mayServe();
    CompletableFuture<Version[]> loaded = snapshot.load(oids);
    checkServing(mayServe || !loaded.isDone(), "served a load");
    return loaded.thenApply(
        versions -> {
          for (int index = 0; index < oids.length; index++) {
            history.checkRead(process.name, oids[index], snapshot.getTid(), versions[index]);
          }
          return versions;
        });
  }

  /** Uses the two lookups that never ask a server. {@code snapshot} has written nothing. */
  void readCached(Snapshot snapshot, TrueHistory history, long oid) {
    boolean mayServe = monitor.mayServe();
    long startTid = snapshot.findCachedStartTid(oid);
    if (startTid != Snapshot.MISS && startTid != ObjectVersion.UNCOMMITTED) {
      checkServing(mayServe, "served an index lookup");
      simulator.check(
          startTid == history.findStartTid(oid, snapshot.getTid()),
          () ->
              "P2: %s found TID %s for object %s at snapshot %s"
                  .formatted(process.name, startTid, oid, snapshot.getTid()));
    }
    mayServe = monitor.mayServe();
    try (PinnedVersion pinned = snapshot.pinCached(oid)) {
      if (pinned != null) {
        checkServing(mayServe, "served a zero-copy read");
        history.checkRead(process.name, oid, snapshot.getTid(), copyVersion(oid, pinned));
      }
    }
  }

  /** Checks the result of a commit, or of any earlier step of {@code attempt} that failed. */
  void checkOutcome(Attempt attempt, @Nullable Long tid, @Nullable Throwable failure) {
    Throwable cause = failure == null ? null : unwrapFailure(failure);
    simulator.trace(
        () -> "%s: %s ends with %s".formatted(process.name, attempt, cause == null ? tid : cause));
    if (tid != null) {
      checkSaved(attempt, tid);
    } else if (!(cause instanceof CommitOutcomeUnknownException)) {
      checkNotSaved(attempt);
    }
    if (cause instanceof RefusedException refused
        && refused.getCode() == ErrorCode.DANGLING_REFERENCE) {
      simulator.count(Coverage.REFUSED_REFERENCE);
      simulator.check(
          attempt.history.addsDanglingReference(attempt, attempt.snapshotTid),
          () ->
              "References: %s adds no dangling reference, but got %s".formatted(attempt, refused));
    }
    if (cause instanceof ConflictException conflict) {
      long winnerTid = Arrays.stream(conflict.getCurrentTids()).max().orElseThrow();
      checkWatermark(winnerTid);
      boolean changed = monitor.getHistory().hasChangeAfterSnapshot(attempt);
      boolean referenceRace = !changed && monitor.getHistory().hasReferenceRace(attempt);
      if (referenceRace) {
        simulator.count(Coverage.REFERENCE_CONFLICT);
      }
      boolean leafRace = monitor.getHistory().maps.mayConflict(attempt);
      if (leafRace && !changed && !referenceRace) {
        simulator.count(
            monitor.getHistory().maps.hasKeyConflict(attempt)
                ? Coverage.KEY_CONFLICT
                : Coverage.NEEDLESS_LEAF_CONFLICT);
      }
      simulator.check(
          changed
              || leafRace
              || referenceRace
              || monitor.getHistory().findStartTid(attempt.createdOid, Long.MAX_VALUE) != 0,
          () -> "P4: %s had no concurrent writer, but got %s".formatted(attempt, conflict));
    }
  }

  CompletableFuture<?> resolveCommit(SimulatedClient.UnknownOutcome unknown) {
    return core.resolveCommit(unknown.commitId())
        .thenAccept(
            (OptionalLong tid) -> {
              simulator.count(Coverage.OUTCOME_RESOLVED_LATER);
              tid.ifPresentOrElse(
                  savedTid -> checkSaved(unknown.attempt(), savedTid),
                  () -> checkNotSaved(unknown.attempt()));
            });
  }

  private void checkSaved(Attempt attempt, long tid) {
    simulator.count(Coverage.SAVED_COMMIT);
    long savedTid = monitor.getHistory().findSavedTid(attempt);
    simulator.check(
        savedTid == tid,
        () -> "P1: %s was acknowledged at TID %s, but is at %s".formatted(attempt, tid, savedTid));
    checkWatermark(tid);
    monitor.observeTid(tid);
  }

  private void checkNotSaved(Attempt attempt) {
    // A dead process tells nobody.
    if (process.isAlive()) {
      attempt.reportedNotSaved = true;
      long savedTid = monitor.getHistory().findSavedTid(attempt);
      simulator.check(
          savedTid == 0,
          () -> "P7: %s was reported as not saved, but is at TID %s".formatted(attempt, savedTid));
    }
  }

  private void checkWatermark(long tid) {
    simulator.check(
        core.getWatermark() >= tid,
        () ->
            "I6: %s learned of TID %s at watermark %s"
                .formatted(process.name, tid, core.getWatermark()));
  }

  private void checkIncluded(String promise, SnapshotPoint point, long tid) {
    simulator.check(
        point.tid() >= tid,
        () ->
            "%s: snapshot %s of %s lacks TID %s"
                .formatted(promise, point.tid(), process.name, tid));
  }

  private void checkServing(boolean permitted, String action) {
    simulator.check(
        permitted,
        () -> "P5: %s %s without a verified connection and lease".formatted(process.name, action));
  }

  private static Version copyVersion(long oid, PinnedVersion pinned) {
    ByteBuffer buffer = pinned.getEnvelope();
    byte[] envelope = null;
    if (buffer != null) {
      envelope = new byte[buffer.remaining()];
      buffer.get(0, envelope);
    }
    return new Version(oid, pinned.getStartTid(), Version.OPEN, envelope);
  }
}
