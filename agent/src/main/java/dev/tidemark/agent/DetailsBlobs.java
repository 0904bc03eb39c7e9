package dev.tidemark.agent;

import dev.tidemark.agent.WorkerChannel.Status;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.References;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.internal.InternalTransaction;
import dev.tidemark.protocol.BlobManifest;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.ObjectKind;
import java.nio.ByteBuffer;

/**
 * The blobs that keep a transaction's user, description and extension for as long as one of its
 * records exists. A record's reference list ends with the OID of that blob, twice, or with its own
 * OID, twice, if the three are empty.
 */
final class DetailsBlobs {
  private static final long[] NO_CHUNKS = {};

  private DetailsBlobs() {}

  static void createBlob(Transaction transaction, long oid, byte[] details) {
    BlobManifest manifest =
        new BlobManifest(details.length, Limits.MAX_METADATA_BYTES, NO_CHUNKS, details);
    byte[] data = Envelope.getData(manifest.encodeEnvelope());
    InternalTransaction.fromTransaction(transaction)
        .runProtectedWrites(
            ObjectKind.BLOB, () -> transaction.storeIfCurrent(oid, 0, data, References.of()));
  }

  /** The reply is empty if {@code record} has no details, and otherwise their TID and bytes. */
  static ByteBuffer createReply(ObjectVersion record, ReadTransaction transaction) {
    long[] oids = record.referencedOids();
    if (oids.length < 2 || oids[oids.length - 1] != oids[oids.length - 2]) {
      return WorkerChannel.createReply(Status.OK, 0);
    }
    long detailsOid = oids[oids.length - 1];
    if (detailsOid == record.oid()) {
      return WorkerChannel.createReply(record.startTid());
    }
    ObjectVersion blob = transaction.loadVersion(detailsOid);
    byte[] data = blob.data();
    if (data == null || blob.kind() != ObjectKind.BLOB || blob.referencedOids().length > 0) {
      return WorkerChannel.createReply(Status.OK, 0);
    }
    byte[] details = BlobManifest.decode(data, NO_CHUNKS).inlineData();
    return WorkerChannel.createReply(Status.OK, Long.BYTES + details.length)
        .putLong(blob.startTid())
        .put(details);
  }
}
