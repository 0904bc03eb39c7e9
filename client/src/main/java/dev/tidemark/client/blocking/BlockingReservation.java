package dev.tidemark.client.blocking;

import dev.tidemark.client.commit.HeldReservation;
import dev.tidemark.client.core.ReservationPlan;
import dev.tidemark.client.core.WritableSnapshot;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;

/** Adds waiting to a {@link HeldReservation}. Thread-safe. */
final class BlockingReservation {
  private final HeldReservation held;
  private final long[] changedOids;

  /** Waits for the grant. */
  BlockingReservation(ReservationPlan plan) {
    this(plan.startReservation());
  }

  /**
   * Waits for the grant.
   *
   * @throws CancellationException if the request is withdrawn after {@code timeoutNanos}
   */
  BlockingReservation(ReservationPlan plan, long timeoutNanos) {
    this(startWithTimeout(plan, timeoutNanos));
  }

  private BlockingReservation(HeldReservation held) {
    this.held = held;
    try {
      this.changedOids = Futures.await(held.getGrant()).changedOids();
    } catch (RuntimeException e) {
      held.end(false);
      throw e;
    }
  }

  private static HeldReservation startWithTimeout(ReservationPlan plan, long timeoutNanos) {
    HeldReservation requested = plan.startReservation();
    requested.releaseAfter(timeoutNanos, () -> !requested.getGrant().isDone());
    return requested;
  }

  long[] getChangedOids() {
    return changedOids.clone();
  }

  /** Lets the vote of {@code attempt} consume it. Returns false if that vote has another. */
  boolean tryAssignTo(WritableSnapshot attempt) {
    if (attempt.hasReservation()) {
      return false;
    }
    attempt.setReservationId(held.getId());
    return true;
  }

  /** See {@link HeldReservation#releaseAfter}. */
  void releaseAfter(long delayNanos, BooleanSupplier condition) {
    held.releaseAfter(delayNanos, condition);
  }

  boolean hasTimedOut() {
    return held.hasTimedOut();
  }

  /** Stops the renewals, and releases the locks unless a vote has {@code consumed} them. */
  void end(boolean consumed) {
    try {
      held.end(consumed);
    } catch (OutOfMemoryError e) {
      // The vote has succeeded. The primary refuses the next renewal, which ends the renewals.
      if (!consumed) {
        throw e;
      }
    }
  }
}
