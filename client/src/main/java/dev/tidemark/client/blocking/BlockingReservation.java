package dev.tidemark.client.blocking;

import dev.tidemark.client.Reservation;
import dev.tidemark.client.commit.HeldReservation;
import dev.tidemark.client.core.ReservationPlan;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Adds waiting to a {@link HeldReservation}. */
final class BlockingReservation implements Reservation {
  private final HeldReservation held;
  private final Supplier<BlockingTransaction> transactionFactory;
  private final long[] changedOids;
  private @Nullable BlockingTransaction attempt;

  /** Waits for the grant. */
  BlockingReservation(ReservationPlan plan, Supplier<BlockingTransaction> transactionFactory) {
    this.transactionFactory = transactionFactory;
    this.held = plan.startReservation();
    try {
      this.changedOids = Futures.await(held.getGrant()).changedOids();
    } catch (RuntimeException e) {
      held.end(false);
      throw e;
    }
  }

  @Override
  public long[] getChangedOids() {
    return changedOids.clone();
  }

  @Override
  public BlockingTransaction begin() {
    BlockingTransaction transaction = transactionFactory.get();
    transaction.snapshot.setReservationId(held.getId());
    attempt = transaction;
    return transaction;
  }

  @Override
  public void close() {
    if (attempt == null || !attempt.isSaved() || !attempt.snapshot.hasSubmittedVote()) {
      held.end(false);
      return;
    }
    try {
      held.end(true);
    } catch (OutOfMemoryError _) {
      // The commit is saved. The primary refuses the next renewal, which ends the renewals.
    }
  }
}
