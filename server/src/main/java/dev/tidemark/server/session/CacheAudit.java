package dev.tidemark.server.session;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Audit;
import dev.tidemark.protocol.Message.AuditResult;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.DamagedRecordException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares a sample of a client's cache with the store. It blocks. */
final class CacheAudit {
  private static final Logger LOG = LoggerFactory.getLogger(CacheAudit.class);

  private CacheAudit() {}

  static Message run(Audit audit, String clientName, SessionContext context, long maxTid) {
    long[] oids = audit.oids();
    Refused error = LoadQueue.findError(audit.snapshotTid(), oids, maxTid);
    if (error != null) {
      return error;
    }
    if (audit.startTids().length != oids.length || audit.checksums().length != oids.length) {
      return new Refused(ErrorCode.INVALID_REQUEST, "The arrays of an audit differ in length");
    }
    LongArrayList mismatchedOids = new LongArrayList();
    for (int index = 0; index < oids.length; index++) {
      Version version;
      try {
        version = context.environment().store().load(oids[index], audit.snapshotTid());
      } catch (DamagedRecordException | UncheckedIOException e) {
        return new Refused(ErrorCode.DAMAGED_RECORD, e.toString());
      }
      if (version.startTid() != audit.startTids()[index]
          || !hasChecksum(version.envelope(), audit.checksums()[index])) {
        mismatchedOids.add(oids[index]);
      }
    }
    Refused tooOld = context.state().get().findSnapshotError(audit.snapshotTid());
    if (tooOld != null) {
      return tooOld;
    }
    if (!mismatchedOids.isEmpty()) {
      context.counters().cacheFaults.increment();
      LOG.error(
          "Cache fault: client {} holds wrong versions of objects {}",
          clientName.replaceAll("\\p{Cntrl}", "?"),
          mismatchedOids);
    }
    return new AuditResult(mismatchedOids.toLongArray());
  }

  /** A client may cache the compressed or the plain form. */
  private static boolean hasChecksum(byte @Nullable [] envelope, int checksum) {
    return envelope == null
        ? checksum == 0
        : checksum == Envelope.getChecksum(envelope)
            || checksum == Envelope.getChecksum(Compression.expand(envelope));
  }
}
