package dev.tidemark.server.commit.collection;

import static dev.tidemark.protocol.GarbageOptions.FIRST_RETIRED_SET_OID;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.GarbageReport;
import dev.tidemark.protocol.GarbageReport.Phase;
import dev.tidemark.protocol.ImportMarker;
import dev.tidemark.protocol.Message.CollectGarbage;
import dev.tidemark.protocol.Message.GarbageStatus;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Tids;
import dev.tidemark.storage.StoreReader;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Answers the requests for garbage collection, and runs one {@link CollectionRun} at a time. The
 * commit scheduler owns it.
 *
 * <p>A client repeats its request until the run has ended. Without those repetitions the marking
 * pauses, and only a request after its end starts the retirement. So an interrupted command removes
 * nothing, and a request with the same options resumes it. A sweep always completes, also under a
 * later primary.
 */
public final class GarbageCollector {
  private static final long PAUSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A paused run holds the horizon, so it is dropped after this time. */
  private static final long DROP_TIMEOUT_NANOS = TimeUnit.HOURS.toNanos(1);

  private static final int MAX_REMEMBERED_REQUESTS = 64;

  private final CollectionContext context;
  private final StoreReader store;
  private final SequencedMap<Long, CollectionRun> runsById = new LinkedHashMap<>();
  private @Nullable CollectionRun run;

  /** Null for a sweep that an earlier primary began. */
  private @Nullable GarbageOptions runOptions;

  private long lastRequestNanos;

  /** The highest horizon that this primary has proposed, which may not be applied yet. */
  private long proposedHorizonTid;

  public GarbageCollector(CollectionContext context) {
    this.context = context;
    this.store = context.getStore();
  }

  /** Call it once the store has all commits of earlier terms, and before the first vote. */
  public void start() {
    if (hasReservedOids() && store.getCurrentTid(FIRST_RETIRED_SET_OID) > 0) {
      run = new CollectionRun(context, 0, 0);
      run.resumeSweep(this::findOldestRecoveryTid);
    }
  }

  /** Returns {@code horizonTid}, or the lower snapshot of a run. Call it once a second. */
  public long limitHorizon(long horizonTid) {
    CollectionRun active = findActiveRun();
    long idleNanos = getNanos() - lastRequestNanos;
    if (active != null && active.isPaused() && idleNanos > DROP_TIMEOUT_NANOS) {
      dropRun(active);
    } else if (active != null && active.getReport().phase() != Phase.SWEEPING) {
      if (idleNanos > PAUSE_TIMEOUT_NANOS) {
        active.pauseMarking();
      }
      horizonTid = Math.min(horizonTid, active.getReport().snapshotTid());
    }
    proposedHorizonTid = Math.max(proposedHorizonTid, horizonTid);
    return horizonTid;
  }

  /**
   * Keeps a run that nobody awaits from delaying a trim of the history up to {@code horizonTid}.
   */
  public void dropPausedRunBefore(long horizonTid) {
    CollectionRun active = findActiveRun();
    if (active != null && active.isPaused() && active.getReport().snapshotTid() < horizonTid) {
      dropRun(active);
    }
  }

  public PrimaryReply answerRequest(CollectGarbage request) {
    CollectionRun active = findActiveRun();
    CollectionRun own = runsById.get(request.runId());
    if (own == null && run != null && run.getRunId() == request.runId()) {
      own = run;
    } else if (own == null && active != null && request.options().equals(runOptions)) {
      own = active;
    } else if (own == null && active != null && !active.isPaused()) {
      return Objects.requireNonNullElse(
          active.getRefusal(), new GarbageStatus(active.getReport().withPhase(Phase.WAITING), 0));
    } else if (own == null) {
      Refused refusal = findStartRefusal(request);
      if (refusal != null) {
        return refusal;
      }
      if (active != null) {
        dropRun(active);
      }
      own = startRun(request);
    }
    runsById.putLast(request.runId(), own);
    if (runsById.size() > MAX_REMEMBERED_REQUESTS) {
      runsById.pollFirstEntry();
    }
    if (!own.hasEnded()) {
      lastRequestNanos = getNanos();
      own.resumeMarking();
    }
    Refused refusal = own.getRefusal();
    GarbageReport report = own.getReport();
    return refusal != null
        ? refusal
        : new GarbageStatus(report, own.hasEnded() ? context.getState().getLastTid() : 0);
  }

  private long getOldestTid() {
    // No snapshot before the end of an import is readable.
    return Math.max(
        Math.max(context.getState().getHorizonTid(), proposedHorizonTid),
        -store.getCurrentTid(ImportMarker.OID));
  }

  /** Commits wait for the replacement of a damaged retired set, so it takes any history it has. */
  private long findOldestRecoveryTid() {
    long floorTid =
        Math.max(store.getHistoryFloorTid(), context.validation().changeLog().getExactFloorTid());
    return Math.min(Math.max(getOldestTid(), floorTid), context.getState().getLastTid());
  }

  private long selectSnapshotTid(CollectGarbage request) {
    return Math.min(
        Math.max(request.options().snapshotTid(), getOldestTid()), context.getState().getLastTid());
  }

  private boolean requiresExpiredSnapshot(GarbageOptions options) {
    return options.snapshotTid() != 0
        && options.snapshotTid() < getOldestTid()
        && !options.acceptsLaterSnapshot();
  }

  private CollectionRun startRun(CollectGarbage request) {
    long snapshotTid = selectSnapshotTid(request);
    CollectionRun started = new CollectionRun(context, request.runId(), snapshotTid);
    run = started;
    runOptions = request.options();
    started.startMarking(request.options());
    return started;
  }

  private @Nullable Refused findStartRefusal(CollectGarbage request) {
    String reason = null;
    if (!hasReservedOids()) {
      reason = "The database has issued OID %s, which is reserved".formatted(FIRST_RETIRED_SET_OID);
    } else if (store.getCurrentTid(ImportMarker.OID) > 0) {
      reason = "An import into this database is unfinished";
    } else if (store.getCurrentTid(0) <= 0 && !request.options().blobsOnly()) {
      reason = "The root, object 0, does not exist, so every object would be garbage";
    } else if (requiresExpiredSnapshot(request.options())) {
      reason =
          "The retained history starts at TID %s (%s), so what was in use earlier is unknown. Choose a snapshot from that TID on, or a --keep that starts after that time"
              .formatted(getOldestTid(), Tids.toInstant(getOldestTid()));
    } else if (selectSnapshotTid(request) < store.getHistoryFloorTid()) {
      reason =
          ("A store copy has left the primary without the history before TID %s. Transfer the"
                  + " primary role to another server, or collect at a later snapshot")
              .formatted(store.getHistoryFloorTid());
    }
    return reason == null
        ? null
        : new Refused(ErrorCode.INVALID_REQUEST, "Nothing was collected. " + reason);
  }

  /** Release 0.1 could issue any OID. */
  private boolean hasReservedOids() {
    return context.getState().getNextOid() <= FIRST_RETIRED_SET_OID;
  }

  private void dropRun(CollectionRun paused) {
    runsById.values().removeIf(paused::equals);
    paused.finish();
    run = null;
  }

  private @Nullable CollectionRun findActiveRun() {
    return run == null || run.hasEnded() ? null : run;
  }

  private long getNanos() {
    return context.validation().scheduler().getNanos();
  }
}
