package dev.tidemark.operations.transfer;

import dev.tidemark.client.Change;
import dev.tidemark.client.ConflictException;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.References;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.internal.InternalTransaction;
import dev.tidemark.protocol.ImportMarker;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.roaringbitmap.longlong.Roaring64Bitmap;

/** Takes a database out of service for an import with the {@link ImportMarker}, and back. */
final class ImportTarget {
  /**
   * A marker that names its export.
   *
   * @param allocatedEndOid applications may hold lower OIDs from before the import
   * @param admitsNodes whether the import may create the nodes of maps with their kind
   */
  record Marker(long tid, long allocatedEndOid, boolean admitsNodes) {}

  private static final byte[] UNCONFIRMED = "unconfirmed".getBytes(StandardCharsets.UTF_8);

  private final TidemarkClient client;

  ImportTarget(TidemarkClient client) {
    this.client = client;
  }

  /** Lists the objects at {@code snapshotTid} or later; 0 thus includes every deleted object. */
  Roaring64Bitmap listOids(long snapshotTid) {
    Roaring64Bitmap oids = new Roaring64Bitmap();
    client.listOids(snapshotTid, 0, ImportMarker.OID).forEach(oids::addLong);
    oids.removeLong(Limits.ACCESS_POLICY_OID);
    return oids;
  }

  void deleteUnconfirmedMarker() {
    try (Transaction transaction = client.beginLatest()) {
      ObjectVersion marker = transaction.loadVersion(ImportMarker.OID);
      if (Arrays.equals(marker.data(), UNCONFIRMED)) {
        beginMarkerDeletion(marker.startTid()).commit();
      }
    }
  }

  /** Creates the marker, or refuses a database that was written after {@code listedTid}. */
  Marker createMarker(long readTid, long listedTid, String source, boolean admitsNodes) {
    long unconfirmedTid = storeMarker(readTid, UNCONFIRMED, ObjectKind.PLAIN);
    Change first;
    try (Stream<Change> changes = client.changesSince(listedTid)) {
      first =
          changes
              .filter(
                  change -> !Arrays.equals(change.oids(), new long[] {Limits.ACCESS_POLICY_OID}))
              .findFirst()
              .orElseThrow();
    }
    if (first.tid() != unconfirmedTid) {
      beginMarkerDeletion(unconfirmedTid).commit();
      throw createOtherDataError(first.oids()[0]);
    }
    // The marker has stopped all allocations, and the import has not claimed anything yet.
    long allocatedEndOid = client.claimOids(0);
    byte[] data = (source + " " + allocatedEndOid).getBytes(StandardCharsets.UTF_8);
    ObjectKind kind = admitsNodes ? ImportMarker.NODE_ADMITTING_KIND : ObjectKind.PLAIN;
    return new Marker(storeMarker(unconfirmedTid, data, kind), allocatedEndOid, admitsNodes);
  }

  /** Decodes the marker of an earlier run, and refuses it unless it names {@code source}. */
  static Marker decodeMarker(ObjectVersion stored, String source) {
    String text = new String(Objects.requireNonNull(stored.data()), StandardCharsets.UTF_8);
    // Release 0.2 stored only the source.
    Matcher matcher = Pattern.compile(Pattern.quote(source) + "(?: (\\d{1,13}))?").matcher(text);
    if (!matcher.matches()) {
      throw new CommandException(
          ExitCode.IN_USE,
          "The database holds an unfinished import of other data; import needs a new database");
    }
    return new Marker(
        stored.startTid(),
        matcher.group(1) == null ? 0 : Long.parseLong(matcher.group(1)),
        stored.kind() == ImportMarker.NODE_ADMITTING_KIND);
  }

  /**
   * Deletes the marker and creates {@code clientState}, provided that the database has exactly
   * {@code exportedOids}.
   */
  void completeImport(long markerTid, Roaring64Bitmap exportedOids, Optional<byte[]> clientState) {
    // The transaction precedes the listing, so a restore after the listing fails its commit.
    try (Transaction deletion = beginMarkerDeletion(markerTid)) {
      Roaring64Bitmap differingOids = listOids(deletion.getSnapshotTid());
      differingOids.xor(exportedOids);
      if (!differingOids.isEmpty()) {
        throw createRestoreError();
      }
      clientState.ifPresent(
          data -> deletion.storeIfCurrent(Limits.CLIENT_STATE_OID, 0, data, References.of()));
      deletion.commit();
    }
  }

  /** Deletes the marker, unless an object was written after it. */
  void cancelImportIfEmpty(long markerTid) {
    Roaring64Bitmap oids = listOids(0);
    if (oids.stream()
        .boxed()
        .gather(Gatherers.windowFixed(Limits.MAX_REQUEST_OIDS))
        .anyMatch(batch -> isAnyWrittenAfter(batch, markerTid))) {
      return;
    }
    try (Transaction deletion = beginMarkerDeletion(markerTid)) {
      // The vote's lock on the marker excludes the batches that are still in flight.
      deletion.vote();
      client.beginLatest().close();
      if (listOids(0).getLongCardinality() == oids.getLongCardinality()) {
        deletion.finish();
      }
    }
  }

  /** Loads are refused and the change log may have expired, but a conflict reports current TIDs. */
  private boolean isAnyWrittenAfter(List<Long> oids, long markerTid) {
    try (Transaction probe = beginBatch(markerTid)) {
      oids.forEach(oid -> probe.checkCurrent(oid, markerTid));
      probe.vote();
      return true;
    } catch (ConflictException conflict) {
      return conflict.getOids().length != oids.size()
          || Arrays.stream(conflict.getCurrentTids()).anyMatch(tid -> tid > markerTid);
    }
  }

  /** Begins a transaction that commits only while the marker of {@code markerTid} exists. */
  Transaction beginBatch(long markerTid) {
    Transaction transaction = client.begin();
    transaction.setLabel(ImportMarker.LABEL).allowDanglingReferences().setCacheAdmission(false);
    return transaction.checkCurrent(ImportMarker.OID, markerTid);
  }

  private long storeMarker(long readTid, byte[] data, ObjectKind kind) {
    Transaction transaction = client.begin().setLabel(ImportMarker.LABEL);
    InternalTransaction.fromTransaction(transaction)
        .runProtectedWrites(
            kind,
            () -> transaction.storeIfCurrent(ImportMarker.OID, readTid, data, References.of()));
    return transaction.commit();
  }

  private Transaction beginMarkerDeletion(long markerTid) {
    Transaction transaction = client.beginLatest().setLabel(ImportMarker.LABEL);
    InternalTransaction.fromTransaction(transaction)
        .runProtectedWrites(
            ObjectKind.PLAIN, () -> transaction.deleteIfCurrent(ImportMarker.OID, markerTid));
    return transaction;
  }

  static CommandException createRestoreError() {
    return new CommandException(
        ExitCode.FAILURE,
        "A restore or another import has changed the database during this import; repeat it");
  }

  static CommandException createOtherDataError(long oid) {
    return new CommandException(
        ExitCode.IN_USE,
        "The database holds other data at OID %s; import needs a new database".formatted(oid));
  }
}
