package dev.tidemark.server.commit.admission;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.Message.ApplyProgress;
import dev.tidemark.protocol.Message.Refused;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds validated commits until the members can apply them soon (F2), and then lets them into the
 * log in a fair order (F3). The commit scheduler owns it, for one term.
 *
 * <p>The log is a FIFO queue, in which every commit and barrier waits for all earlier work. So a
 * <em>heavy</em> flow, which uses over a 16th of the members' time, may add only to a very short
 * backlog. The other flows pass it, up to a longer one. A heavy flow of large commits is a
 * <em>job</em>, as is a flow of batch commits, and a {@link JobPacer} spaces their work. A heavy
 * flow of small commits may be a busy application server, so it is a job only while it has more
 * work than many other clients together.
 */
public final class ProposalQueue<T extends ProposalQueue.Commit> {
  private static final long MAX_HEAVY_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final long MAX_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Stops all commits while the estimates are far too low, as when cold work begins. */
  private static final long MAX_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A commit waits here with its locks, so light flows may keep it out only for this long. */
  private static final long MAX_HEAVY_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int HEAVY_SHARE_DIVISOR = 16;
  private static final int MAX_SMALL_WORK = 1000;

  /** A flow is heavy once it is this far ahead of its share. */
  private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A flow dominates once its work exceeds that of all others by this much. */
  private static final long MIN_DOMINANT_LEAD_WORK = 10_000;

  private static final int MIN_DOMINATED_CLIENT_COUNT = 8;
  private static final long CLIENT_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final double JOB_TIME_SHARE = 2 / 3.0;
  private static final double BATCH_TIME_SHARE = 0.25;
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

    /** By how much its recent work exceeded that of all others, as of {@link #servedWork}. */
    long leadWork;

    long servedWork;

    Usage(long nowNanos) {
      endNanos = nowNanos;
    }
  }

  final ServiceClock serviceClock;
  private final FairQueue<T, Usage> queue;
  private final ApplyWindow window;
  private final AdmissionStatistics statistics;
  private final LogTimer logTimer;
  private final JobPacer jobPacer;
  private final JobPacer batchPacer;
  private final ClientCounter clients;

  /** The work of all commits that have left the queue. */
  private long servedWork;

  /** The pacer of the commit that is being staged; null if it is no job's, or delays another. */
  private @Nullable JobPacer stagedPacer;

  /** The work of large commits in the entry that is being built. */
  private long openLargeWork;

  /** A job does not yield to the small commits of its own client. */
  private long lastSmallClientId;

  /** {@code onShed} gets a commit that has waited too long and will not be logged. */
  public ProposalQueue(
      long term,
      int primaryId,
      IntPredicate isVoter,
      Scheduler scheduler,
      AdmissionStatistics statistics,
      BiConsumer<T, Refused> onShed) {
    long nowNanos = scheduler.getNanos();
    this.serviceClock = new ServiceClock(nowNanos);
    this.queue =
        new FairQueue<>(
            scheduler, serviceClock, statistics, () -> new Usage(scheduler.getNanos()), onShed);
    this.window = new ApplyWindow(term, primaryId, isVoter, nowNanos);
    this.statistics = statistics;
    this.logTimer = new LogTimer(statistics.replicationLatency, nowNanos);
    this.jobPacer = new JobPacer(JOB_TIME_SHARE, nowNanos);
    this.batchPacer = new JobPacer(BATCH_TIME_SHARE, nowNanos);
    this.clients = new ClientCounter(MIN_DOMINATED_CLIENT_COUNT, CLIENT_PERIOD_NANOS, nowNanos);
  }

  public void addCommit(FlowKey key, T commit, long nowNanos) {
    queue.addItem(key, commit.work(), commit, nowNanos);
  }

  /** Removes a commit that will not be logged. Returns false if it has left the queue. */
  public boolean removeCommit(FlowKey key, Predicate<T> selector) {
    return queue.removeItem(key, selector);
  }

  public boolean isEmpty() {
    return !queue.hasReadyFlow();
  }

  /** Removes the next commit that may be logged now, or returns null. */
  public @Nullable T pollCommit(boolean acceptsStaged, long nowNanos) {
    if (isEmpty() || !isWindowOpen(nowNanos)) {
      return null;
    }
    boolean isBacklogShort = window.getBacklogNanos(nowNanos) <= MAX_HEAVY_BACKLOG_NANOS;
    for (FairQueue.Flow<T, Usage> flow : queue.getReadyFlows()) {
      JobPacer pacer = findPacer(flow, nowNanos);
      boolean acceptsHeavy =
          isBacklogShort || queue.getWaitNanos(flow.key, nowNanos) > MAX_HEAVY_WAIT_NANOS;
      boolean mayStart =
          pacer == null
              ? acceptsHeavy || isLight(flow, nowNanos)
              : acceptsHeavy && pacer.isDue(nowNanos);
      if (mayStart && (acceptsStaged || !flow.getFirstItem().isStaged())) {
        return serveFlow(flow, pacer, nowNanos);
      }
      if (mayStart && pacer == null) {
        stagedPacer = null;
      }
    }
    return null;
  }

  /**
   * Returns whether the next part of the staged commit may be logged. It may join an entry that has
   * other commands whatever the backlog is, or a steady stream of those could starve it.
   */
  public boolean acceptsPart(boolean joinsEntry, long nowNanos) {
    return (stagedPacer == null || stagedPacer.isDue(nowNanos))
        && (joinsEntry || isWindowOpen(nowNanos));
  }

  private boolean isWindowOpen(long nowNanos) {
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
    openLargeWork += work;
    addWork(work, stagedPacer, nowNanos);
  }

  /** Ends the entry that is being built. */
  public void recordEntry(long sequence, long nowNanos) {
    window.recordEntry(sequence, nowNanos);
    logTimer.recordProposed(openLargeWork, nowNanos);
    openLargeWork = 0;
  }

  /** Takes the primary's own report after each of its entries. */
  public void recordOwnProgress(ApplyProgress report, long nowNanos) {
    long logDelayNanos = logTimer.recordApplied(report.busyNanos(), nowNanos);
    jobPacer.recordLogDelay(logDelayNanos, nowNanos);
    batchPacer.recordLogDelay(logDelayNanos, nowNanos);
    recordProgress(report, nowNanos);
  }

  public void recordProgress(ApplyProgress report, long nowNanos) {
    window.recordProgress(report, nowNanos);
    jobPacer.recordAppliedWork(window.getAppliedWork(), nowNanos);
    batchPacer.recordAppliedWork(window.getAppliedWork(), nowNanos);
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

  private static boolean isHeavy(FairQueue.Flow<?, Usage> flow, long nowNanos) {
    return flow.state.endNanos - nowNanos > MAX_BURST_NANOS;
  }

  /** While a member is late, estimates may be far too low, which matters for larger commits. */
  private boolean isLight(FairQueue.Flow<T, Usage> flow, long nowNanos) {
    return !isHeavy(flow, nowNanos)
        && (flow.getFirstItem().work() <= MAX_SMALL_WORK
            || window.getLagNanos(nowNanos) <= MAX_BACKLOG_NANOS);
  }

  /** Returns null unless the flow is a job. Others may be waiting for a lock holder's commit. */
  private @Nullable JobPacer findPacer(FairQueue.Flow<T, Usage> flow, long nowNanos) {
    if (flow.key.batch()) {
      return batchPacer;
    }
    if (!isHeavy(flow, nowNanos) || flow.key.holdsLocks()) {
      return null;
    }
    if (flow.getFirstItem().work() > MAX_SMALL_WORK) {
      return flow.key.clientId() != lastSmallClientId ? jobPacer : null;
    }
    // Edits were late beside such a job at a third of the time, but not at a quarter.
    boolean dominates = getLeadWork(flow) > MIN_DOMINANT_LEAD_WORK && clients.hasManyClients();
    return dominates ? batchPacer : null;
  }

  private long getLeadWork(FairQueue.Flow<T, Usage> flow) {
    return Math.max(0, flow.state.leadWork - (servedWork - flow.state.servedWork));
  }

  private T serveFlow(FairQueue.Flow<T, Usage> flow, @Nullable JobPacer pacer, long nowNanos) {
    T commit = queue.serveFlow(flow, nowNanos);
    boolean isLarge = commit.work() > MAX_SMALL_WORK;
    flow.state.endNanos =
        nowNanos
            + Math.clamp(flow.state.endNanos - nowNanos, 0, 2 * MAX_BURST_NANOS)
            + HEAVY_SHARE_DIVISOR
                * (isLarge
                    ? estimateBusyNanos(commit.work())
                    : window.estimateNanos(commit.work()));
    flow.state.leadWork = Math.min(getLeadWork(flow) + commit.work(), 2 * MIN_DOMINANT_LEAD_WORK);
    servedWork += commit.work();
    flow.state.servedWork = servedWork;
    clients.recordClient(flow.key.clientId(), nowNanos);
    if (!flow.key.batch()) {
      batchPacer.recordOtherCommit(nowNanos);
    }
    if (pacer == null && !isLarge) {
      jobPacer.recordOtherCommit(nowNanos);
      lastSmallClientId = flow.key.clientId();
    }
    if (commit.isStaged()) {
      stagedPacer = pacer;
    } else {
      openLargeWork += isLarge ? commit.work() : 0;
      addWork(commit.work(), pacer, nowNanos);
    }
    return commit;
  }

  private void addWork(long work, @Nullable JobPacer pacer, long nowNanos) {
    window.addWork(work, nowNanos);
    if (pacer != null) {
      pacer.recordTurn(estimateBusyNanos(work), window.getTotalWork(), nowNanos);
    }
  }

  /** The log and apply work in parallel, so the slower one counts. */
  private long estimateBusyNanos(long work) {
    return Math.max(window.estimateNanos(work), logTimer.estimateNanos(work));
  }
}
