package dev.tidemark.server.commit.admission;

import java.util.concurrent.TimeUnit;

/**
 * Spaces the commits of jobs while other commits arrive, so that those find the disks and the apply
 * threads idle for part of the time. A job that runs alone is not slowed. The commit scheduler owns
 * it.
 *
 * <p>The stores write in the background, so a job can saturate the disks at any share of the log's
 * time. Its share therefore shrinks while entries are late, and grows again afterwards.
 */
final class JobPacer {
  private static final long YIELD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Polls are coarser than small commits, so a turn up to this late shortens the next pause. */
  private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final double MIN_TIME_SHARE = 0.125;

  /** An entry is late after half of the latency that 99% of edits should keep. */
  private static final long MAX_LOG_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final int ENTRIES_PER_LATE_ENTRY = 100;
  private static final long SHARE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final double SHARE_DECREASE_FACTOR = 0.75;
  private static final double SHARE_INCREASE_FACTOR = 1.03;

  private final double maxTimeShare;
  private double timeShare;
  private long periodStartNanos;
  private int periodEntryCount;
  private int periodLateCount;
  private long nextTurnNanos;
  private long lastOtherCommitNanos;
  private long lastTurnNanos;

  /** The {@link ApplyWindow#getTotalWork} after the last turn. */
  private long lastTurnTotalWork;

  /** All its jobs together get up to {@code maxTimeShare} of the busiest stage's time. */
  JobPacer(double maxTimeShare, long nowNanos) {
    this.maxTimeShare = maxTimeShare;
    this.timeShare = maxTimeShare;
    this.periodStartNanos = nowNanos;
    this.nextTurnNanos = nowNanos;
    this.lastTurnNanos = nowNanos;
    this.lastOtherCommitNanos = nowNanos - YIELD_NANOS;
  }

  boolean isDue(long nowNanos) {
    return nowNanos - nextTurnNanos >= 0;
  }

  void recordOtherCommit(long nowNanos) {
    lastOtherCommitNanos = nowNanos;
  }

  /** Takes the result of {@link LogTimer#recordApplied} for each entry. */
  void recordLogDelay(long delayNanos, long nowNanos) {
    periodEntryCount++;
    periodLateCount += delayNanos > MAX_LOG_DELAY_NANOS ? 1 : 0;
    if (nowNanos - periodStartNanos < SHARE_PERIOD_NANOS) {
      return;
    }
    boolean isLate = periodLateCount * ENTRIES_PER_LATE_ENTRY > periodEntryCount;
    // Only a turn beside other commits sets lastTurnNanos.
    boolean isJobRunning = nowNanos - lastTurnNanos < YIELD_NANOS;
    double factor = isLate && isJobRunning ? SHARE_DECREASE_FACTOR : SHARE_INCREASE_FACTOR;
    timeShare = Math.clamp(timeShare * factor, MIN_TIME_SHARE, maxTimeShare);
    periodStartNanos = nowNanos;
    periodEntryCount = 0;
    periodLateCount = 0;
  }

  /**
   * Records that a job has logged what keeps the busiest stage busy for an estimated {@code
   * busyNanos}, and raises the term's work to {@code totalWork}.
   */
  void recordTurn(long busyNanos, long totalWork, long nowNanos) {
    if (nowNanos - lastOtherCommitNanos < YIELD_NANOS) {
      long lateNanos = Math.min(nowNanos - nextTurnNanos, MAX_CREDIT_NANOS);
      nextTurnNanos = nowNanos - lateNanos + (long) (busyNanos / timeShare);
      lastTurnNanos = nowNanos;
      lastTurnTotalWork = totalWork;
    }
  }

  /** Corrects an estimate that was too high: no stage was busy for longer than the turn took. */
  void recordAppliedWork(long appliedWork, long nowNanos) {
    if (appliedWork >= lastTurnTotalWork) {
      long maxIntervalNanos = (long) ((nowNanos - lastTurnNanos) / timeShare);
      nextTurnNanos = lastTurnNanos + Math.min(nextTurnNanos - lastTurnNanos, maxIntervalNanos);
    }
  }
}
