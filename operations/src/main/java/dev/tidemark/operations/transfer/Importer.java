package dev.tidemark.operations.transfer;

import dev.tidemark.client.Change;
import dev.tidemark.client.ConflictException;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.References;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.operations.Parallel;
import dev.tidemark.operations.Progress;
import dev.tidemark.operations.archive.Archive;
import dev.tidemark.operations.archive.ArchivedObject;
import dev.tidemark.operations.transfer.ExportManifest.Part;
import dev.tidemark.protocol.ImportMarker;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.roaringbitmap.longlong.Roaring64Bitmap;

/**
 * Creates the objects of an export under their own OIDs, between the creation and the deletion of
 * the {@link ImportMarker}. Only an import can write meanwhile. The marker names the export once it
 * is certain that the database has no other objects, so a resumed run skips the objects that exist.
 */
final class Importer {
  private static final int BATCH_BYTES = 400 << 10;
  private static final int BATCH_OBJECTS = 2000;
  private static final byte[] UNCONFIRMED = "unconfirmed".getBytes(StandardCharsets.UTF_8);

  /**
   * What one run did.
   *
   * @param missingTargetCount how many OIDs the export refers to but has no object for
   */
  record Result(long createdCount, long missingTargetCount) {}

  private final TidemarkClient client;
  private final Archive archive;
  private final ExportManifest manifest;
  private final int concurrency;
  private final LongAdder createdCount = new LongAdder();

  // Guarded by this object's monitor while parts are read.
  private final Roaring64Bitmap presentOids = new Roaring64Bitmap();
  private final Roaring64Bitmap exportedOids = new Roaring64Bitmap();
  private final Roaring64Bitmap referencedOids = new Roaring64Bitmap();

  Importer(TidemarkClient client, Archive archive, int concurrency) throws IOException {
    this.client = client;
    this.archive = archive;
    this.manifest = ExportManifest.readFrom(archive);
    this.concurrency = concurrency;
  }

  Result importObjects() {
    if (!manifest.isComplete()) {
      throw new CommandException(
          ExitCode.USAGE, "The export is incomplete; run 'tidemark export' again to finish it");
    }
    // The marker takes the database out of service, so all that can be refused is refused first.
    archive.verifyFiles(manifest.parts().stream().map(Part::file).toList());
    byte[] source =
        ("export " + UUID.nameUUIDFromBytes(Json.encode(manifest)))
            .getBytes(StandardCharsets.UTF_8);
    if (Arrays.equals(loadMarker().data(), UNCONFIRMED)) {
      deleteMarker();
    }
    ObjectVersion marker;
    long listedTid;
    try (Transaction transaction = client.beginLatest()) {
      listedTid = transaction.getSnapshotTid();
      marker = transaction.loadVersion(ImportMarker.OID);
      client.listOids(transaction.getSnapshotTid(), 0, ImportMarker.OID).forEach(presentOids::add);
    }
    boolean resumed = marker.exists();
    if (resumed && !Arrays.equals(marker.data(), source)) {
      throw new CommandException(
          ExitCode.IN_USE,
          "The database holds an unfinished import of other data; import needs a new database");
    }
    if (resumed || presentOids.isEmpty() || !compareWithPresentObjects()) {
      client.claimOids(manifest.nextOid() - 1);
      long markerTid =
          resumed ? marker.startTid() : createMarker(marker.startTid(), listedTid, source);
      forEachBatch("Importing", batch -> createObjects(batch, markerTid, resumed));
      deleteMarker();
    }
    referencedOids.andNot(exportedOids);
    return new Result(createdCount.sum(), referencedOids.getLongCardinality());
  }

  /** Returns the marker's TID, or refuses a database that was written after {@code listedTid}. */
  private long createMarker(long readTid, long listedTid, byte[] source) {
    long unconfirmedTid = storeMarker(readTid, UNCONFIRMED);
    Change first;
    try (Stream<Change> changes = client.changesSince(listedTid)) {
      first = changes.findFirst().orElseThrow();
    }
    if (first.tid() != unconfirmedTid) {
      deleteMarker();
      throw createOtherDataError(first.oids()[0]);
    }
    return storeMarker(unconfirmedTid, source);
  }

  private ObjectVersion loadMarker() {
    try (Transaction transaction = client.beginLatest()) {
      return transaction.loadVersion(ImportMarker.OID);
    }
  }

  private long storeMarker(long readTid, byte[] data) {
    return client
        .begin()
        .setLabel("import")
        .storeIfCurrent(ImportMarker.OID, readTid, data, References.of())
        .commit();
  }

  private void deleteMarker() {
    client.begin().setLabel("import").delete(ImportMarker.OID).commit();
  }

  /** Refuses a database with objects that are not the export's. Returns whether it has them all. */
  private boolean compareWithPresentObjects() {
    forEachBatch("Comparing", this::compareObjects);
    Roaring64Bitmap otherOids = presentOids.clone();
    otherOids.andNot(exportedOids);
    if (!otherOids.isEmpty()) {
      throw createOtherDataError(otherOids.first());
    }
    return presentOids.getLongCardinality() == exportedOids.getLongCardinality();
  }

  private void compareObjects(List<ArchivedObject> batch) {
    List<ArchivedObject> objects = selectObjects(batch, true);
    try (ReadTransaction transaction = client.beginRead()) {
      transaction.setCacheAdmission(false);
      List<ObjectVersion> stored =
          transaction.loadVersions(objects.stream().mapToLong(ArchivedObject::oid).toArray());
      for (int index = 0; index < objects.size(); index++) {
        if (!Arrays.equals(stored.get(index).data(), objects.get(index).data())) {
          throw createOtherDataError(objects.get(index).oid());
        }
      }
    }
  }

  private void createObjects(List<ArchivedObject> batch, long markerTid, boolean resumed) {
    List<ArchivedObject> objects = selectObjects(batch, false);
    if (objects.isEmpty()) {
      return;
    }
    try (Transaction transaction = client.begin()) {
      transaction.setLabel("import").allowDanglingReferences().setCacheAdmission(false);
      transaction.checkCurrent(ImportMarker.OID, markerTid);
      for (ArchivedObject object : objects) {
        byte[] data = object.data();
        if (data == null) {
          throw new IllegalArgumentException("object " + object.oid() + " has no data");
        }
        transaction.create(
            object.oid(),
            data,
            object.referencesComplete() ? References.of(object.references()) : References.UNKNOWN);
      }
      transaction.commit();
      createdCount.add(objects.size());
    } catch (ConflictException conflict) {
      // An interrupted run may have had this batch in flight when its objects were listed.
      if (!resumed || !areAllPresent(objects)) {
        throw createOtherDataError(conflict.getOids()[0]);
      }
    } catch (IllegalArgumentException invalid) {
      throw new CommandException(
          ExitCode.CORRUPTION, "The export has an invalid object: " + invalid.getMessage());
    }
  }

  private boolean areAllPresent(List<ArchivedObject> objects) {
    return objects.stream()
        .mapToLong(ArchivedObject::oid)
        .allMatch(oid -> client.listOids(client.getLastTid(), oid, oid + 1).count() == 1);
  }

  /** Records the OIDs and references of {@code batch}, and filters it by {@link #presentOids}. */
  private synchronized List<ArchivedObject> selectObjects(
      List<ArchivedObject> batch, boolean present) {
    for (ArchivedObject object : batch) {
      exportedOids.add(object.oid());
      referencedOids.add(object.references());
    }
    return batch.stream().filter(object -> presentOids.contains(object.oid()) == present).toList();
  }

  private void forEachBatch(String activity, Consumer<List<ArchivedObject>> action) {
    Progress progress = new Progress(activity, manifest.parts().size());
    Parallel.map(
            manifest.parts().stream(),
            concurrency,
            part -> {
              archive.readRecords(
                  part.file(),
                  ArchivedObject.class,
                  objects -> {
                    while (objects.hasNext()) {
                      action.accept(takeBatch(objects));
                    }
                  });
              return part;
            })
        .forEach(_ -> progress.advance(1));
  }

  private static List<ArchivedObject> takeBatch(Iterator<ArchivedObject> objects) {
    List<ArchivedObject> batch = new ArrayList<>();
    for (long size = 0; objects.hasNext() && size < BATCH_BYTES && batch.size() < BATCH_OBJECTS; ) {
      batch.add(objects.next());
      size += batch.getLast().getSizeBytes();
    }
    return batch;
  }

  private static CommandException createOtherDataError(long oid) {
    return new CommandException(
        ExitCode.IN_USE,
        "The database holds other data at OID %s; import needs a new database".formatted(oid));
  }
}
