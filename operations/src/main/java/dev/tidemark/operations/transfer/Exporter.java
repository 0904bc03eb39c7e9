package dev.tidemark.operations.transfer;

import dev.tidemark.client.ReadTransaction;
import dev.tidemark.operations.Cluster;
import dev.tidemark.operations.Parallel;
import dev.tidemark.operations.Progress;
import dev.tidemark.operations.ServerChannel;
import dev.tidemark.operations.archive.Archive;
import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.archive.ArchivedObject;
import dev.tidemark.operations.transfer.ExportManifest.Part;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.ImportMarker;
import dev.tidemark.protocol.Limits;
import dev.tidemark.server.admin.CommitListing;
import dev.tidemark.server.admin.CommitListing.Page;
import dev.tidemark.server.admin.ExportPages;
import dev.tidemark.server.admin.HistoryCommands.Location;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.transport.control.ControlClient;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.PeekableLongIterator;
import org.roaringbitmap.longlong.Roaring64Bitmap;

/**
 * Writes one snapshot as an export. An interrupted export resumes at a new snapshot: it loads only
 * what has changed in the parts that it already has, so it never depends on old versions.
 */
final class Exporter {

  /** The manifest grows with the export, so it is not rewritten for every part. */
  private static final long MANIFEST_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The part at {@code index}, which covers {@code [firstOid, endOid)}. */
  private record PartPlan(int index, long firstOid, long endOid) {}

  private final Cluster cluster;
  private final ServerChannel planChannel;
  private final Archive archive;
  private final int concurrency;
  private final Roaring64Bitmap changedOids = new Roaring64Bitmap();

  /** The files of replaced parts, which the stored manifest still lists. */
  private final List<String> replacedNames = new ArrayList<>();

  Exporter(Cluster cluster, Archive archive, int concurrency) {
    this.cluster = cluster;
    this.planChannel = cluster.openChannelToAnyServer();
    this.archive = archive;
    this.concurrency = concurrency;
  }

  ExportManifest run() throws IOException {
    ExportManifest previous = archive.hasManifest() ? ExportManifest.readFrom(archive) : null;
    if (previous != null && previous.isComplete()) {
      throw new CommandException(ExitCode.IN_USE, "The directory already holds a complete export");
    }
    try (planChannel;
        ReadTransaction pin = cluster.pinLatest()) {
      if (pin.loadVersion(ImportMarker.OID).exists()) {
        throw new CommandException(
            ExitCode.UNAVAILABLE, "An import into the database is unfinished; finish it first");
      }
      // Without the retired set, an import could link garbage whose children are deleted already.
      if (pin.loadVersion(GarbageOptions.FIRST_RETIRED_SET_OID).exists()) {
        throw new CommandException(
            ExitCode.UNAVAILABLE, "A garbage collection is deleting objects; export after its end");
      }
      long tid = pin.getSnapshotTid();
      Location location = cluster.locate(previous == null ? null : previous.position(), tid);
      List<Part> earlierParts = previous == null ? List.of() : previous.parts();
      boolean reusable = collectChanges(earlierParts, tid);
      List<Part> parts = new ArrayList<>(earlierParts);
      ExportManifest manifest =
          new ExportManifest(
              ExportManifest.FORMAT,
              location.position(),
              location.nextOid(),
              parts,
              new String(
                  loadReservedObject(pin, location, Limits.ACCESS_POLICY_OID),
                  StandardCharsets.UTF_8),
              HexFormat.of().formatHex(loadReservedObject(pin, location, Limits.CLIENT_STATE_OID)));
      archive.writeManifest(manifest);
      Progress progress = new Progress("Exporting", countIssuedOids(0, manifest.nextOid()));
      ObjectDownload download = new ObjectDownload(cluster, location.position());
      Iterator<Part> written =
          Parallel.map(
                  Stream.iterate(
                      planPart(0, 0, earlierParts, location),
                      plan -> plan.index() >= 0,
                      plan -> planNextPart(plan, earlierParts, location)),
                  concurrency,
                  plan ->
                      writePart(
                          download,
                          tid,
                          plan,
                          reusable && plan.index() < earlierParts.size()
                              ? earlierParts.get(plan.index())
                              : null,
                          progress))
              .iterator();
      recordParts(manifest, written);
      return manifest;
    }
  }

  /** Returns no bytes if the object is absent, or an application's: 0.3 could claim {@code oid}. */
  private static byte[] loadReservedObject(ReadTransaction pin, Location location, long oid) {
    byte[] data = location.nextOid() > oid ? null : pin.loadVersion(oid).data();
    return data == null ? new byte[0] : data;
  }

  /** Returns a plan whose index is negative after the last part. */
  private PartPlan planNextPart(PartPlan plan, List<Part> earlierParts, Location location) {
    return plan.endOid() == location.nextOid()
        ? new PartPlan(-1, plan.endOid(), plan.endOid())
        : planPart(plan.index() + 1, plan.endOid(), earlierParts, location);
  }

  /**
   * A part of an interrupted run keeps its range. A new one ends after a number of objects or
   * bytes.
   */
  private PartPlan planPart(int index, long firstOid, List<Part> earlierParts, Location location) {
    long endOid =
        index < earlierParts.size()
            ? earlierParts.get(index).endOid()
            : planChannel.callServer(
                server -> ExportPages.fetchPartEnd(server, firstOid, location.nextOid()));
    return new PartPlan(index, firstOid, endOid);
  }

  /** Returns whether the change log still tells what changed since {@code parts} were written. */
  private boolean collectChanges(List<Part> parts, long tid) {
    long oldestTid = parts.stream().mapToLong(Part::snapshotTid).min().orElse(tid);
    return cluster.callAnyServer(server -> collectChangedOids(server, oldestTid, tid));
  }

  /** Reads commit records, because {@code changesSince} omits the nodes of uncached maps (M8). */
  private boolean collectChangedOids(ControlClient server, long afterTid, long lastTid) {
    for (long listedTid = afterTid; listedTid < lastTid; ) {
      Page page = CommitListing.fetchPage(server, listedTid, lastTid, Integer.MAX_VALUE);
      if (page.floorTid() > listedTid) {
        return false;
      }
      for (CommitListing.Commit commit : page.commits()) {
        changedOids.add(commit.oids());
        changedOids.add(commit.uncachedNodeOids());
      }
      listedTid = page.commits().isEmpty() ? lastTid : page.commits().getLast().tid();
    }
    return true;
  }

  private void recordParts(ExportManifest manifest, Iterator<Part> written) throws IOException {
    List<Part> parts = manifest.parts();
    long savedNanos = System.nanoTime() - MANIFEST_INTERVAL_NANOS;
    for (int index = 0; written.hasNext(); index++) {
      Part part = written.next();
      if (index == parts.size()) {
        parts.add(part);
      } else {
        String replacedName = parts.set(index, part).file().name();
        if (!replacedName.equals(part.file().name())) {
          replacedNames.add(replacedName);
        }
      }
      if (System.nanoTime() - savedNanos >= MANIFEST_INTERVAL_NANOS) {
        saveManifest(manifest);
        savedNanos = System.nanoTime();
      }
    }
    saveManifest(manifest);
    deleteUnlistedParts(manifest);
  }

  private void saveManifest(ExportManifest manifest) throws IOException {
    archive.writeManifest(manifest);
    for (String name : replacedNames) {
      Files.delete(archive.resolve(name));
    }
    replacedNames.clear();
  }

  /** An interrupted run leaves the parts that it had not recorded yet. */
  private void deleteUnlistedParts(ExportManifest manifest) throws IOException {
    Set<String> names =
        manifest.parts().stream().map(part -> part.file().name()).collect(Collectors.toSet());
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(archive.resolve(""), "part-*-*.cbor*")) {
      for (Path file : files) {
        if (!names.contains(file.getFileName().toString())) {
          Files.delete(file);
        }
      }
    }
  }

  private Part writePart(
      ObjectDownload download, long tid, PartPlan plan, @Nullable Part earlier, Progress progress)
      throws IOException {
    LongSummaryStatistics sizes = new LongSummaryStatistics();
    LongAdder nodeDigest = new LongAdder();
    ArchiveFile file =
        archive.<ArchivedObject>writeRecords(
            String.format(Locale.ROOT, "part-%06d-%d.cbor", plan.index(), tid),
            writer -> {
              Consumer<ArchivedObject> output =
                  object -> {
                    writer.accept(object);
                    sizes.accept(object.getSizeBytes());
                    progress.advance(1, object.getSizeBytes());
                    nodeDigest.add(NodeDigest.computeDigest(object));
                  };
              // A part of version 2 or older has no size, and holds its nodes as plain objects.
              if (earlier == null || earlier.maxObjectBytes() == 0) {
                download.scanRange(plan.firstOid(), plan.endOid(), output);
                return;
              }
              archive.forEachRecord(
                  earlier.file(),
                  ArchivedObject.class,
                  object -> {
                    if (!isChanged(object.oid())) {
                      output.accept(object);
                    }
                  });
              download.loadObjects(listChangedOids(plan), output);
            });
    // The rest of the range has no objects.
    progress.advance(countIssuedOids(plan.firstOid(), plan.endOid()) - sizes.getCount(), 0);
    return new Part(
        tid, plan.endOid(), sizes.getCount(), file, Math.max(1, sizes.getMax()), nodeDigest.sum());
  }

  private long countIssuedOids(long firstOid, long endOid) {
    return cluster.getClient().getOidGaps().countIssuedOids(firstOid, endOid);
  }

  private synchronized long[] listChangedOids(PartPlan plan) {
    LongList oids = new LongArrayList();
    for (PeekableLongIterator iterator = changedOids.getLongIteratorFrom(plan.firstOid());
        iterator.hasNext() && iterator.peekNext() < plan.endOid(); ) {
      oids.add(iterator.next());
    }
    return oids.toLongArray();
  }

  private synchronized boolean isChanged(long oid) {
    return changedOids.contains(oid);
  }
}
