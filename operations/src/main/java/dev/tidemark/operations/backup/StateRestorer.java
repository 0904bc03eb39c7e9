package dev.tidemark.operations.backup;

import dev.tidemark.base.io.DurableFiles;
import dev.tidemark.operations.Progress;
import dev.tidemark.operations.archive.Archive;
import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.archive.ArchivedObject;
import dev.tidemark.operations.backup.BackupManifest.ArchivedCommit;
import dev.tidemark.operations.backup.BackupManifest.Increment;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Tids;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.directory.StateDirectory;
import dev.tidemark.server.state.DataEnd;
import dev.tidemark.server.state.FormatLevelException;
import dev.tidemark.server.state.FormatLevels;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.ChangeSet;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.Patch;
import dev.tidemark.storage.segment.SegmentObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;

/** Builds a server's state at one TID of a backup, as the start of a new cluster. */
final class StateRestorer {
  private final Archive archive;
  private final BackupManifest manifest;
  private final long targetTid;
  private final RestoreCounter counter;

  StateRestorer(Archive archive, BackupManifest manifest, long targetTid) {
    manifest.checkBaseIsComplete();
    if (targetTid < manifest.firstTid() || targetTid > manifest.position().tid()) {
      throw new CommandException(
          ExitCode.USAGE,
          "--to: the backup covers " + formatRange(manifest.firstTid(), manifest.position().tid()));
    }
    this.archive = archive;
    this.manifest = manifest;
    this.targetTid = targetTid;
    this.counter = new RestoreCounter(archive);
  }

  RestoreCounter getCounter() {
    return counter;
  }

  void restoreInto(StateDirectory state) throws IOException {
    copyObjectFiles(state);
    ReplicatedState checkpoint = getBase().readCheckpoint(manifest.position().databaseId());
    FormatLevelException.checkLevel("The backup", checkpoint.getFormatLevel(), FormatLevels.MAX);
    long lastCommitTid;
    try (SegmentObjectStore store = SegmentObjectStore.open(state.getObjectsDirectory())) {
      if (targetTid < store.getLastTid()) {
        store.rewindTo(targetTid);
      } else {
        replay(store);
      }
      store.sync();
      lastCommitTid = store.getLastTid();
    }
    state.startNewCluster(
        checkpoint,
        new DataEnd(
            targetTid,
            lastCommitTid,
            manifest.position().tid(),
            manifest.nextOid(),
            Instant.EPOCH.plus(manifest.updateTimeMicros(), ChronoUnit.MICROS),
            counter.acquireIndex()));
  }

  private StateDirectory getBase() {
    return new StateDirectory(archive.resolve(BackupManifest.BASE_DIRECTORY));
  }

  private void copyObjectFiles(StateDirectory state) throws IOException {
    Path source = getBase().getObjectsDirectory();
    Progress progress = new Progress("Restoring", manifest.baseFiles().size());
    for (ArchiveFile file : manifest.baseFiles()) {
      Path path = archive.resolve(file.name());
      if (path.startsWith(source)) {
        archive.verify(file);
        DurableFiles.copyFile(path, state.getObjectsDirectory().resolve(source.relativize(path)));
      } else if (path.equals(getBase().getCheckpointFile())) {
        archive.verify(file);
      }
      progress.advance(1);
    }
  }

  private void replay(ObjectStore store) throws IOException {
    long baseTid = store.getLastTid();
    for (Increment increment : manifest.increments()) {
      long afterTid = Math.max(increment.afterTid(), baseTid);
      if (afterTid >= targetTid) {
        return;
      }
      if (!increment.exact() && targetTid < increment.lastTid()) {
        throw new CommandException(
            ExitCode.USAGE,
            "--to: the backup has only the two ends of "
                + formatRange(afterTid, increment.lastTid()));
      }
      increment.forEachCommit(archive, commit -> applyCommit(store, commit));
      store.setHorizon(store.getLastTid());
    }
  }

  private void applyCommit(ObjectStore store, ArchivedCommit commit) {
    if (commit.tid() <= store.getLastTid() || commit.tid() > targetTid) {
      return;
    }
    List<WholeVersion> writes = new ArrayList<>();
    List<Patch> patches = new ArrayList<>();
    for (ArchivedObject object : commit.objects()) {
      byte[] data = object.data();
      if (data != null && object.kind() == ObjectKind.PATCH.getCode()) {
        patches.add(Patch.decode(object.oid(), commit.tid(), data));
        continue;
      }
      byte[] envelope =
          data == null
              ? null
              : Compression.compress(
                  Envelope.encode(
                      ObjectKind.fromCode(object.kind()),
                      data,
                      object.references().getCount(),
                      object.references().viewVarints(),
                      object.referencesComplete()));
      writes.add(WholeVersion.fromEnvelope(object.oid(), envelope));
    }
    store.apply(ChangeSet.fromVersions(commit.tid(), writes, patches));
  }

  private static String formatRange(long firstTid, long lastTid) {
    return "TIDs %s to %s (%s to %s)"
        .formatted(firstTid, lastTid, Tids.toInstant(firstTid), Tids.toInstant(lastTid));
  }
}
