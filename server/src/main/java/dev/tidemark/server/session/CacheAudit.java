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
import dev.tidemark.storage.ObjectStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a sample of a client's cache with the store. It runs in steps on the load executor. A
 * step ends at an object that needs more memory than the step has reserved.
 */
final class CacheAudit {
  /** The OID, TID and checksum of one sampled object. */
  static final int REQUEST_BYTES_PER_OID = 2 * Long.BYTES + Integer.BYTES;

  private static final Logger LOG = LoggerFactory.getLogger(CacheAudit.class);

  private final Audit audit;
  private final String clientName;
  private final SessionContext context;
  private final ReplyMemory memory;
  private final Consumer<Message> onReply;
  private final LongArrayList mismatchedOids = new LongArrayList();
  private int nextIndex;
  private long stepBytes = ReplyMemory.UNCOUNTED_BYTES;

  CacheAudit(
      Audit audit,
      String clientName,
      SessionContext context,
      ReplyMemory memory,
      Consumer<Message> onReply) {
    this.audit = audit;
    this.clientName = clientName;
    this.context = context;
    this.memory = memory;
    this.onReply = onReply;
  }

  /** Starts the audit, whose snapshot may be at most {@code maxTid}. */
  void startAudit(long maxTid) {
    long[] oids = audit.oids();
    Refused error = LoadQueue.findError(audit.snapshotTid(), oids, maxTid);
    if (error != null) {
      onReply.accept(error);
    } else if (audit.startTids().length != oids.length || audit.checksums().length != oids.length) {
      onReply.accept(
          new Refused(ErrorCode.INVALID_REQUEST, "The arrays of an audit differ in length"));
    } else {
      queueStep();
    }
  }

  private void queueStep() {
    memory.addRead(
        stepBytes,
        context.loadExecutor(),
        this::runStep,
        reply -> reply.ifPresentOrElse(onReply, this::queueStep));
  }

  /** Returns the reply, or nothing after raising {@link #stepBytes}. */
  private Optional<Message> runStep() {
    try {
      for (; nextIndex < audit.oids().length; nextIndex++) {
        if (!tryCompareObject(nextIndex)) {
          return Optional.empty();
        }
      }
    } catch (DamagedRecordException | UncheckedIOException e) {
      return Optional.of(new Refused(ErrorCode.DAMAGED_RECORD, e.toString()));
    }
    return Optional.of(createReply());
  }

  /** Returns false if the object needs a step with more memory. */
  private boolean tryCompareObject(int index) {
    long oid = audit.oids()[index];
    int checksum = audit.checksums()[index];
    ObjectStore store = context.environment().store();
    if (!requireMemory(store.estimateLoadBytes(oid, audit.snapshotTid()))) {
      return false;
    }
    Version version = store.load(oid, audit.snapshotTid());
    byte[] envelope = version.envelope();
    // A client may cache the compressed or the plain form.
    if (envelope != null && checksum != Envelope.getChecksum(envelope)) {
      if (!requireMemory((long) envelope.length + Compression.getExpandedBytes(envelope))) {
        return false;
      }
      envelope = Compression.expand(envelope);
    }
    if (version.startTid() != audit.startTids()[index]
        || checksum != (envelope == null ? 0 : Envelope.getChecksum(envelope))) {
      mismatchedOids.add(oid);
    }
    return true;
  }

  /** Returns whether this step has {@code sizeBytes}. If not, the next step will. */
  private boolean requireMemory(long sizeBytes) {
    boolean reserved = sizeBytes <= stepBytes;
    stepBytes = Math.max(stepBytes, sizeBytes);
    return reserved;
  }

  private Message createReply() {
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
}
