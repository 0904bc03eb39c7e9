package dev.tidemark.client.blocking;

import dev.tidemark.client.core.ReservationPlan;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Transactions that had the same targets and conflicted one after another, as of the last conflict.
 * Once it is in the {@link RetryDetector}, only the transaction that takes it changes its plan.
 */
final class RetrySequence {
  /** Fewer targets are too likely to be those of an unrelated transaction of another thread. */
  static final int MIN_LARGE_TARGET_COUNT = 8;

  final ReservationPlan plan;

  /** See {@code WritableSnapshot.listTargetOids}. */
  final LongSet targetOids;

  /** The thread that began the last attempt, or {@link PlainAttempt#NO_THREAD}. */
  final long threadId;

  /** The snapshot that the last attempt read. */
  final long snapshotTid;

  long conflictNanos;

  /** The watermark at the last conflict, below which no retry can have its snapshot. */
  long conflictTid;

  /** Becomes the watermark shortly after the conflict, if it is large. */
  final AtomicLong maxPromptTid = new AtomicLong(Long.MAX_VALUE);

  /** The call stacks of its thread's {@code begin} calls since the conflict, for that thread. */
  final LongSet laterCallSiteHashes = new LongOpenHashSet(0);

  /** How long a reservation for the next attempt may last, or 0 if there is none. */
  long maxHoldNanos;

  /** The timeout of the last request that was not granted in time, or 0. */
  long expiredWaitNanos;

  /** The call stack from which a {@code begin} reserves, or {@link PlainAttempt#NO_CALL_SITE}. */
  long callSiteHash = PlainAttempt.NO_CALL_SITE;

  /** Whether the next {@code begin} of {@link #threadId} from {@link #callSiteHash} reserves. */
  boolean reservesAtBegin;

  /** What the last attempt read and wrote, if {@link #reservesAtBegin}. */
  LongSet accessedOids = LongSets.EMPTY_SET;

  /** The reserved objects that the next attempt will probably read again. */
  long[] rereadOids = {};

  /** The reservation that the last attempt has left for a retry on any thread. */
  @Nullable BlockingReservation reservation;

  /** Guarded by the {@link RetryDetector}. */
  boolean isTaken;

  RetrySequence(ReservationPlan plan, LongSet targetOids, long threadId, long snapshotTid) {
    this.plan = plan;
    this.targetOids = targetOids;
    this.threadId = threadId;
    this.snapshotTid = snapshotTid;
  }

  boolean isLarge() {
    return targetOids.size() >= MIN_LARGE_TARGET_COUNT;
  }

  /** Returns whether more than half of each set is in the other. */
  boolean matchesTargets(LongSet otherOids) {
    int requiredCount = Math.max(targetOids.size(), otherOids.size()) / 2 + 1;
    int remainingCount = otherOids.size();
    LongIterator oids = otherOids.iterator();
    while (requiredCount > 0 && requiredCount <= Math.min(remainingCount, targetOids.size())) {
      requiredCount -= targetOids.contains(oids.nextLong()) ? 1 : 0;
      remainingCount--;
    }
    return requiredCount == 0;
  }

  /**
   * Returns whether an attempt at {@code retryTid} began after the conflict, without a long
   * backoff. TIDs do not show a backoff during which nothing was committed.
   */
  boolean isPromptRetry(long retryTid) {
    return isLarge() && retryTid >= conflictTid && retryTid <= maxPromptTid.get();
  }
}
