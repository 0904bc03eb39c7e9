package dev.tidemark.server.session;

import dev.tidemark.base.Escapes;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Audit;
import dev.tidemark.protocol.Message.AuditResult;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Version;
import dev.tidemark.server.session.read.VersionParts;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.VersionPart;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a sample of a client's cache with the store. Of a large object it reads only the start.
 */
final class CacheAudit {
  /** The OID, TID and checksum of one sampled object. */
  static final int REQUEST_BYTES_PER_OID = 2 * Long.BYTES + Integer.BYTES;

  private static final Logger LOG = LoggerFactory.getLogger(CacheAudit.class);

  private final Audit audit;
  private final String clientName;
  private final SessionContext context;

  CacheAudit(Audit audit, String clientName, SessionContext context) {
    this.audit = audit;
    this.clientName = clientName;
    this.context = context;
  }

  /**
   * Returns what is wrong with the audit, whose snapshot may be at most {@code maxTid}, or null.
   */
  @Nullable Refused findError(long maxTid) {
    long[] oids = audit.oids();
    if (audit.startTids().length != oids.length || audit.checksums().length != oids.length) {
      return new Refused(ErrorCode.INVALID_REQUEST, "The arrays of an audit differ in length");
    }
    return LoadQueue.findError(audit.snapshotTid(), oids, maxTid);
  }

  /** Returns the reply. It waits for the disk. */
  Message runAudit() {
    LongArrayList mismatchedOids = new LongArrayList();
    try {
      for (int index = 0; index < audit.oids().length; index++) {
        if (!mayMatch(audit.oids()[index], audit.startTids()[index], audit.checksums()[index])) {
          mismatchedOids.add(audit.oids()[index]);
        }
      }
    } catch (DamagedRecordException | UncheckedIOException e) {
      return new Refused(ErrorCode.DAMAGED_RECORD, e.toString());
    }
    return createReply(mismatchedOids);
  }

  private boolean mayMatch(long oid, long startTid, int checksum) {
    ObjectStore store = context.environment().store();
    if (store.estimateLoadBytes(oid, audit.snapshotTid()) <= ObjectStore.MAX_RESIDENT_BYTES) {
      Version version = store.load(oid, audit.snapshotTid());
      byte[] envelope = version.envelope();
      // A client may cache the compressed or the plain form.
      return version.startTid() == startTid
          && (envelope == null ? checksum == 0 : Compression.mayHaveChecksum(envelope, checksum));
    }
    VersionPart part = store.loadPart(oid, audit.snapshotTid(), 0, ObjectStore.MAX_RESIDENT_BYTES);
    // A part is unchecked, so only an intact record proves a mismatch of its bytes.
    return part == null
        || (part.startTid() == startTid
            && (Compression.mayHaveChecksum(part.bytes(), checksum) || !isIntact(store, oid)));
  }

  private boolean isIntact(ObjectStore store, long oid) {
    VersionParts parts = VersionParts.open(store, oid, audit.snapshotTid());
    return parts != null && parts.verifyChecksum();
  }

  private Message createReply(LongArrayList mismatchedOids) {
    Refused tooOld = context.state().get().findSnapshotError(audit.snapshotTid());
    if (tooOld != null) {
      return tooOld;
    }
    if (!mismatchedOids.isEmpty()) {
      context.counters().cacheFaults.increment();
      LOG.error(
          "Cache fault: client {} holds wrong versions of objects {}",
          Escapes.escapeText(clientName),
          mismatchedOids);
    }
    return new AuditResult(mismatchedOids.toLongArray());
  }
}
