package dev.tidemark.operations.transfer;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.References;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.internal.InternalTransaction;
import dev.tidemark.operations.archive.Archive;
import dev.tidemark.operations.archive.ArchivedObject;
import dev.tidemark.operations.transfer.ImportTarget.Marker;
import dev.tidemark.protocol.ImportMarker;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.OidGaps;
import dev.tidemark.protocol.OidRange;
import dev.tidemark.server.access.AccessPolicy;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.tree.ExportedRoots;
import dev.tidemark.tree.NodeCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.roaringbitmap.longlong.Roaring64Bitmap;

/**
 * Creates the objects of an export under their own OIDs, between the creation and the deletion of
 * the {@link ImportMarker}. Only an import can write meanwhile. The marker names the export once it
 * is certain that the database has no other objects, so a resumed run skips the objects that exist.
 */
final class Importer {
  /**
   * What one run did.
   *
   * @param missingTargetCount how many OIDs the export refers to but has no object for
   */
  record Result(long createdCount, long missingTargetCount) {}

  /** Bounds the tombstones for the OIDs that the target has issued and the export lacks. */
  private static final long MAX_UNUSED_OID_COUNT = 1 << 24;

  private final TidemarkClient client;
  private final ExportManifest manifest;
  private final ExportReader reader;
  private final ImportTarget target;
  private final LongAdder createdCount = new LongAdder();
  private final LongAdder nodeDigest = new LongAdder();

  // Guarded by this object's monitor while parts are read.
  private final Roaring64Bitmap presentOids = new Roaring64Bitmap();
  private final Roaring64Bitmap exportedOids = new Roaring64Bitmap();
  private final Roaring64Bitmap referencedOids = new Roaring64Bitmap();
  private final Roaring64Bitmap protectedRootOids = new Roaring64Bitmap();

  Importer(TidemarkClient client, Archive archive, int concurrency) throws IOException {
    this.client = client;
    this.manifest = ExportManifest.readFrom(archive);
    this.reader =
        new ExportReader(archive, manifest.parts(), concurrency, Runtime.getRuntime().maxMemory());
    this.target = new ImportTarget(client);
  }

  /** Imports an export that has no access policy. */
  Result importObjects() {
    return importObjects(
        _ -> {
          throw new IllegalStateException("The export has an access policy, but no policyImporter");
        });
  }

  /** {@code policyImporter} gets the export's access policy, if any, before the first write. */
  Result importObjects(Consumer<AccessPolicy> policyImporter) {
    if (!manifest.isComplete()) {
      throw new CommandException(
          ExitCode.USAGE, "The export is incomplete; run 'tidemark export' again to finish it");
    }
    if (manifest.nextOid() >= Limits.END_CLIENT_OID) {
      throw new CommandException(
          ExitCode.USAGE,
          "The export's nextOid is %s; it must be below %s"
              .formatted(manifest.nextOid(), Limits.END_CLIENT_OID));
    }
    // The marker takes the database out of service, so all that can be refused is refused first.
    Optional<byte[]> clientState = manifest.findClientState();
    reader.forEachBatch("Checking", this::inspectObjects);
    referencedOids.andNot(exportedOids);
    String source = "export " + manifest.computeId();
    target.deleteUnconfirmedMarker();
    ObjectVersion storedMarker;
    long listedTid;
    Roaring64Bitmap deletedOids;
    try (Transaction transaction = client.beginLatest()) {
      listedTid = transaction.getSnapshotTid();
      storedMarker = transaction.loadVersion(ImportMarker.OID);
      deletedOids = target.listOids(0);
      presentOids.or(target.listOids(listedTid));
      deletedOids.andNot(presentOids);
    }
    boolean resumed = storedMarker.exists();
    Marker marker = resumed ? ImportTarget.decodeMarker(storedMarker, source) : null;
    try {
      checkOidsAreWritable(deletedOids);
      if (marker == null && (presentOids.isEmpty() || !compareWithPresentObjects())) {
        checkAllocatedOidCount();
        manifest.findAccessPolicy().ifPresent(policyImporter);
        boolean isUnwritten =
            LongStream.concat(presentOids.stream(), deletedOids.stream())
                .noneMatch(oid -> oid < Limits.END_CLIENT_OID);
        marker =
            target.createMarker(
                storedMarker.startTid(), listedTid, source, isUnwritten && hasUnmodifiedNodes());
      }
      if (marker != null) {
        client.claimOids(computeHighestClaimedOid());
        writeObjects(marker, deletedOids, resumed);
      }
    } catch (CommandException | RefusedException refusal) {
      try {
        if (marker != null) {
          target.cancelImportIfEmpty(marker.tid());
        }
      } catch (TidemarkException failure) {
        refusal.addSuppressed(failure);
      }
      throw refusal;
    }
    if (marker != null) {
      target.completeImport(marker.tid(), exportedOids, clientState);
    }
    return new Result(createdCount.sum(), referencedOids.getLongCardinality());
  }

  private boolean hasUnmodifiedNodes() {
    long exportedDigest =
        manifest.parts().stream().mapToLong(ExportManifest.Part::nodeDigest).sum();
    return exportedDigest != 0 && nodeDigest.sum() == exportedDigest;
  }

  private void inspectObjects(List<ArchivedObject> batch) {
    recordObjects(batch);
    nodeDigest.add(batch.stream().mapToLong(NodeDigest::computeDigest).sum());
  }

  /** Records the OIDs and references of {@code batch}, and refuses an invalid object. */
  private synchronized void recordObjects(List<ArchivedObject> batch) {
    for (ArchivedObject object : batch) {
      long oid = object.oid();
      if (oid < 0 || oid >= manifest.nextOid() || exportedOids.contains(oid)) {
        throw createInvalidObjectError(
            "OID %s is repeated, or not in [0, %s)".formatted(oid, manifest.nextOid()));
      }
      if (requireData(object).length > Limits.MAX_OBJECT_BYTES) {
        throw createInvalidObjectError(
            "object %s exceeds %s bytes".formatted(oid, Limits.MAX_OBJECT_BYTES));
      }
      if (object.references().streamOids().anyMatch(each -> each < 0 || each > Limits.MAX_OID)) {
        throw createInvalidObjectError(
            "object %s refers to an OID outside [0, %s]".formatted(oid, Limits.MAX_OID));
      }
      if (!ObjectKind.isKnownCode(object.kind())
          || !ObjectKind.fromCode(object.kind()).isStored()) {
        throw createInvalidObjectError("object %s has the kind %s".formatted(oid, object.kind()));
      }
      if (object.kind() == ObjectKind.MAP_DESCRIPTOR.getCode()) {
        protectedRootOids.addLong(oid + 1);
      }
      exportedOids.addLong(oid);
      referencedOids.add(object.references().streamOids().toArray());
    }
  }

  private void checkOidsAreWritable(Roaring64Bitmap deletedOids) {
    OidGaps gaps = client.getOidGaps();
    exportedOids.forEach(
        oid -> {
          if (deletedOids.contains(oid) || gaps.containsOid(oid)) {
            throw new CommandException(
                ExitCode.IN_USE,
                "The database has %s OID %s of the export; import needs a new database"
                    .formatted(gaps.containsOid(oid) ? "skipped" : "deleted", oid));
          }
        });
  }

  /** Includes the missing targets that the source had not issued, up to the limit of claims. */
  private long computeHighestClaimedOid() {
    return Math.max(
        manifest.nextOid() - 1,
        referencedOids.stream().filter(oid -> oid <= Limits.MAX_CLAIMED_OID).max().orElse(0));
  }

  private void checkAllocatedOidCount() {
    long allocatedCount =
        listAllocatedRanges(client.claimOids(0)).stream().mapToLong(OidRange::countOids).sum();
    if (allocatedCount - exportedOids.getLongCardinality() > MAX_UNUSED_OID_COUNT) {
      throw new CommandException(
          ExitCode.IN_USE,
          "The database has already issued %s OIDs of the export's range; import needs a new database"
              .formatted(allocatedCount));
    }
  }

  /** Returns the OIDs below {@code allocatedEndOid} that the source has issued too. */
  private List<OidRange> listAllocatedRanges(long allocatedEndOid) {
    return client.getOidGaps().listIssuedRanges(0, Math.min(allocatedEndOid, manifest.nextOid()));
  }

  private void writeObjects(Marker marker, Roaring64Bitmap deletedOids, boolean resumed) {
    long markerTid = marker.tid();
    reader.forEachBatch("Importing", batch -> createObjects(batch, marker, resumed));
    // An application may hold one of these OIDs from before the import. A deletion is permanent, so
    // the references stay dangling, also those that the export does not list.
    Roaring64Bitmap absentOids = referencedOids.clone();
    listAllocatedRanges(marker.allocatedEndOid())
        .forEach(range -> absentOids.addRange(range.firstOid(), range.endOidExclusive()));
    absentOids.andNot(exportedOids);
    long highestOid = computeHighestClaimedOid();
    OidGaps gaps = client.getOidGaps();
    absentOids.stream()
        .filter(oid -> oid != TidemarkClient.ROOT_OID && oid <= highestOid)
        .filter(oid -> !deletedOids.contains(oid) && !gaps.containsOid(oid))
        .boxed()
        .gather(Gatherers.windowFixed(ExportReader.BATCH_OBJECTS))
        .forEach(
            oids ->
                commitBatch(
                    oids, markerTid, resumed, transaction -> oids.forEach(transaction::delete)));
  }

  /** Refuses a database with objects that are not the export's. Returns whether it has them all. */
  private boolean compareWithPresentObjects() {
    reader.forEachBatch("Comparing", this::compareObjects);
    Roaring64Bitmap otherOids = presentOids.clone();
    otherOids.andNot(exportedOids);
    boolean isComplete =
        presentOids.getLongCardinality() - otherOids.getLongCardinality()
            == exportedOids.getLongCardinality();
    if (isComplete && !manifest.clientState().isEmpty()) {
      otherOids.removeLong(Limits.CLIENT_STATE_OID); // The import's last commit has created it.
    }
    if (!otherOids.isEmpty()) {
      throw ImportTarget.createOtherDataError(otherOids.first());
    }
    return isComplete;
  }

  private void compareObjects(List<ArchivedObject> batch) {
    List<ArchivedObject> objects = selectObjects(batch, true);
    try (ReadTransaction transaction = client.beginRead()) {
      transaction.setCacheAdmission(false);
      List<ObjectVersion> stored =
          transaction.loadVersions(objects.stream().mapToLong(ArchivedObject::oid).toArray());
      for (int index = 0; index < objects.size(); index++) {
        if (!Arrays.equals(stored.get(index).data(), objects.get(index).data())) {
          throw ImportTarget.createOtherDataError(objects.get(index).oid());
        }
      }
    }
  }

  private void createObjects(List<ArchivedObject> batch, Marker marker, boolean resumed) {
    List<ArchivedObject> objects = selectObjects(batch, false);
    List<Long> oids = objects.stream().map(ArchivedObject::oid).toList();
    Consumer<Transaction> addWrites =
        transaction ->
            objects.forEach(object -> createObject(object, marker.admitsNodes(), transaction));
    if (!oids.isEmpty() && commitBatch(oids, marker.tid(), resumed, addWrites)) {
      createdCount.add(oids.size());
    }
  }

  /**
   * Unless {@code keepsNodes}, a node becomes a plain object, whose map the servers verify (M0).
   */
  private void createObject(ArchivedObject object, boolean keepsNodes, Transaction transaction) {
    byte[] data = requireData(object);
    long[] oids = object.references().streamOids().toArray();
    ObjectKind kind = ObjectKind.fromCode(object.kind());
    if (!keepsNodes && !kind.isObject()) {
      oids = ExportedRoots.appendKind(object.oid(), kind, oids);
      kind = ObjectKind.PLAIN;
    }
    if (kind.isObject() && isProtectedNode(data, oids)) {
      kind = ObjectKind.PROTECTED;
    }
    References references = object.referencesComplete() ? References.of(oids) : References.UNKNOWN;
    if (kind != ObjectKind.PLAIN) {
      InternalTransaction.fromTransaction(transaction)
          .runProtectedWrites(kind, () -> transaction.create(object.oid(), data, references));
    } else {
      transaction.create(object.oid(), data, references);
    }
  }

  /**
   * The nodes of an index stay objects until the first operation on their map. The last reference
   * of an exported node is its root.
   */
  private boolean isProtectedNode(byte[] data, long[] referencedOids) {
    return referencedOids.length > 0
        && NodeCodec.isNode(ByteBuffer.wrap(data))
        && isProtectedRoot(referencedOids[referencedOids.length - 1]);
  }

  private synchronized boolean isProtectedRoot(long oid) {
    return protectedRootOids.contains(oid);
  }

  /** Returns false if an interrupted run has already written {@code oids}. */
  private boolean commitBatch(
      List<Long> oids, long markerTid, boolean resumed, Consumer<Transaction> addWrites) {
    try (Transaction transaction = target.beginBatch(markerTid)) {
      addWrites.accept(transaction);
      transaction.commit();
      return true;
    } catch (ConflictException conflict) {
      if (LongStream.of(conflict.getOids()).anyMatch(oid -> oid == ImportMarker.OID)) {
        throw ImportTarget.createRestoreError();
      }
      // An interrupted run may have had this batch in flight when its objects were listed.
      if (!resumed
          || !oids.stream().allMatch(oid -> client.listOids(0, oid, oid + 1).count() == 1)) {
        throw ImportTarget.createOtherDataError(conflict.getOids()[0]);
      }
      return false;
    } catch (IllegalArgumentException invalid) {
      throw createInvalidObjectError(String.valueOf(invalid.getMessage()));
    }
  }

  private synchronized List<ArchivedObject> selectObjects(
      List<ArchivedObject> batch, boolean present) {
    return batch.stream().filter(object -> presentOids.contains(object.oid()) == present).toList();
  }

  private static byte[] requireData(ArchivedObject object) {
    byte[] data = object.data();
    if (data == null) {
      throw createInvalidObjectError("object " + object.oid() + " has no data");
    }
    return data;
  }

  private static CommandException createInvalidObjectError(String reason) {
    return new CommandException(ExitCode.CORRUPTION, "The export has an invalid object: " + reason);
  }
}
