package dev.tidemark.operations.transfer;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.operations.Cluster;
import dev.tidemark.operations.Parallel;
import dev.tidemark.operations.Progress;
import dev.tidemark.operations.archive.Archive;
import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.archive.ArchivedObject;
import dev.tidemark.operations.archive.ReferenceList;
import dev.tidemark.operations.transfer.ExportManifest.Part;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.ImportMarker;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.server.admin.CommitListing;
import dev.tidemark.server.admin.CommitListing.Page;
import dev.tidemark.server.admin.HistoryCommands.Location;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.tree.ExportedRoots;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64Bitmap;

/**
 * Writes one snapshot as an export. An interrupted export resumes at a new snapshot: it loads only
 * what has changed in the parts that it already has, so it never depends on old versions.
 */
final class Exporter {
  private static final int OBJECTS_PER_PART = 32_768;
  private static final int LOAD_BATCH_OIDS = 256;
  private static final int LOAD_BATCH_BYTES = 4 << 20;

  /** The part at {@code index}, which covers {@code oids} and nothing else below {@code endOid}. */
  private record PartPlan(int index, long endOid, long[] oids) {}

  private final Cluster cluster;
  private final Archive archive;
  private final int concurrency;
  private final Roaring64Bitmap changedOids = new Roaring64Bitmap();

  /** Of the objects that fit no batch, all parts together hold one at a time. */
  private final Object largeObjectLock = new Object();

  Exporter(Cluster cluster, Archive archive, int concurrency) {
    this.cluster = cluster;
    this.archive = archive;
    this.concurrency = concurrency;
  }

  ExportManifest run() throws IOException {
    ExportManifest previous = archive.hasManifest() ? ExportManifest.readFrom(archive) : null;
    if (previous != null && previous.isComplete()) {
      throw new CommandException(ExitCode.IN_USE, "The directory already holds a complete export");
    }
    try (ReadTransaction pin = cluster.pinLatest()) {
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
          new ExportManifest(ExportManifest.FORMAT, location.position(), location.nextOid(), parts);
      archive.writeManifest(manifest);
      Progress progress = new Progress("Exporting", manifest.nextOid());
      Iterator<Part> written =
          Parallel.map(
                  Stream.iterate(
                      planPart(0, 0, earlierParts, location),
                      plan -> plan.index() >= 0,
                      plan -> planNextPart(plan, earlierParts, location)),
                  concurrency,
                  plan ->
                      writePart(
                          tid,
                          plan,
                          reusable && plan.index() < earlierParts.size()
                              ? earlierParts.get(plan.index())
                              : null))
              .iterator();
      for (int index = 0; written.hasNext(); index++) {
        Part part = written.next();
        progress.advance(part.endOid() - (index == 0 ? 0 : parts.get(index - 1).endOid()));
        recordPart(manifest, index, part);
      }
      return manifest;
    }
  }

  /** Returns a plan whose index is negative after the last part. */
  private PartPlan planNextPart(PartPlan plan, List<Part> earlierParts, Location location) {
    return plan.endOid() == location.nextOid()
        ? new PartPlan(-1, plan.endOid(), new long[0])
        : planPart(plan.index() + 1, plan.endOid(), earlierParts, location);
  }

  /** A part of an interrupted run keeps its range. A new one ends after a number of objects. */
  private PartPlan planPart(int index, long firstOid, List<Part> earlierParts, Location location) {
    boolean earlier = index < earlierParts.size();
    long limitOid = earlier ? earlierParts.get(index).endOid() : location.nextOid();
    long[] oids =
        cluster
            .getClient()
            .listOids(location.position().tid(), firstOid, limitOid)
            .limit(earlier ? Long.MAX_VALUE : OBJECTS_PER_PART)
            .toArray();
    boolean full = !earlier && oids.length == OBJECTS_PER_PART;
    return new PartPlan(index, full ? oids[oids.length - 1] + 1 : limitOid, oids);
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

  private void recordPart(ExportManifest manifest, int index, Part part) throws IOException {
    Part replaced = null;
    if (index < manifest.parts().size()) {
      replaced = manifest.parts().set(index, part);
    } else {
      manifest.parts().add(part);
    }
    archive.writeManifest(manifest);
    if (replaced != null && !replaced.file().name().equals(part.file().name())) {
      Files.delete(archive.resolve(replaced.file().name()));
    }
  }

  private Part writePart(long tid, PartPlan plan, @Nullable Part earlier) throws IOException {
    LongAdder objectCount = new LongAdder();
    ArchiveFile file =
        archive.<ArchivedObject>writeRecords(
            String.format(Locale.ROOT, "part-%06d-%d.cbor", plan.index(), tid),
            writer -> {
              Consumer<ArchivedObject> output = writer.andThen(_ -> objectCount.increment());
              LongStream oids = LongStream.of(plan.oids());
              if (earlier != null) {
                archive.forEachRecord(
                    earlier.file(),
                    ArchivedObject.class,
                    object -> {
                      if (!isChanged(object.oid())) {
                        output.accept(object);
                      }
                    });
                oids = oids.filter(this::isChanged);
              }
              loadObjects(tid, oids.toArray(), output);
            });
    return new Part(tid, plan.endOid(), objectCount.sum(), file);
  }

  private synchronized boolean isChanged(long oid) {
    return changedOids.contains(oid);
  }

  private void loadObjects(long tid, long[] oids, Consumer<ArchivedObject> output) {
    try (ReadTransaction scan = cluster.beginScan(tid)) {
      int batchOids = 1;
      for (int start = 0; start < oids.length; ) {
        long[] batch =
            Arrays.copyOfRange(oids, start, Math.min(start + Math.max(batchOids, 1), oids.length));
        start += batch.length;
        Deque<ObjectVersion> loaded =
            new ArrayDeque<>(
                batchOids == 0 ? List.of() : scan.loadVersionsWithin(LOAD_BATCH_BYTES, batch));
        long maxObjectBytes = 1;
        for (long oid : batch) {
          long objectBytes =
              !loaded.isEmpty() && loaded.getFirst().oid() == oid
                  ? writeObject(loaded.removeFirst(), output)
                  : transferSingly(scan, oid, output);
          maxObjectBytes = Math.max(maxObjectBytes, objectBytes);
        }
        // Sizes are known only after a load, so each batch predicts the next; 0 means one large
        // object.
        batchOids =
            Math.clamp(
                LOAD_BATCH_BYTES / maxObjectBytes, 0, Math.min(2 * batch.length, LOAD_BATCH_OIDS));
      }
    }
  }

  private long transferSingly(ReadTransaction scan, long oid, Consumer<ArchivedObject> output) {
    synchronized (largeObjectLock) {
      // loadVersion would retain a copy of the references for read-ahead.
      return writeObject(scan.loadVersions(oid).getFirst(), output);
    }
  }

  /** Returns the object's size. */
  private static long writeObject(ObjectVersion version, Consumer<ArchivedObject> output) {
    ArchivedObject object =
        new ArchivedObject(
            version.oid(),
            version.data(),
            ReferenceList.wrapOids(
                ExportedRoots.appendKind(version.oid(), version.kind(), version.referencedOids())),
            version.referencesComplete(),
            (version.kind().isObject() ? version.kind() : ObjectKind.PLAIN).getCode());
    if (version.exists()) {
      output.accept(object);
    }
    return object.getSizeBytes();
  }
}
