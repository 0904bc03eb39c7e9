package dev.tidemark.client.blocking;

import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.ConflictException;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.client.core.ClientCore;
import dev.tidemark.client.core.WritableSnapshot;
import dev.tidemark.client.session.Generation;
import dev.tidemark.client.session.SnapshotPoint;
import dev.tidemark.protocol.BlobManifest;
import dev.tidemark.protocol.OidRange;
import dev.tidemark.protocol.UploadManifest;
import dev.tidemark.protocol.Write;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Saves the chunks of one upload, with several commits in flight (B1). Confined to the writing
 * thread.
 *
 * <p>Each commit depends on the version of the upload object, so none succeeds once that is marked
 * as expired. Nobody else creates the chunks' OIDs, so a commit whose outcome is unknown is simply
 * repeated: a conflict on a chunk means that it was saved.
 */
final class ChunkUploader {
  private static final int MAX_COMMITS_IN_FLIGHT = 4;
  private static final int MAX_RANGE_OIDS = 4096;
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * The writes of one commit.
   *
   * @param uploadEnvelope the next version of the upload object, or null to read-check it
   */
  private record Part(long firstOid, List<byte[]> envelopes, byte @Nullable [] uploadEnvelope) {}

  private record SentPart(Part part, CompletableFuture<Long> outcome) {}

  private final ClientCore core;
  private final Duration retryTimeout;
  private final Queue<SentPart> sentParts = new ArrayDeque<>();
  private final List<OidRange> ranges = new ArrayList<>();
  private final LongArrayList chunkOids = new LongArrayList();

  /** A discarded cache may mean another history, which lacks some of the saved chunks. */
  private final Generation generation;

  private long uploadOid;
  private long uploadTid = Write.CREATE;
  private long nextOid;
  private long endOid;

  ChunkUploader(ClientCore core, Duration retryTimeout) {
    this.core = core;
    this.retryTimeout = retryTimeout;
    generation = awaitWithRetries(core.chooseSnapshot(), core::chooseSnapshot).generation();
  }

  /** Starts the commit of {@code envelopes}. Only the last call may have fewer than the first. */
  void sendChunks(List<byte[]> envelopes) {
    boolean needsRange = nextOid == endOid;
    while (sentParts.size() >= (needsRange ? 1 : MAX_COMMITS_IN_FLIGHT)) {
      awaitOldestPart();
    }
    Part part =
        new Part(
            needsRange ? addRange(envelopes.size()) : nextOid,
            envelopes,
            needsRange ? new UploadManifest(false, ranges).encodeEnvelope() : null);
    envelopes.forEach(_ -> chunkOids.add(nextOid++));
    sentParts.add(new SentPart(part, startCommit(part)));
    if (needsRange) {
      awaitAllParts();
    }
  }

  void awaitAllParts() {
    while (!sentParts.isEmpty()) {
      awaitOldestPart();
    }
  }

  long[] listChunkOids() {
    return chunkOids.toLongArray();
  }

  /** Makes the commit of {@code transaction} take over the chunks, or fail if they expired (B2). */
  void deleteUploadObject(BlockingTransaction transaction) {
    generation.checkCurrent();
    transaction.deleteIfCurrent(uploadOid, uploadTid);
  }

  /** Marks the upload as expired, without waiting. If that fails, the servers' timeout does it. */
  void expireUpload() {
    sentParts.clear();
    if (uploadTid != Write.CREATE) {
      byte[] envelope = new UploadManifest(true, ranges).encodeEnvelope();
      var _ = startCommit(new Part(0, List.of(), envelope));
    }
  }

  /** Doubles the number of OIDs, so that few are wasted and the upload object is rarely written. */
  private long addRange(int partChunkCount) {
    int oidCount = Math.clamp(chunkOids.size(), partChunkCount, MAX_RANGE_OIDS);
    boolean isFirst = ranges.isEmpty();
    int allocatedCount = isFirst ? oidCount + 1 : oidCount;
    nextOid =
        awaitWithRetries(
            core.allocateOids(allocatedCount),
            () -> {
              generation.checkCurrent();
              return core.allocateOids(allocatedCount);
            });
    if (isFirst) {
      uploadOid = nextOid++;
    }
    endOid = nextOid + oidCount;
    ranges.add(new OidRange(nextOid, endOid));
    return nextOid;
  }

  private CompletableFuture<Long> startCommit(Part part) {
    long readTid = uploadTid;
    return core.chooseSnapshot().thenCompose(point -> commitPart(part, readTid, point));
  }

  private CompletableFuture<Long> commitPart(Part part, long readTid, SnapshotPoint point) {
    generation.checkCurrent();
    WritableSnapshot transaction = core.openTransaction(point);
    transaction.setCacheAdmission(false);
    transaction.setBatch(true);
    transaction.setLabel(BlobManifest.LABEL);
    if (part.uploadEnvelope() == null) {
      transaction.checkCurrent(uploadOid, readTid);
    } else {
      transaction.write(uploadOid, readTid, part.uploadEnvelope());
    }
    for (int index = 0; index < part.envelopes().size(); index++) {
      transaction.write(part.firstOid() + index, Write.CREATE, part.envelopes().get(index));
    }
    return transaction.commit();
  }

  private void awaitOldestPart() {
    SentPart sent = sentParts.remove();
    long savedTid = awaitSavedTid(sent.part(), sent.outcome());
    if (sent.part().uploadEnvelope() != null) {
      uploadTid = savedTid;
    }
  }

  private long awaitSavedTid(Part part, CompletableFuture<Long> firstOutcome) {
    try {
      return awaitWithRetries(
          firstOutcome,
          () -> {
            generation.checkCurrent();
            return startCommit(part);
          });
    } catch (ConflictException conflict) {
      return findEarlierTid(part, conflict);
    }
  }

  /** Every call of the upload waits here. An exception of {@code repetition} itself is final. */
  private <T> T awaitWithRetries(
      CompletableFuture<T> firstResult, Supplier<CompletableFuture<T>> repetition) {
    return awaitWithRetries(firstResult, repetition, retryTimeout, System::nanoTime);
  }

  /**
   * {@code retryTimeout} starts at the first failure, since a transfer may take longer by itself.
   */
  static <T> T awaitWithRetries(
      CompletableFuture<T> firstResult,
      Supplier<CompletableFuture<T>> repetition,
      Duration retryTimeout,
      LongSupplier nanoClock) {
    Long firstFailureNanos = null;
    for (CompletableFuture<T> result = firstResult; ; result = repetition.get()) {
      try {
        return Futures.await(result);
      } catch (UnavailableException | CommitOutcomeUnknownException | SnapshotTooOldException e) {
        long nowNanos = nanoClock.getAsLong();
        if (firstFailureNanos == null) {
          firstFailureNanos = nowNanos;
        }
        if (nowNanos - firstFailureNanos >= retryTimeout.toNanos()) {
          throw new UnavailableException(
              "The upload saved nothing for retryTimeout=%s. %s"
                  .formatted(retryTimeout, e.getMessage()));
        }
        LockSupport.parkNanos(RETRY_DELAY_NANOS);
      }
    }
  }

  /** If reclamation has deleted the chunk instead, the next commit conflicts on the upload. */
  private long findEarlierTid(Part part, ConflictException conflict) {
    long[] oids = conflict.getOids();
    for (int index = 0; index < oids.length; index++) {
      if (oids[index] == part.firstOid()) {
        return conflict.getCurrentTids()[index];
      }
    }
    throw new TidemarkException(
        "Upload %s saved nothing for history.max_snapshot_age, and has expired. Start a new upload"
            .formatted(uploadOid),
        conflict);
  }
}
