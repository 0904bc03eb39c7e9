package dev.tidemark.operations.backup;

import dev.tidemark.base.io.Disk;
import dev.tidemark.operations.repository.Repository;
import dev.tidemark.protocol.ClusterIdentity.Ancestor;
import dev.tidemark.protocol.Tids;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.Text;
import dev.tidemark.server.directory.StateDirectory;
import dev.tidemark.server.state.DataEnd;
import dev.tidemark.server.state.FormatLevelException;
import dev.tidemark.server.state.FormatLevels;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.segment.ExportInspector;
import dev.tidemark.storage.segment.SegmentObjectStore;
import dev.tidemark.storage.segment.StoreVerifier;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Builds a server's state at one TID of a backup. */
final class StateRestorer {
  /**
   * A restored store.
   *
   * @param checkpoint that of the base
   * @param lastCommitTid the store's last TID
   * @param replayedBytes the size of the commits from increments
   * @param damagedOids the objects that are unreadable in it
   */
  record RestoredStore(
      Base base,
      ReplicatedState checkpoint,
      long lastCommitTid,
      long replayedBytes,
      Duration replayTime,
      long[] damagedOids) {
    /** {@code outcome} ends the error message. */
    void checkNoDamage(String outcome) {
      if (damagedOids.length > 0) {
        throw new CommandException(
            ExitCode.CORRUPTION,
            "%s, and no base has them all. %s".formatted(formatDamage(), outcome));
      }
    }

    private String formatDamage() {
      return "%s objects were already damaged when their base was copied, first object %s"
          .formatted(damagedOids.length, damagedOids[0]);
    }
  }

  private final Repository repository;
  private final BackupManifest manifest;
  private final long targetTid;
  private final RestoreCounter counter;
  private final PolicyRestorer policies;
  private final LaterObjects laterObjects;

  /** Every replay up to the target from an older base would need that increment too. */
  private boolean hasDamagedIncrement;

  StateRestorer(Repository repository, BackupManifest manifest, long targetTid) {
    long firstTid = manifest.findEarliestHistoryBase().firstTid();
    if (targetTid < firstTid || targetTid > manifest.position().tid()) {
      throw new CommandException(
          ExitCode.USAGE,
          "--to: the backup covers " + formatRange(firstTid, manifest.position().tid()));
    }
    this.repository = repository;
    this.manifest = manifest;
    this.targetTid = targetTid;
    counter = new RestoreCounter(repository.getStorage());
    policies = new PolicyRestorer(manifest, targetTid);
    laterObjects = new LaterObjects(targetTid);
  }

  RestoreCounter getCounter() {
    return counter;
  }

  /** Makes {@code state} the start of a new cluster. */
  RestoredStore restoreInto(StateDirectory state) throws IOException {
    RestoredStore store = restoreStore(state);
    checkTargetIsNotAbandoned(store.base(), store.checkpoint());
    readLaterIncrements();
    Path objects = state.getObjectsDirectory();
    state.startNewCluster(
        store.checkpoint().withAbandonedOids(laterObjects.findAbandonedOids(objects)),
        new DataEnd(
            targetTid,
            policies.restrictPolicy(objects, store.lastCommitTid()),
            manifest.position().tid(),
            manifest.nextOid(),
            Instant.EPOCH.plus(manifest.updateTimeMicros(), ChronoUnit.MICROS),
            counter.acquireIndex()));
    return store;
  }

  /**
   * Gives {@code state} a synced store at the target, and the checkpoint of its base. That is the
   * first base whose result is intact, or else the one whose result has the fewest damaged objects.
   */
  RestoredStore restoreStore(StateDirectory state) throws IOException {
    List<RestoredStore> damagedStores = new ArrayList<>();
    List<RuntimeException> failures = new ArrayList<>();
    RestoredStore present = null;
    for (Base base : manifest.listUsableBases(targetTid)) {
      if (hasDamagedIncrement && base.lastTid() < targetTid) {
        continue;
      }
      String reason;
      try {
        present = restoreFromBase(base, state);
        if (present.damagedOids().length == 0) {
          return present;
        }
        damagedStores.add(present);
        reason = present.formatDamage();
      } catch (RuntimeException failure) {
        if (!BackupChecker.isDamage(failure)) {
          throw failure;
        }
        present = null;
        failures.add(failure);
        reason = String.valueOf(failure.getMessage());
      }
      System.err.println(
          "Warning: the base at TID %s gives no intact result: %s"
              .formatted(base.lastTid(), Text.escape(reason)));
    }
    RestoredStore best =
        damagedStores.stream()
            .min(Comparator.comparingInt(store -> store.damagedOids().length))
            .orElseThrow(failures::getFirst);
    return best.equals(present) ? best : restoreFromBase(best.base(), state);
  }

  private RestoredStore restoreFromBase(Base base, StateDirectory state) throws IOException {
    List<Increment> increments =
        manifest.readIncrements(repository, base.lastTid()).stream()
            .filter(increment -> increment.afterTid() < targetTid)
            .toList();
    Disk.SYSTEM.deleteTree(state.path());
    boolean hasIntactSegments = new BaseDownload(repository, state).copyFiles(base);
    ReplicatedState checkpoint = state.readCheckpoint(manifest.position().databaseId());
    FormatLevelException.checkLevel("The backup", checkpoint.getFormatLevel(), FormatLevels.MAX);
    Path objects = state.getObjectsDirectory();
    long lastTid;
    long replayedBytes = 0;
    Duration replayTime;
    try (SegmentObjectStore store = SegmentObjectStore.open(objects)) {
      long startNanos = System.nanoTime();
      if (targetTid < store.getLastTid()) {
        policies.readBase(store);
        laterObjects.readBase(store);
        store.rewindTo(targetTid);
      } else if (targetTid > store.getLastTid() && !increments.isEmpty()) {
        checkTargetIsExact(increments.getLast(), store.getLastTid());
        replayedBytes = replayIncrements(store, increments);
      }
      store.sync();
      lastTid = store.getLastTid();
      replayTime = Duration.ofNanos(System.nanoTime() - startNanos);
    }
    // The checksums of the backup's files also match a copy of a damaged store.
    StoreVerifier.Report report =
        hasIntactSegments
            ? ExportInspector.inspectIndex(objects, () -> {})
            : StoreVerifier.inspectStore(objects, () -> {});
    return new RestoredStore(
        base, checkpoint, lastTid, replayedBytes, replayTime, report.damagedOids());
  }

  /** A damaged increment may be the reason for the earlier target, so it must not prevent it. */
  private void readLaterIncrements() throws IOException {
    for (Increment increment : manifest.readIncrements(repository, targetTid)) {
      try {
        increment.forEachCommit(
            repository,
            commit -> {
              policies.readCommit(commit);
              laterObjects.readCommit(commit);
            });
      } catch (RuntimeException failure) {
        if (!BackupChecker.isDamage(failure)) {
          throw failure;
        }
        PolicyRestorer.printDamageWarning(failure);
      }
    }
  }

  private long replayIncrements(SegmentObjectStore store, List<Increment> increments)
      throws IOException {
    try {
      return new IncrementReplay(repository, store, targetTid).replayIncrements(increments);
    } catch (CommandException failure) {
      hasDamagedIncrement = true;
      throw failure;
    }
  }

  /** The history of a cluster that was recovered in place spans the TIDs of its lost commits. */
  private void checkTargetIsNotAbandoned(Base base, ReplicatedState checkpoint) {
    for (Ancestor ancestor : checkpoint.getClusterIdentity().ancestors()) {
      // A time selects firstTid, which need not be a commit's, if the database was idle.
      if (Math.max(ancestor.lastSharedTid(), base.firstTid()) < targetTid
          && targetTid < ancestor.successorStartTid()) {
        throw new CommandException(
            ExitCode.USAGE,
            "--to: a recovery has lost the commits after TID %s and before TID %s, so the backup lacks TID %s. Restore to the first, or from a backup of the former cluster"
                .formatted(ancestor.lastSharedTid(), ancestor.successorStartTid(), targetTid));
      }
    }
  }

  private void checkTargetIsExact(Increment last, long storeTid) {
    if (!last.exact() && targetTid < last.lastTid()) {
      throw new CommandException(
          ExitCode.USAGE,
          "--to: the backup has only the two ends of "
              + formatRange(Math.max(last.afterTid(), storeTid), last.lastTid()));
    }
  }

  private static String formatRange(long firstTid, long lastTid) {
    return "TIDs %s to %s (%s to %s)"
        .formatted(firstTid, lastTid, Tids.toInstant(firstTid), Tids.toInstant(lastTid));
  }
}
