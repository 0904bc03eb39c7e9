package dev.tidemark.server.session;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.DescribeObjects;
import dev.tidemark.protocol.Message.ObjectDescriptions;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.ObjectDescription;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.StoreReader;
import dev.tidemark.storage.VersionPart;
import dev.tidemark.tree.NodeLimits;
import java.io.UncheckedIOException;
import java.util.Arrays;

/** Answers {@link DescribeObjects}. It may wait for the disk, except for current versions. */
final class ObjectDescriber {
  /** An envelope's checksum, and the byte with its kind. */
  private static final int PREFIX_BYTES = Integer.BYTES + 1;

  private ObjectDescriber() {}

  static Message describeObjects(DescribeObjects request, long sentTid, SessionContext context) {
    long tid = request.snapshotTid();
    if (tid > sentTid) {
      return new Refused(
          ErrorCode.INVALID_REQUEST, "Snapshot %s is above TID %s".formatted(tid, sentTid));
    }
    StoreReader store = context.environment().store();
    Message reply;
    try {
      reply =
          new ObjectDescriptions(
              Arrays.stream(request.oids())
                  .mapToObj(oid -> describeObject(store, oid, tid))
                  .toList());
    } catch (DamagedRecordException | UncheckedIOException failure) {
      reply = new Refused(ErrorCode.DAMAGED_RECORD, String.valueOf(failure.getMessage()));
    }
    Refused tooOld = context.state().get().findSnapshotError(tid);
    return tooOld != null ? tooOld : reply;
  }

  private static ObjectDescription describeObject(StoreReader store, long oid, long snapshotTid) {
    // The TID is read last, so that a write in between shows as a version after the snapshot.
    ObjectKind kind = store.getCurrentKind(oid);
    long sizeBytes = store.estimateLoadBytes(oid, Long.MAX_VALUE);
    long currentTid = store.getCurrentTid(oid);
    if (Math.abs(currentTid) <= snapshotTid) {
      if (sizeBytes == NodeLimits.MAX_NODE_BYTES && kind.isObject()) {
        sizeBytes = measureDelta(store, oid, snapshotTid);
      }
      return new ObjectDescription(
          oid, Math.abs(currentTid), kind, currentTid > 0 ? (int) Math.max(1, sizeBytes) : 0);
    }
    VersionPart part = store.loadPart(oid, snapshotTid, 0, PREFIX_BYTES);
    if (part != null) {
      return new ObjectDescription(
          oid, part.startTid(), Envelope.getKind(part.bytes()), part.totalBytes());
    }
    Version version = store.load(oid, snapshotTid);
    byte[] envelope = version.envelope();
    return envelope == null
        ? new ObjectDescription(oid, version.startTid(), ObjectKind.PLAIN, 0)
        : new ObjectDescription(
            oid, version.startTid(), Envelope.getKind(envelope), envelope.length);
  }

  /** The index has only an upper bound for a delta, which would make a client's batches small. */
  private static int measureDelta(StoreReader store, long oid, long snapshotTid) {
    try {
      Version version = store.loadIfResident(oid, snapshotTid);
      byte[] envelope = version == null ? null : version.envelope();
      return envelope == null ? NodeLimits.MAX_NODE_BYTES : envelope.length;
    } catch (DamagedRecordException | UncheckedIOException _) {
      return NodeLimits.MAX_NODE_BYTES; // A load repairs or reports it.
    }
  }
}
