package dev.tidemark.operations.backup;

import dev.tidemark.client.ReadTransaction;
import dev.tidemark.operations.Cluster;
import dev.tidemark.operations.Progress;
import dev.tidemark.operations.archive.Archive;
import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.backup.BackupManifest.ArchivedCommit;
import dev.tidemark.operations.backup.BackupManifest.Increment;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Tids;
import dev.tidemark.server.admin.CommitPages;
import dev.tidemark.server.admin.HistoryCommands;
import dev.tidemark.server.admin.HistoryCommands.Location;
import dev.tidemark.server.admin.NodeRepair;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.copy.StateDownload;
import dev.tidemark.server.directory.StateDirectory;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.segment.StoreVerifier;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Creates or extends a backup. The base is a store copy, as a new member would make. Increments are
 * read as {@link CommitPages}, while a client pins their versions.
 */
final class BackupWriter {
  /** A backup that is far behind saves its progress after this much. */
  static final long MAX_INCREMENT_BYTES = 256L << 20;

  /** A following backup extends its last increment up to this size, to keep the files few. */
  private static final long MIN_INCREMENT_BYTES = 4L << 20;

  private final Cluster cluster;
  private final Archive archive;
  private final long maxIncrementBytes;
  private boolean checksumsVerified;

  BackupWriter(Cluster cluster, Archive archive, long maxIncrementBytes) {
    this.maxIncrementBytes = maxIncrementBytes;
    this.cluster = cluster;
    this.archive = archive;
  }

  /** Brings the backup up to every commit saved before this call. */
  BackupManifest update() throws IOException {
    BackupManifest manifest = archive.hasManifest() ? BackupManifest.readFrom(archive) : null;
    // The pin keeps the commits made during a long copy available one by one.
    try (ReadTransaction pin = cluster.pinLatest()) {
      if (manifest == null || manifest.baseFiles().isEmpty()) {
        manifest = cluster.callAnyServer(server -> copyBase(server, pin.getSnapshotTid()));
      } else {
        checkFiles(manifest);
      }
      checksumsVerified = true;
      return addIncrements(manifest);
    }
  }

  /**
   * New commits are restorable only with every earlier file. The first update reads them all; the
   * later ones of {@code --follow} leave the checksums to a {@link BackupScrubber}.
   */
  private void checkFiles(BackupManifest manifest) throws IOException {
    try {
      if (checksumsVerified) {
        for (ArchiveFile file : manifest.listFiles()) {
          archive.checkSize(file);
        }
      } else {
        archive.verifyFiles(manifest.listFiles());
      }
    } catch (CommandException damage) {
      throw addAdvice(damage);
    }
  }

  static CommandException addAdvice(CommandException damage) {
    return new CommandException(
        damage.getExitCode(),
        damage.getMessage()
            + ". The backup cannot be restored to its end; start one in a new directory",
        damage);
  }

  /** Copies a second time if {@code server} can repair the damage of the first copy. */
  private BackupManifest copyBase(ControlClient server, long pinnedTid) {
    AtomicReference<long[]> damagedOids = new AtomicReference<>();
    try {
      return downloadBase(server, pinnedTid, damagedOids::set);
    } catch (ControlException failure) {
      long[] oids = damagedOids.get();
      if (oids == null || !NodeRepair.requestRepair(server, oids)) {
        throw failure;
      }
    }
    System.err.println("The server has repaired those records, so the backup copies it again");
    return downloadBase(server, pinnedTid, _ -> {});
  }

  private BackupManifest downloadBase(
      ControlClient server, long pinnedTid, Consumer<long[]> damageListener) {
    Location pinned = HistoryCommands.locate(server, null, pinnedTid);
    try (StateDownload download = new StateDownload(server)) {
      archive.writeManifest(createManifest(List.of(), 0, pinned));
      Path base = archive.resolve(BackupManifest.BASE_DIRECTORY);
      // Asked after the export, so the files hold every version above this horizon.
      long firstTid = HistoryCommands.locate(server, pinned.position(), pinnedTid).horizonTid();
      Progress progress = new Progress("Copying", download.getSizeBytes());
      List<ArchiveFile> files = new ArrayList<>();
      for (String name : download.copyTo(base, progress::advance)) {
        files.add(archive.describe(BackupManifest.BASE_DIRECTORY + "/" + name));
      }
      firstTid = Math.max(firstTid, verifyBase(new StateDirectory(base), damageListener));
      long baseTid =
          new StateDirectory(base).readCheckpoint(pinned.position().databaseId()).getLastTid();
      // The store may hold later commits than the checkpoint; the first increment covers them.
      return createManifest(
          files, firstTid, HistoryCommands.locate(server, pinned.position(), baseTid));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /**
   * Returns the lowest TID whose records are intact. A cluster repairs one server's damaged record
   * from another; a restored one could not.
   */
  private static long verifyBase(StateDirectory base, Consumer<long[]> damageListener)
      throws IOException {
    try {
      long intactTid = StoreVerifier.verifyStore(base.getObjectsDirectory(), damageListener);
      if (intactTid > 0) {
        System.err.println(
            "A superseded record is damaged on the server, so the backup covers no TID below "
                + intactTid);
      }
      return intactTid;
    } catch (DamagedRecordException damage) {
      String message =
          "The server's files are damaged, so the backup needs another server: "
              + damage.getMessage();
      System.err.println(message);
      throw new ControlException(ErrorCode.DAMAGED_RECORD, message);
    }
  }

  private static BackupManifest createManifest(
      List<ArchiveFile> baseFiles, long firstTid, Location end) {
    return new BackupManifest(
        BackupManifest.FORMAT,
        baseFiles,
        List.of(),
        firstTid,
        end.position(),
        end.nextOid(),
        Tids.fromInstant(Instant.now()));
  }

  private BackupManifest addIncrements(BackupManifest manifest) throws IOException {
    try (ReadTransaction end = cluster.pinLatest()) {
      long lastTid = end.getSnapshotTid();
      cluster.locate(manifest.position(), lastTid); // Refuses another history.
      try (ReadTransaction _ = cluster.beginScan(manifest.position().tid())) {
        BackupManifest updated = manifest;
        do {
          updated = addIncrement(updated, lastTid);
        } while (updated.position().tid() < lastTid);
        return updated;
      }
    }
  }

  /** Extends the backup durably toward {@code targetTid}. */
  private BackupManifest addIncrement(BackupManifest manifest, long targetTid) throws IOException {
    HistoryPosition start = manifest.position();
    List<Increment> increments = new ArrayList<>(manifest.increments());
    Increment extended = null;
    long lastTid = targetTid;
    if (targetTid > start.tid()) {
      Increment last = increments.isEmpty() ? null : increments.getLast();
      boolean small = last != null && last.exact() && last.file().sizeBytes() < MIN_INCREMENT_BYTES;
      Increment added = writeIncrement(small ? last : null, start, targetTid);
      extended = added.afterTid() < start.tid() ? increments.removeLast() : null;
      increments.add(added);
      lastTid = added.lastTid();
    }
    // A restore during the increment would have mixed two histories in it.
    Location location = cluster.locate(start, lastTid);
    BackupManifest updated =
        new BackupManifest(
            manifest.format(),
            manifest.baseFiles(),
            increments,
            manifest.firstTid(),
            location.position(),
            location.nextOid(),
            Tids.fromInstant(Instant.now()));
    archive.writeManifest(updated);
    if (lastTid > start.tid() && !increments.getLast().exact()) {
      warnOfGap(increments.getLast());
    }
    if (extended != null) {
      Files.delete(archive.resolve(extended.file().name()));
    }
    return updated;
  }

  private static void warnOfGap(Increment increment) {
    System.err.println(
        "Warning: the commits between TIDs %s and %s cannot be restored, only those two ends, because the servers' history did not reach back to the previous run. Run more often, use --follow, or raise history.retention; 'tidemark status' shows how far history reaches"
            .formatted(increment.afterTid(), increment.lastTid()));
  }

  /** Writes every version if any server still has them, or else those at {@code targetTid}. */
  private Increment writeIncrement(
      @Nullable Increment prefix, HistoryPosition start, long targetTid) {
    for (boolean exact : List.of(true, false)) {
      var request = new CommitPages.Request(start, start.tid() + 1, 0, targetTid, exact);
      try {
        return cluster.callAnyServer(
            server -> {
              try {
                return downloadIncrement(server, exact ? prefix : null, request);
              } catch (IOException failure) {
                throw new UncheckedIOException(failure);
              }
            });
      } catch (ControlException refusal) {
        if (refusal.getCode() != ErrorCode.SNAPSHOT_TOO_OLD
            && refusal.getCode() != ErrorCode.CHANGES_EXPIRED) {
          throw refusal;
        }
      }
    }
    throw new CommandException(
        ExitCode.FAILURE,
        "The servers no longer hold the changes after TID %s; start a backup in a new directory"
            .formatted(start.tid()));
  }

  private Increment downloadIncrement(
      ControlClient server, @Nullable Increment prefix, CommitPages.Request request)
      throws IOException {
    long afterTid = request.firstTid() - 1;
    // Only the end of an inexact increment is a consistent state.
    CommitDownload download =
        new CommitDownload(server, request, request.exact() ? maxIncrementBytes : Long.MAX_VALUE);
    ArchiveFile file =
        archive.<ArchivedCommit>writeRecords(
            "commits-after-" + afterTid + ".cbor",
            output -> {
              if (prefix != null) {
                archive.forEachRecord(prefix.file(), ArchivedCommit.class, output);
              }
              download.copyTo(output);
            });
    return new Increment(
        prefix == null ? afterTid : prefix.afterTid(),
        download.getLastTid(),
        request.exact(),
        file);
  }
}
