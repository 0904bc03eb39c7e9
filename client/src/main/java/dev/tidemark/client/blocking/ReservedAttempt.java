package dev.tidemark.client.blocking;

import dev.tidemark.client.Reservation;
import dev.tidemark.client.core.ReservationPlan;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A {@link BlockingReservation} whose owner begins the attempt that consumes it. */
final class ReservedAttempt implements Reservation {
  private final BlockingReservation reservation;
  private final Supplier<BlockingTransaction> transactionFactory;
  private @Nullable BlockingTransaction attempt;

  /** Waits for the grant. */
  ReservedAttempt(ReservationPlan plan, Supplier<BlockingTransaction> transactionFactory) {
    this.transactionFactory = transactionFactory;
    this.reservation = new BlockingReservation(plan);
  }

  @Override
  public long[] getChangedOids() {
    return reservation.getChangedOids();
  }

  @Override
  public BlockingTransaction begin() {
    BlockingTransaction transaction = transactionFactory.get();
    var _ = reservation.tryAssignTo(transaction.snapshot);
    attempt = transaction;
    return transaction;
  }

  @Override
  public void close() {
    reservation.end(attempt != null && attempt.isSaved() && attempt.snapshot.hasSubmittedVote());
  }
}
