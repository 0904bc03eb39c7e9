package dev.tidemark.server.commit.admission;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.Message.ApplyProgress;
import dev.tidemark.protocol.Message.Refused;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds validated commits until the members can apply them soon (F2), and then lets them into the
 * log in a fair order (F3). The commit scheduler owns it, for one term.
 *
 * <p>The log is a FIFO queue, in which every commit and barrier waits for all earlier work. So a
 * <em>heavy</em> flow, which uses over a 16th of the members' time, may add only to a very short
 * backlog. The other flows pass it, up to a longer one.
 */
public final class ProposalQueue<T extends ProposalQueue.Commit> {
  private static final long MAX_HEAVY_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final long MAX_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Stops all commits while the estimates are far too low, as when cold work begins. */
  private static final long MAX_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final int HEAVY_SHARE_DIVISOR = 16;
  private static final int MAX_SMALL_WORK = 1000;

  /** A flow is heavy once it is this far ahead of its share. */
  private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** While other commits arrive, all batch commits together get a quarter of the time. */
  private static final int BATCH_SHARE_DIVISOR = 4;

  private static final long BATCH_YIELD_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_UNSATURATED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MIN_POLL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** What the queue must know of a commit. */
  public interface Commit {
    /** Returns its work, in the units of {@link ApplyWindow}. */
    long work();

    /** Returns whether it is logged in parts, to which the caller adds its work. */
    boolean isStaged();
  }

  private static final class Usage {
    /** When the flow's past commits are within its share. */
    long endNanos;

    Usage(long nowNanos) {
      endNanos = nowNanos;
    }
  }

  final ServiceClock serviceClock;
  private final FairQueue<T, Usage> queue;
  private final ApplyWindow window;
  private final AdmissionStatistics statistics;
  private long nextBatchNanos;
  private long lastNormalCommitNanos;

  /** {@code onShed} gets a commit that has waited too long and will not be logged. */
  public ProposalQueue(
      long term,
      int primaryId,
      Scheduler scheduler,
      AdmissionStatistics statistics,
      BiConsumer<T, Refused> onShed) {
    long nowNanos = scheduler.getNanos();
    this.serviceClock = new ServiceClock(nowNanos);
    this.queue =
        new FairQueue<>(
            scheduler, serviceClock, statistics, () -> new Usage(scheduler.getNanos()), onShed);
    this.window = new ApplyWindow(term, primaryId, nowNanos);
    this.statistics = statistics;
    this.nextBatchNanos = nowNanos;
    this.lastNormalCommitNanos = nowNanos - BATCH_YIELD_NANOS;
  }

  public void addCommit(FlowKey key, T commit, long nowNanos) {
    queue.addItem(key, commit.work(), commit, nowNanos);
  }

  public boolean isEmpty() {
    return !queue.hasReadyFlow();
  }

  /** Removes the next commit that may be logged now, or returns null. */
  public @Nullable T pollCommit(boolean acceptsStaged, long nowNanos) {
    if (isEmpty() || !isWindowOpen(nowNanos)) {
      return null;
    }
    boolean acceptsHeavy = window.getBacklogNanos(nowNanos) <= MAX_HEAVY_BACKLOG_NANOS;
    for (FairQueue.Flow<T, Usage> flow : queue.getReadyFlows()) {
      boolean mayStart =
          flow.key.batch()
              ? acceptsHeavy && nowNanos - nextBatchNanos >= 0
              : acceptsHeavy || isLight(flow, nowNanos);
      if (mayStart && (acceptsStaged || !flow.getFirstItem().isStaged())) {
        return serveFlow(flow, nowNanos);
      }
    }
    return null;
  }

  /** Returns whether the log may take any work now. */
  public boolean isWindowOpen(long nowNanos) {
    return window.getBacklogNanos(nowNanos) <= MAX_BACKLOG_NANOS
        && window.getLagNanos(nowNanos) <= MAX_LAG_NANOS;
  }

  /** Returns when to poll again if no report arrives before. */
  public long getPollDelayNanos(long nowNanos) {
    long backlogNanos = window.getBacklogNanos(nowNanos);
    long delayNanos =
        window.getLagNanos(nowNanos) > MAX_LAG_NANOS
            ? MAX_BACKLOG_NANOS
            : backlogNanos
                - (backlogNanos > MAX_BACKLOG_NANOS ? MAX_BACKLOG_NANOS : MAX_HEAVY_BACKLOG_NANOS);
    return Math.clamp(delayNanos, MIN_POLL_DELAY_NANOS, MAX_BACKLOG_NANOS);
  }

  /** Adds the {@code work} of a part of a staged commit to the entry that is being built. */
  public void addStagedWork(long work, long nowNanos) {
    window.addWork(work, nowNanos);
  }

  /** Ends the entry that is being built. */
  public void recordEntry(long sequence, long nowNanos) {
    window.recordEntry(sequence, nowNanos);
  }

  public void recordProgress(ApplyProgress report, long nowNanos) {
    window.recordProgress(report, nowNanos);
    statistics.applyBacklogNanos.set(window.getBacklogNanos(nowNanos));
  }

  /** Empties the queue at the end of the term, and returns its commits. */
  public List<T> removeAllCommits() {
    statistics.applyBacklogNanos.set(0);
    return queue.removeAllItems();
  }

  /**
   * Returns whether a flow has enough on its way to the log with {@code pendingWork}: its share of
   * a full backlog, or a commit that already waits here.
   */
  boolean isSaturatedBy(FlowKey key, long pendingWork, long nowNanos) {
    return window.estimateNanos(pendingWork) * Math.max(1, queue.getReadyFlowCount())
            > MAX_BACKLOG_NANOS
        || queue.getWaitNanos(key, nowNanos) > MAX_UNSATURATED_WAIT_NANOS;
  }

  /** While a member is late, estimates may be far too low, which matters for larger commits. */
  private boolean isLight(FairQueue.Flow<T, Usage> flow, long nowNanos) {
    return flow.state.endNanos - nowNanos <= MAX_BURST_NANOS
        && (flow.getFirstItem().work() <= MAX_SMALL_WORK
            || window.getLagNanos(nowNanos) <= MAX_BACKLOG_NANOS);
  }

  private T serveFlow(FairQueue.Flow<T, Usage> flow, long nowNanos) {
    T commit = queue.serveFlow(flow, nowNanos);
    long applyNanos = window.estimateNanos(commit.work());
    flow.state.endNanos =
        nowNanos
            + Math.clamp(flow.state.endNanos - nowNanos, 0, 2 * MAX_BURST_NANOS)
            + HEAVY_SHARE_DIVISOR * applyNanos;
    if (!flow.key.batch()) {
      lastNormalCommitNanos = nowNanos;
    } else if (nowNanos - lastNormalCommitNanos < BATCH_YIELD_NANOS) {
      // Polls are coarser than small commits, so a late turn shortens the next pause.
      long lateNanos = Math.min(nowNanos - nextBatchNanos, MIN_POLL_DELAY_NANOS);
      nextBatchNanos = nowNanos - lateNanos + BATCH_SHARE_DIVISOR * applyNanos;
    }
    if (!commit.isStaged()) {
      window.addWork(commit.work(), nowNanos);
    }
    return commit;
  }
}
