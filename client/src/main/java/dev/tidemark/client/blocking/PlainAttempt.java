package dev.tidemark.client.blocking;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.StaleVersionException;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.core.ClientCore;
import dev.tidemark.client.core.ReservationPlan;
import dev.tidemark.client.core.WritableSnapshot;
import dev.tidemark.protocol.Limits;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The part of one transaction from {@code begin} in a {@link RetrySequence}. It belongs to the
 * transaction's caller.
 *
 * <p>One conflict reserves nothing, since the application may not retry. A second one with the same
 * targets shows that it does, and the third attempt gets a reservation in one of two ways:
 *
 * <ul>
 *   <li>If both attempts began on one thread, that thread's next {@code begin} from the same call
 *       stack reserves. No lock is held during a backoff.
 *   <li>Otherwise no {@code begin} can be identified as the retry. If the sequence is large and its
 *       backoff was short, the failing vote reserves, and the next vote with the same targets
 *       consumes the reservation.
 * </ul>
 *
 * <p>The application may still give up, so either reservation lasts only about twice as long as the
 * last attempt needed. The wait for its grant has the same limit at first. A sequence that goes on
 * after such a timeout waits longer each time, or it would never pass a long queue.
 */
final class PlainAttempt {
  static final long NO_THREAD = 0;
  static final long NO_CALL_SITE = 0;

  /** Reaches the application's method through the proxies of a framework. */
  private static final int CALL_SITE_FRAME_COUNT = 32;

  /** Added to each hold, and the longest time for which an unused transaction keeps locks. */
  private static final long HOLD_SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A reservation that the failing vote takes is also held during the backoff. */
  private static final long MAX_HELD_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Nothing ends such a reservation early if the application gives up. */
  private static final long MAX_UNOWNED_HOLD_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final int WAIT_GROWTH_FACTOR = 8;
  private static final long MAX_WAIT_NANOS = Limits.MAX_RESERVATION_DURATION.toNanos();

  private final RetryDetector detector;
  private long threadId = NO_THREAD;
  private long callSiteHash = NO_CALL_SITE;
  private long snapshotTid;
  private boolean isRemote;
  private long remoteAgeNanos;

  /** The sequence of its thread, which it may continue. */
  private @Nullable RetrySequence candidate;

  /** The sequence that it has taken from the detector. */
  private @Nullable RetrySequence taken;

  /** The sequence that its conflict has added to the detector. */
  private @Nullable RetrySequence added;

  private @Nullable BlockingReservation reservation;

  /** The accesses that the previous attempt also made, less the others. */
  private long repeatedAccessBalance;

  private volatile boolean hasAccess;

  PlainAttempt(RetryDetector detector) {
    this.detector = detector;
  }

  BlockingTransaction beginTransaction(Supplier<BlockingTransaction> transactionFactory) {
    threadId = Thread.currentThread().threadId();
    RetrySequence sequence = detector.findByThread(threadId);
    if (sequence != null) {
      callSiteHash = computeCallSiteHash();
      // A call site that has begun another transaction since the conflict is no retry loop.
      sequence = sequence.laterCallSiteHashes.add(callSiteHash) ? sequence : null;
    }
    candidate = sequence;
    if (sequence != null
        && sequence.reservesAtBegin
        && sequence.callSiteHash == callSiteHash
        && detector.tryTake(sequence)) {
      taken = sequence;
      reservation = tryReserve(sequence);
    }
    BlockingTransaction transaction = null;
    try {
      transaction = transactionFactory.get();
      snapshotTid = transaction.getSnapshotTid();
      transaction.plainAttempt = this;
      if (sequence != null && reservation != null) {
        LongSet earlierOids = sequence.accessedOids;
        reservation.releaseAfter(HOLD_SLACK_NANOS, () -> !hasAccess);
        transaction.prefetch(sequence.rereadOids);
        transaction.snapshot.setAccessObserver(oid -> recordAccess(earlierOids.contains(oid)));
      }
      return transaction;
    } catch (RuntimeException | Error e) {
      endReservation(false);
      if (transaction != null) {
        transaction.close();
      }
      throw e;
    }
  }

  /** See {@code InternalTransaction.markAsRemoteAttempt}. */
  void markAsRemote(long remoteSnapshotTid, long ageNanos) {
    remoteAgeNanos = ageNanos;
    isRemote = true;
    threadId = NO_THREAD;
    candidate = null;
    snapshotTid = remoteSnapshotTid;
  }

  /** Finds the sequence that the vote continues, and lets the vote consume its reservation. */
  void prepareVote(WritableSnapshot snapshot) {
    if (candidate == null && !detector.hasSequences()) {
      return;
    }
    LongSet targetOids = snapshot.listTargetOids();
    if (taken != null && !taken.matchesTargets(targetOids)) {
      taken = null;
      endReservation(false);
    }
    if (taken == null) {
      taken = takeSequence(targetOids);
      reservation = taken == null ? null : taken.reservation;
    }
    if (reservation != null && !reservation.tryAssignTo(snapshot)) {
      reservation.end(false);
    }
  }

  /** Adds the conflict to its sequence, and may wait for the reservation of the next attempt. */
  void recordConflict(WritableSnapshot snapshot, ConflictException conflict) {
    // An attempt that outlasts its reservation only stalls the other writers.
    RetrySequence previous = reservation != null && reservation.hasTimedOut() ? null : taken;
    endReservation(false);
    // No later snapshot avoids a stale version, and the owner of an explicit reservation retries
    // with another.
    if (!isRemote && (conflict instanceof StaleVersionException || threadId == NO_THREAD)) {
      return;
    }
    ReservationPlan plan = previous == null ? new ReservationPlan() : previous.plan;
    plan.addAttempt(snapshot, conflict.getOids());
    RetrySequence next = new RetrySequence(plan, snapshot.listTargetOids(), threadId, snapshotTid);
    if (plan.getLockCount() == 0 || (isRemote && !next.isLarge())) {
      return;
    }
    next.callSiteHash = callSiteHash;
    if (previous != null) {
      planReservation(previous, next, snapshot);
    }
    next.conflictNanos = snapshot.getNanos();
    next.conflictTid = detector.core.getWatermark();
    if (next.isLarge()) {
      AtomicLong maxPromptTid = next.maxPromptTid;
      ClientCore core = detector.core;
      core.scheduleTask(MAX_HELD_BACKOFF_NANOS, () -> maxPromptTid.set(core.getWatermark()));
    }
    detector.addSequence(next);
    added = next;
  }

  /** Returns the reservation that its conflict has left for the next attempt, or null. */
  @Nullable BlockingReservation findRetryReservation() {
    return added == null ? null : added.reservation;
  }

  /** Ends the sequence of its conflict, because the application reserves by itself. */
  void cancelSequence() {
    if (added != null && !isRemote && detector.tryTake(added) && added.reservation != null) {
      added.reservation.end(false);
    }
  }

  /** Stops the renewals, and releases the locks unless its vote has {@code consumed} them. */
  void endReservation(boolean consumed) {
    BlockingReservation held = reservation;
    reservation = null;
    if (held != null) {
      held.end(consumed);
    }
  }

  private @Nullable RetrySequence takeSequence(LongSet targetOids) {
    if (candidate != null && candidate.matchesTargets(targetOids) && detector.tryTake(candidate)) {
      return candidate;
    }
    return targetOids.size() > RetrySequence.MIN_LARGE_TARGET_COUNT / 2
        ? detector.takeByTargets(targetOids)
        : null;
  }

  private void planReservation(
      RetrySequence previous, RetrySequence next, WritableSnapshot snapshot) {
    next.expiredWaitNanos = previous.expiredWaitNanos;
    long nowNanos = snapshot.getNanos();
    long startNanos = snapshot.counters.getStartNanos() - remoteAgeNanos;
    long holdNanos = 2 * (nowNanos - startNanos) + HOLD_SLACK_NANOS;
    if (previous.equals(candidate)
        && (previous.callSiteHash == NO_CALL_SITE || previous.callSiteHash == callSiteHash)) {
      next.reservesAtBegin = true;
      next.maxHoldNanos = holdNanos;
      next.accessedOids = snapshot.listAccessedOids();
      next.rereadOids =
          snapshot.selectCachedReads(next.plan.listFirstOids(Limits.MAX_REQUEST_OIDS));
      return;
    }
    if (isRemote && snapshotTid == previous.snapshotTid) {
      // A worker votes again after a merge, which is no new attempt.
      next.maxHoldNanos = previous.maxHoldNanos;
    } else if (previous.isPromptRetry(snapshotTid)
        && startNanos - previous.conflictNanos <= MAX_HELD_BACKOFF_NANOS) {
      next.maxHoldNanos = holdNanos <= MAX_UNOWNED_HOLD_NANOS ? holdNanos : 0;
    }
    if (next.maxHoldNanos > 0 && next.isLarge()) {
      next.reservation = tryReserve(next);
    }
  }

  /**
   * Returns null after a timeout or any failure, since the application has not asked for a
   * reservation.
   */
  private static @Nullable BlockingReservation tryReserve(RetrySequence sequence) {
    long timeoutNanos =
        Math.max(
            sequence.maxHoldNanos,
            Math.min(WAIT_GROWTH_FACTOR * sequence.expiredWaitNanos, MAX_WAIT_NANOS));
    try {
      BlockingReservation granted = new BlockingReservation(sequence.plan, timeoutNanos);
      granted.releaseAfter(sequence.maxHoldNanos, () -> true);
      return granted;
    } catch (CancellationException _) {
      sequence.expiredWaitNanos = timeoutNanos;
      return null;
    } catch (TidemarkException _) {
      return null;
    }
  }

  /** A transaction that mostly accesses other objects than the previous attempt is no retry. */
  private void recordAccess(boolean isRepeated) {
    hasAccess = true;
    repeatedAccessBalance += isRepeated ? 1 : -1;
    if (repeatedAccessBalance < 0) {
      endReservation(false);
    }
  }

  private static long computeCallSiteHash() {
    long hash =
        StackWalker.getInstance()
            .walk(
                frames ->
                    frames
                        .limit(CALL_SITE_FRAME_COUNT)
                        .mapToLong(PlainAttempt::computeFrameHash)
                        .reduce(1, (total, frameHash) -> 1_000_003 * total + frameHash));
    return hash == NO_CALL_SITE ? 1 : hash;
  }

  private static long computeFrameHash(StackWalker.StackFrame frame) {
    return (31L * frame.getClassName().hashCode() + frame.getMethodName().hashCode()) * 65_537
        + frame.getByteCodeIndex();
  }
}
