package dev.tidemark.transport.socket;

import java.util.concurrent.TimeUnit;

/**
 * Suspends polling beside CPU-bound threads. There a poller that yields waits for a whole time
 * slice, whereas a sleeping thread would be woken ahead of them. A host that is merely well used
 * has some slow yields too, and is much slower without polling (journal/short-paths.md).
 *
 * <p>Any thread may use it. A race only loses a sample.
 */
final class CpuContention {
  /** A yield that takes longer has given another thread a time slice. */
  static final long MAX_YIELD_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  static final long MIN_SUSPENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  static final long MAX_SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The score rises if more than one wait in eight has a slow yield. */
  private static final int PENALTY = 7;

  private static final int MAX_SCORE = 8 * PENALTY;

  private int score;
  private long suspensionNanos = MIN_SUSPENSION_NANOS;
  private volatile long resumeNanos;

  CpuContention(long nowNanos) {
    resumeNanos = nowNanos;
  }

  boolean allowsPolling(long nowNanos) {
    return nowNanos - resumeNanos >= 0;
  }

  /** Records a wait in which every yield was fast. */
  void recordUncontendedWait() {
    int previousScore = score;
    if (previousScore > 0) {
      score = previousScore - 1;
    }
    if (previousScore == 1) {
      suspensionNanos = MIN_SUSPENSION_NANOS;
    }
  }

  /** Suspensions double while the contention lasts, so that few requests pay for probing it. */
  void recordContendedWait(long nowNanos) {
    score = Math.min(score + PENALTY, MAX_SCORE);
    if (score == MAX_SCORE && allowsPolling(nowNanos)) {
      resumeNanos = nowNanos + suspensionNanos;
      suspensionNanos = Math.min(2 * suspensionNanos, MAX_SUSPENSION_NANOS);
    }
  }
}
