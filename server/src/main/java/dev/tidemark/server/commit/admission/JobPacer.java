package dev.tidemark.server.commit.admission;

import java.util.concurrent.TimeUnit;

/**
 * Spaces the commits of jobs while other commits arrive, so that those find the disks and the apply
 * threads idle for part of the time. A job that runs alone is not slowed. The commit scheduler owns
 * it.
 */
final class JobPacer {
  private static final long YIELD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Polls are coarser than small commits, so a turn up to this late shortens the next pause. */
  private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final double timeShare;
  private long nextTurnNanos;
  private long lastOtherCommitNanos;
  private long lastTurnNanos;

  /** The {@link ApplyWindow#getTotalWork} after the last turn. */
  private long lastTurnTotalWork;

  /** All its jobs together get {@code timeShare} of the busiest stage's time. */
  JobPacer(double timeShare, long nowNanos) {
    this.timeShare = timeShare;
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
