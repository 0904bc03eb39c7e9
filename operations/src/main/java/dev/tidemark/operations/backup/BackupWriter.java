package dev.tidemark.operations.backup;

import dev.tidemark.client.Change;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.operations.Cluster;
import dev.tidemark.operations.Parallel;
import dev.tidemark.operations.Progress;
import dev.tidemark.operations.archive.Archive;
import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.archive.ArchivedObject;
import dev.tidemark.operations.backup.BackupManifest.ArchivedCommit;
import dev.tidemark.operations.backup.BackupManifest.Increment;
import dev.tidemark.operations.backup.ClockReadings.Reading;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Tids;
import dev.tidemark.protocol.transport.ControlClient;
import dev.tidemark.protocol.transport.ControlException;
import dev.tidemark.server.admin.HistoryCommands;
import dev.tidemark.server.admin.HistoryCommands.Location;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.copy.StateDownload;
import dev.tidemark.server.node.StateDirectory;
import dev.tidemark.server.state.Timeline;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.segment.StoreVerifier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates or extends a backup. The base is a store copy, as a new member would make. Increments are
 * read as a client, so the servers keep no state for them.
 */
final class BackupWriter {
  private static final int CONCURRENT_COMMITS = 64;
  private static final int MAX_PREFETCHED_BYTES = 4 << 20;
  private static final int OBJECT_OVERHEAD_BYTES = 64;

  /** A following backup extends its last increment up to this size, to keep the files few. */
  private static final long MIN_INCREMENT_BYTES = 4L << 20;

  private final Cluster cluster;
  private final Archive archive;

  BackupWriter(Cluster cluster, Archive archive) {
    this.cluster = cluster;
    this.archive = archive;
  }

  /** Brings the backup up to every commit saved before this call. */
  BackupManifest update() throws IOException {
    BackupManifest manifest =
        archive.hasManifest()
            ? archive.readManifest(BackupManifest.class, BackupManifest.FORMAT)
            : null;
    // The pin keeps the commits made during a long copy available one by one.
    try (ReadTransaction pin = cluster.pinLatest()) {
      if (manifest == null || manifest.baseFiles().isEmpty()) {
        manifest = cluster.callAnyServer(server -> copyBase(server, pin.getSnapshotTid()));
      }
      return addIncrement(manifest);
    }
  }

  private BackupManifest copyBase(ControlClient server, long pinnedTid) {
    Location pinned = HistoryCommands.locate(server, null, pinnedTid);
    try {
      archive.writeManifest(createManifest(List.of(), 0, pinned));
      Path base = archive.resolve(BackupManifest.BASE_DIRECTORY);
      StateDownload download = new StateDownload(server);
      // Asked after the export, so the files hold every version above this horizon.
      long firstTid = HistoryCommands.locate(server, pinned.position(), pinnedTid).horizonTid();
      Progress progress = new Progress("Copying", download.getSizeBytes());
      List<ArchiveFile> files = new ArrayList<>();
      for (String name : download.copyTo(base, progress::advance)) {
        files.add(archive.describe(BackupManifest.BASE_DIRECTORY + "/" + name));
      }
      verifyBase(new StateDirectory(base));
      long baseTid =
          new StateDirectory(base).readCheckpoint(pinned.position().databaseId()).getLastTid();
      // The store may hold later commits than the checkpoint; the first increment covers them.
      return createManifest(
          files, firstTid, HistoryCommands.locate(server, pinned.position(), baseTid));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** A cluster repairs one server's damaged record from another. A restored one could not. */
  private static void verifyBase(StateDirectory base) throws IOException {
    try {
      StoreVerifier.verifyStore(base.getObjectsDirectory());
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
        BackupManifest.FORMAT, baseFiles, List.of(), firstTid, end.position(), end.nextOid());
  }

  private BackupManifest addIncrement(BackupManifest manifest) throws IOException {
    long startMicros = Tids.fromInstant(Instant.now());
    try (ReadTransaction end = cluster.pinLatest()) {
      long afterTid = manifest.position().tid();
      long lastTid = end.getSnapshotTid();
      recordClocks(cluster.locate(manifest.position(), lastTid), startMicros);
      List<Increment> increments = new ArrayList<>(manifest.increments());
      Increment extended = null;
      if (lastTid > afterTid) {
        Increment last = increments.isEmpty() ? null : increments.getLast();
        boolean small =
            last != null && last.exact() && last.file().sizeBytes() < MIN_INCREMENT_BYTES;
        Increment added = writeIncrement(small ? last : null, afterTid, lastTid);
        extended = added.afterTid() < afterTid ? increments.removeLast() : null;
        increments.add(added);
      }
      // A restore during the increment would have mixed two histories in it.
      Location location = cluster.locate(manifest.position(), lastTid);
      BackupManifest updated =
          new BackupManifest(
              manifest.format(),
              manifest.baseFiles(),
              increments,
              manifest.firstTid(),
              location.position(),
              location.nextOid());
      archive.writeManifest(updated);
      if (extended != null) {
        Files.delete(archive.resolve(extended.file().name()));
      }
      return updated;
    }
  }

  /**
   * Dates the snapshot at {@code location}, which was chosen after {@code startMicros}, and the
   * samples of the server's timeline, whose ages come from monotonic clocks.
   */
  private void recordClocks(Location location, long startMicros) throws IOException {
    long nowMicros = Tids.fromInstant(Instant.now());
    long lastTid = location.position().tid();
    boolean confirmed =
        location.clockMicros() >= startMicros - TimeTarget.TOLERANCE_MICROS
            && location.clockMicros() <= nowMicros + TimeTarget.TOLERANCE_MICROS;
    Timeline timeline = location.timeline();
    List<Timeline.Sample> samples = timeline == null ? List.of() : timeline.samples();
    new ClockReadings(archive.resolve(ClockReadings.FILE_NAME))
        .appendReadings(
            recordedTid -> {
              List<Reading> readings = new ArrayList<>();
              for (Timeline.Sample sample : samples) {
                if (sample.tid() > recordedTid && sample.tid() <= lastTid) {
                  long elapsedMicros =
                      TimeUnit.MILLISECONDS.toMicros(
                          samples.getLast().ageMillis() - sample.ageMillis());
                  readings.add(new Reading(sample.tid(), 0, nowMicros - elapsedMicros, confirmed));
                }
              }
              readings.add(new Reading(lastTid, startMicros, nowMicros, confirmed));
              return readings;
            });
  }

  private Increment writeIncrement(@Nullable Increment prefix, long afterTid, long lastTid)
      throws IOException {
    String name = "commits-" + lastTid + ".cbor";
    try (ReadTransaction pin = cluster.beginScan(afterTid)) {
      ArchiveFile file =
          archive.<ArchivedCommit>writeRecords(
              name,
              output -> {
                if (prefix != null) {
                  archive.forEachRecord(prefix.file(), ArchivedCommit.class, output);
                }
                readCommits(afterTid, lastTid, Change::tid, output);
              });
      return new Increment(prefix == null ? afterTid : prefix.afterTid(), lastTid, true, file);
    } catch (SnapshotTooOldException _) {
      return writeInexactIncrement(name, afterTid, lastTid);
    }
  }

  private Increment writeInexactIncrement(String name, long afterTid, long lastTid)
      throws IOException {
    try {
      ArchiveFile file =
          archive.<ArchivedCommit>writeRecords(
              name, output -> readCommits(afterTid, lastTid, _ -> lastTid, output));
      return new Increment(afterTid, lastTid, false, file);
    } catch (SnapshotTooOldException expired) {
      throw new CommandException(
          ExitCode.FAILURE,
          "The servers no longer hold the changes after TID %d; start a backup in a new directory"
              .formatted(afterTid),
          expired);
    }
  }

  /** Outputs the versions of each commit that are still current at its {@code snapshotTid}. */
  private void readCommits(
      long afterTid,
      long lastTid,
      ToLongFunction<Change> snapshotTid,
      Consumer<ArchivedCommit> output) {
    try (Stream<Change> changes = cluster.getClient().changesSince(afterTid)) {
      Parallel.map(
              changes.takeWhile(change -> change.tid() <= lastTid),
              CONCURRENT_COMMITS,
              change -> prefetchCommit(change, snapshotTid.applyAsLong(change)))
          .map(Supplier::get)
          .filter(commit -> !commit.objects().isEmpty())
          .forEach(output);
    }
  }

  /** A commit's size is known only once it is read, so a large one is dropped and read in turn. */
  private Supplier<ArchivedCommit> prefetchCommit(Change change, long snapshotTid) {
    long maxBytes = MAX_PREFETCHED_BYTES - (long) OBJECT_OVERHEAD_BYTES * change.oids().length;
    List<ObjectVersion> prefetched =
        maxBytes > 0 ? loadVersions(change, snapshotTid, maxBytes) : List.of();
    if (prefetched.size() < change.oids().length) {
      return () -> createCommit(change, loadVersions(change, snapshotTid, Long.MAX_VALUE));
    }
    return () -> createCommit(change, prefetched);
  }

  private List<ObjectVersion> loadVersions(Change change, long snapshotTid, long maxBytes) {
    try (ReadTransaction scan = cluster.beginScan(snapshotTid)) {
      return scan.loadVersionsWithin(maxBytes, change.oids());
    }
  }

  private static ArchivedCommit createCommit(Change change, List<ObjectVersion> versions) {
    return new ArchivedCommit(
        change.tid(),
        versions.stream()
            .filter(version -> version.startTid() == change.tid())
            .map(ArchivedObject::from)
            .toList());
  }
}
