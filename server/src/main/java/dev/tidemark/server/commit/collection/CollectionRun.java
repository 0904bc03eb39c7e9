package dev.tidemark.server.commit.collection;

import dev.tidemark.protocol.BlobManifest;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.GarbageReport;
import dev.tidemark.protocol.GarbageReport.Phase;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Write;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.StoreReader;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One garbage collection on the primary (G1 to G3). The commit scheduler owns it, and lends its
 * {@link GarbageSearch} to one background step at a time.
 *
 * <pre>
 * mark -&gt; await a request -&gt; guard the candidates -&gt; await the open votes
 *      -&gt; mark what was used -&gt; retire -&gt; sweep
 * </pre>
 *
 * <p>Every vote either ends before the last marking reads the commits, or is validated under the
 * guard. So the retirement never has to be repeated, and it delays only votes that use a candidate.
 *
 * <p>A sweep whose retired set is damaged has left unknown objects with deleted targets. It then
 * repeats the run, whose garbage includes them, and delays the votes that use an unmarked object.
 */
final class CollectionRun {
  private static final Logger LOGGER = LoggerFactory.getLogger(CollectionRun.class);
  private static final long VOTE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long RECOVERY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final byte[] NO_METADATA = {};

  private final CollectionContext context;
  private final StoreReader store;
  private BitmapMemory memory = new BitmapMemory();
  private long runId;
  private boolean blobsOnly;
  private GarbageReport report;
  private @Nullable Refused refusal;

  /** Whether the marking stops after its current step. Later phases always complete. */
  private boolean paused;

  /** The step that the next request starts. */
  private @Nullable Runnable pausedStep;

  /**
   * Starts the marking that replaces a damaged retired set. Null while no damaged one is stored.
   */
  private @Nullable Runnable recovery;

  CollectionRun(CollectionContext context, long runId, long snapshotTid) {
    this.context = context;
    this.store = context.getStore();
    this.runId = runId;
    report = new GarbageReport(Phase.MARKING, snapshotTid, 0, 0, 0, 0, 0);
  }

  void startMarking(GarbageOptions options) {
    blobsOnly = options.blobsOnly();
    GarbageSearch search = new GarbageSearch(context, memory, options, report.snapshotTid());
    completePass(search, options.dryRun() ? this::finish : () -> awaitRequest(search));
  }

  /**
   * Continues the sweep of an earlier primary. No vote passes until its set is read.
   *
   * @param oldestTid gives the oldest snapshot at which a marking can start
   */
  void resumeSweep(LongSupplier oldestTid) {
    report = report.withPhase(Phase.SWEEPING);
    context.guard().guardCandidates(_ -> true);
    long lastTid = context.getState().getLastTid();
    long retiredTid = store.getCurrentTid(GarbageOptions.FIRST_RETIRED_SET_OID);
    blobsOnly = RetiredSet.hasOnlyBlobs(store, retiredTid);
    context.runInBackground(
        () -> {
          try {
            RetiredSet set = RetiredSet.readFrom(store, lastTid, memory);
            return () -> startSweep(set, retiredTid);
          } catch (DamagedRecordException damage) {
            LOGGER.error(
                "The retired set is damaged, so the marking is repeated: {}", damage.getMessage());
            long snapshotTid =
                RetiredSet.findSnapshotTid(context.validation().changeLog(), retiredTid);
            return () -> {
              recovery =
                  () -> repeatMarking(Math.max(snapshotTid, oldestTid.getAsLong()), retiredTid);
              recovery.run();
            };
          }
        });
  }

  private void repeatMarking(long snapshotTid, long retiredTid) {
    try (BitmapMemory _ = memory) {
      memory = new BitmapMemory();
      report = new GarbageReport(Phase.MARKING, snapshotTid, 0, 0, 0, 0, 0);
      // The run that retired the set has passed the checks that these options omit.
      GarbageSearch search =
          new GarbageSearch(
              context, memory, GarbageOptions.createForPack(snapshotTid, blobsOnly), snapshotTid);
      context
          .guard()
          .guardCandidates(oid -> !search.isMarked(oid) && mayBeRetired(oid, retiredTid));
      completePass(search, () -> guardCandidates(search));
    }
  }

  /** No commit but the sweep has written a retired object since {@code retiredTid}. */
  private boolean mayBeRetired(long oid, long retiredTid) {
    long tid = store.getCurrentTid(oid);
    return tid > 0 ? tid < retiredTid : -tid > retiredTid;
  }

  long getRunId() {
    return runId;
  }

  GarbageReport getReport() {
    return report;
  }

  @Nullable Refused getRefusal() {
    return refusal;
  }

  boolean hasEnded() {
    return report.phase() == Phase.DONE;
  }

  /** Returns whether it has stopped between two steps, and can be dropped. */
  boolean isPaused() {
    return paused && pausedStep != null;
  }

  void pauseMarking() {
    paused = recovery == null;
  }

  /** Call it for each request that awaits the run. */
  void resumeMarking() {
    paused = false;
    Runnable step = pausedStep;
    if (step != null) {
      pausedStep = null;
      step.run();
    }
  }

  private void completePass(GarbageSearch search, Runnable onComplete) {
    Phase phase = report.phase();
    if (paused && phase == Phase.MARKING) {
      pausedStep = () -> completePass(search, onComplete);
      return;
    }
    runStep(
        () -> {
          boolean complete = search.advancePass();
          GarbageReport progress = search.createReport(phase);
          return () -> {
            report = progress;
            if (complete) {
              onComplete.run();
            } else {
              completePass(search, onComplete);
            }
          };
        });
  }

  /** Like {@link CollectionContext#runInBackground}, for work that reads at the snapshot. */
  private void runStep(Supplier<Runnable> work) {
    long snapshotTid = report.snapshotTid();
    context.runInBackground(
        () -> {
          Runnable next;
          try {
            next = work.get();
          } catch (Marker.RefusalException e) {
            next = () -> fail(ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage()));
          } catch (DamagedRecordException | UncheckedIOException e) {
            context.validation().damagedRecordCount().increment();
            next = () -> fail(ErrorCode.DAMAGED_RECORD, String.valueOf(e.getMessage()));
          }
          // The reads are arbitrary if a trim of the history has passed the snapshot.
          Refused tooOld = context.getState().findSnapshotError(snapshotTid);
          return tooOld == null ? next : () -> fail(tooOld.code(), tooOld.reason());
        });
  }

  /** A caller that has stopped during the marking sends no further request. */
  private void awaitRequest(GarbageSearch search) {
    if (report.garbageCount() == 0) {
      finish();
    } else {
      pausedStep = () -> guardCandidates(search);
    }
  }

  private void guardCandidates(GarbageSearch search) {
    report = report.withPhase(Phase.RETIRING);
    context.guard().guardCandidates(search.getGarbageOids()::containsOid);
    awaitVotes(context.voteBarrier().get(), search);
  }

  private void awaitVotes(BooleanSupplier haveEnded, GarbageSearch search) {
    if (haveEnded.getAsBoolean()) {
      search.startCatchUp();
      completePass(search, () -> prepareRetirement(search.getGarbageOids()));
    } else {
      context.runAfter(VOTE_POLL_NANOS, () -> awaitVotes(haveEnded, search));
    }
  }

  private void prepareRetirement(OidBitmap garbageOids) {
    if (garbageOids.isEmpty() && recovery == null) {
      finish();
      return;
    }
    context.guard().guardCandidates(garbageOids::containsOid);
    RetiredSet set = new RetiredSet(runId, report, garbageOids);
    runStep(
        () -> {
          List<Write> writes = set.encodeWrites(context.heapBytes());
          // A damaged set may have more objects than its replacement.
          writes.addAll(createDeletes(RetiredSet.streamStoredOids(store).skip(writes.size())));
          if (blobsOnly) {
            writes.add(RetiredSet.createBlobsOnlyWrite());
          }
          return () -> retireGarbage(set, writes);
        });
  }

  private void retireGarbage(RetiredSet set, List<Write> writes) {
    commitWrites(
        GarbageOptions.LABEL,
        set.encodeMetadata(),
        writes,
        reply -> {
          if (reply instanceof Saved saved) {
            startSweep(set, saved.tid());
          } else if (reply instanceof Refused(ErrorCode code, String reason, _)
              && (code == ErrorCode.DISK_FULL || code == ErrorCode.INVALID_REQUEST)) {
            fail(code, reason);
          } else {
            context.runAfter(RETRY_DELAY_NANOS, () -> retireGarbage(set, writes));
          }
        });
  }

  private void startSweep(RetiredSet set, long retiredTid) {
    recovery = null;
    refusal = null;
    runId = set.runId();
    report = set.report().withPhase(Phase.SWEEPING);
    context.guard().guardRetired(set.oids()::containsOid, retiredTid);
    sweepFrom(set.oids(), 0);
  }

  private void sweepFrom(OidBitmap retiredOids, long firstOid) {
    context.runInBackground(
        () -> {
          LongArrayList oids = retiredOids.listOids(firstOid, context.getSweepStepOids());
          if (oids.isEmpty()) {
            return this::deleteRetiredSet;
          }
          // Chunks have their own label, so that the readers of changes can skip them.
          List<Write> chunkDeletes =
              createDeletes(
                  oids.longStream()
                      .filter(oid -> store.getCurrentKind(oid) == ObjectKind.BLOB_CHUNK));
          if (!chunkDeletes.isEmpty()) {
            return () ->
                commitUntilSaved(
                    BlobManifest.LABEL, chunkDeletes, () -> sweepFrom(retiredOids, firstOid));
          }
          List<Write> deletes =
              createDeletes(oids.longStream().filter(oid -> store.getCurrentTid(oid) > 0));
          Runnable next =
              () -> {
                report = report.withProgress(Phase.SWEEPING, report.sweptCount() + oids.size());
                sweepFrom(retiredOids, oids.getLong(oids.size() - 1) + 1);
              };
          return deletes.isEmpty()
              ? next
              : () -> commitUntilSaved(GarbageOptions.LABEL, deletes, next);
        });
  }

  private void deleteRetiredSet() {
    commitUntilSaved(
        GarbageOptions.LABEL, createDeletes(RetiredSet.streamAllOids(store)), this::finish);
  }

  private static List<Write> createDeletes(LongStream oids) {
    return oids.mapToObj(oid -> new Write(oid, Write.BLIND, null)).toList();
  }

  private void commitUntilSaved(String label, List<Write> writes, Runnable onSaved) {
    commitWrites(
        label,
        NO_METADATA,
        writes,
        reply -> {
          if (reply instanceof Saved) {
            onSaved.run();
          } else {
            context.runAfter(RETRY_DELAY_NANOS, () -> commitUntilSaved(label, writes, onSaved));
          }
        });
  }

  /** Within its term, a commit that is not reported as saved never will be. */
  private void commitWrites(
      String label, byte[] metadata, List<Write> writes, Consumer<PrimaryReply> reply) {
    context.guard().exemptWrites(writes);
    context
        .committer()
        .commitWrites(
            label, metadata, writes, outcome -> context.runAfter(0, () -> reply.accept(outcome)));
  }

  private void fail(ErrorCode code, String reason) {
    if (recovery == null) {
      refusal = new Refused(code, "Nothing was collected. " + reason);
      finish();
      return;
    }
    refusal =
        new Refused(code, "The marking that replaces a damaged retired set failed. " + reason);
    LOGGER.error(
        "{}. Commits that use an unmarked object wait for its repetition", refusal.reason());
    report = report.withPhase(Phase.SWEEPING); // It holds no history until then.
    context.runAfter(RECOVERY_DELAY_NANOS, recovery);
  }

  /** Ends the run. No background step may be running, as is the case while it is paused. */
  void finish() {
    context.guard().releaseObjects();
    memory.close();
    pausedStep = null;
    report = report.withPhase(Phase.DONE);
  }
}
