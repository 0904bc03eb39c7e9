package dev.tidemark.operations.backup;

import dev.tidemark.base.io.DurableFiles;
import dev.tidemark.operations.Progress;
import dev.tidemark.operations.backup.Base.BaseFile;
import dev.tidemark.operations.repository.Repository;
import dev.tidemark.operations.repository.SyncedFiles;
import dev.tidemark.protocol.ClusterIdentity.Ancestor;
import dev.tidemark.protocol.Tids;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.directory.StateDirectory;
import dev.tidemark.server.state.DataEnd;
import dev.tidemark.server.state.FormatLevelException;
import dev.tidemark.server.state.FormatLevels;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.MirroredFiles;
import dev.tidemark.storage.segment.SegmentObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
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
   */
  record RestoredStore(
      ReplicatedState checkpoint, long lastCommitTid, long replayedBytes, Duration replayTime) {}

  private final Repository repository;
  private final BackupManifest manifest;
  private final long targetTid;
  private final Base base;
  private final RestoreCounter counter;

  StateRestorer(Repository repository, BackupManifest manifest, long targetTid) {
    long firstTid = manifest.getOldestBase().firstTid();
    if (targetTid < firstTid || targetTid > manifest.position().tid()) {
      throw new CommandException(
          ExitCode.USAGE,
          "--to: the backup covers " + formatRange(firstTid, manifest.position().tid()));
    }
    this.repository = repository;
    this.manifest = manifest;
    this.targetTid = targetTid;
    base = manifest.selectBase(targetTid);
    counter = new RestoreCounter(repository.getStorage());
  }

  RestoreCounter getCounter() {
    return counter;
  }

  /** Makes {@code state} the start of a new cluster. */
  RestoredStore restoreInto(StateDirectory state) throws IOException {
    RestoredStore store = restoreStore(state);
    checkTargetIsNotAbandoned(store.checkpoint());
    state.startNewCluster(
        store.checkpoint(),
        new DataEnd(
            targetTid,
            store.lastCommitTid(),
            manifest.position().tid(),
            manifest.nextOid(),
            Instant.EPOCH.plus(manifest.updateTimeMicros(), ChronoUnit.MICROS),
            counter.acquireIndex()));
    return store;
  }

  /** Gives {@code state} a synced store at the target, and the checkpoint of the base. */
  RestoredStore restoreStore(StateDirectory state) throws IOException {
    List<Increment> increments =
        manifest.readIncrements(repository, base.lastTid()).stream()
            .filter(increment -> increment.afterTid() < targetTid)
            .toList();
    copyBaseFiles(state);
    ReplicatedState checkpoint = state.readCheckpoint(manifest.position().databaseId());
    FormatLevelException.checkLevel("The backup", checkpoint.getFormatLevel(), FormatLevels.MAX);
    try (SegmentObjectStore store = SegmentObjectStore.open(state.getObjectsDirectory())) {
      long startNanos = System.nanoTime();
      long replayedBytes = 0;
      if (targetTid < store.getLastTid()) {
        store.rewindTo(targetTid);
      } else if (targetTid > store.getLastTid() && !increments.isEmpty()) {
        checkTargetIsExact(increments.getLast(), store.getLastTid());
        replayedBytes =
            new IncrementReplay(repository, store, targetTid).replayIncrements(increments);
      }
      store.sync();
      return new RestoredStore(
          checkpoint,
          store.getLastTid(),
          replayedBytes,
          Duration.ofNanos(System.nanoTime() - startNanos));
    }
  }

  /** The history of a cluster that was recovered in place spans the TIDs of its lost commits. */
  private void checkTargetIsNotAbandoned(ReplicatedState checkpoint) {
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

  private void copyBaseFiles(StateDirectory state) throws IOException {
    List<BaseFile> files =
        base.readFiles(repository).stream()
            .filter(file -> isNeeded(state, state.path().resolve(file.path())))
            .sorted(Comparator.comparingLong(file -> -file.file().sizeBytes()))
            .toList();
    DurableFiles.createDirectories(state.getObjectsDirectory());
    Progress progress =
        new Progress("Restoring", files.stream().mapToLong(file -> file.file().sizeBytes()).sum());
    var _ =
        Workers.mapItems(
            files,
            file -> {
              SyncedFiles.writeFile(
                  state.path().resolve(file.path()),
                  output -> repository.copyFile(file.file(), output, progress::advance));
              return file;
            });
  }

  private static boolean isNeeded(StateDirectory state, Path file) {
    return file.startsWith(state.getObjectsDirectory())
        || file.equals(state.getCheckpointFile())
        || file.equals(MirroredFiles.getMirror(state.getCheckpointFile()));
  }

  private static String formatRange(long firstTid, long lastTid) {
    return "TIDs %s to %s (%s to %s)"
        .formatted(firstTid, lastTid, Tids.toInstant(firstTid), Tids.toInstant(lastTid));
  }
}
