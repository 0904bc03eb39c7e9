package dev.tidemark.server.commit.collection;

import dev.tidemark.protocol.BlobManifest;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.UploadManifest;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.Write;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.StoreReader;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Deletes the uploads that were discarded or have saved nothing for a timeout, with their chunks
 * (B2). It first marks an upload as expired, which conflicts with the commit of its blob, so only
 * one of the two succeeds. All its state is in the store, so any primary continues the work.
 *
 * <p>One pass runs at a time. Its steps alternate between the commit scheduler and an executor.
 */
public final class UploadReclaimer {
  private static final int PASSES_PER_TIMEOUT = 6;

  /** Expiry follows the database's age, which advances once a second. */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A cluster whose primary often changes must still complete a pass. */
  private static final long MAX_FIRST_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final CollectionContext context;
  private final StoreReader store;
  private final Duration timeout;
  private final LongArrayFIFOQueue uploadOids = new LongArrayFIFOQueue();

  public UploadReclaimer(CollectionContext context, Duration timeout) {
    this.context = context;
    this.store = context.getStore();
    this.timeout = timeout;
  }

  public void start() {
    context.runAfter(Math.min(MAX_FIRST_DELAY_NANOS, getIntervalNanos()), () -> findUploads(0));
  }

  private long getIntervalNanos() {
    return Math.max(MIN_INTERVAL_NANOS, timeout.toNanos() / PASSES_PER_TIMEOUT);
  }

  private void findUploads(long firstOid) {
    context.runInBackground(
        () -> {
          long nextOid;
          try {
            nextOid = store.visitIndexPage(firstOid, this::addIfUpload);
          } catch (DamagedRecordException | UncheckedIOException _) {
            context.validation().damagedRecordCount().increment();
            return this::reclaimNext;
          }
          return nextOid == StoreReader.END_OF_INDEX
              ? this::reclaimNext
              : () -> findUploads(nextOid);
        });
  }

  private void addIfUpload(long oid, long tid, ObjectKind kind, long sizeBytes) {
    if (kind == ObjectKind.BLOB_UPLOAD) {
      uploadOids.enqueue(oid);
    }
  }

  private void reclaimNext() {
    if (uploadOids.isEmpty()) {
      context.runAfter(getIntervalNanos(), () -> findUploads(0));
      return;
    }
    long uploadOid = uploadOids.dequeueLong();
    context.runInBackground(
        () -> {
          List<Write> writes = planNextWrites(uploadOid);
          return writes.isEmpty() ? this::reclaimNext : () -> commitWrites(uploadOid, writes);
        });
  }

  /** After any failure, the upload is left to the next pass. */
  private void commitWrites(long uploadOid, List<Write> writes) {
    context
        .committer()
        .commitWrites(
            BlobManifest.LABEL,
            new byte[0],
            writes,
            reply -> {
              if (reply instanceof Saved) {
                uploadOids.enqueueFirst(uploadOid);
              }
              context.runAfter(0, this::reclaimNext);
            });
  }

  /** Returns the next commit that reclaims the upload, or nothing if it is in use or gone. */
  private List<Write> planNextWrites(long uploadOid) {
    Version version;
    try {
      version = store.load(uploadOid, context.getState().getLastTid());
    } catch (DamagedRecordException | UncheckedIOException _) {
      context.validation().damagedRecordCount().increment();
      return List.of();
    }
    byte[] envelope = version.envelope();
    if (envelope == null || Envelope.getKind(envelope) != ObjectKind.BLOB_UPLOAD) {
      return List.of();
    }
    UploadManifest upload = UploadManifest.decodeEnvelope(envelope);
    long readTid = Write.toExplicit(version.startTid());
    if (!upload.expired()) {
      long expiredTid = context.getState().getTimeline().getTidBefore(timeout);
      return version.startTid() <= expiredTid
              && upload.streamOids().allMatch(oid -> store.getCurrentTid(oid) <= expiredTid)
          ? List.of(new Write(uploadOid, readTid, upload.markExpired().encodeEnvelope()))
          : List.of();
    }
    List<Write> deletes =
        upload
            .streamOids()
            .filter(oid -> store.getCurrentKind(oid) == ObjectKind.BLOB_CHUNK)
            .limit(context.getSweepStepOids())
            .sorted()
            .distinct()
            .mapToObj(oid -> new Write(oid, Write.BLIND, null))
            .toList();
    return deletes.isEmpty() ? List.of(new Write(uploadOid, readTid, null)) : deletes;
  }
}
