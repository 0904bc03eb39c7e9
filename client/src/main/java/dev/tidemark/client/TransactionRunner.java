package dev.tidemark.client;

import dev.tidemark.client.core.ClientCore;
import dev.tidemark.client.core.WritableSnapshot;
import dev.tidemark.protocol.Limits;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one {@code run} or {@code read} call. Confined to the calling thread.
 *
 * <p>A transaction that writes many objects conflicts with some small commit on almost every
 * attempt. So after a conflict it reserves its objects before it chooses the next snapshot, and
 * other writers of those objects wait for its vote.
 */
final class TransactionRunner {
  /** A transaction that contends for this many objects reserves them after its first conflict. */
  private static final int LARGE_TRANSACTION_OIDS = 8;

  /** A smaller transaction reserves its objects after this many conflicts. */
  private static final int CONFLICTS_BEFORE_RESERVATION = 2;

  private static final long MIN_BACKOFF_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ClientCore core;
  private final long deadlineNanos;
  private int failureCount;
  private int conflictCount;
  private long reservationId;
  private long[] reservedOids = {};

  /** The reserved objects that the next attempt will probably read again. */
  private long[] rereadOids = {};

  TransactionRunner(ClientCore core, Duration retryTimeout) {
    this.core = core;
    this.deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
  }

  <R extends @Nullable Object> R read(
      Supplier<ReadTransaction> transactionFactory, TransactionFunction<ReadTransaction, R> body) {
    while (true) {
      try (ReadTransaction transaction = transactionFactory.get()) {
        return body.apply(transaction);
      } catch (UnavailableException | SnapshotTooOldException e) {
        countRetryOrThrow(e);
        backOff();
      }
    }
  }

  <R extends @Nullable Object> R run(
      Supplier<BlockingTransaction> transactionFactory,
      TransactionFunction<Transaction, R> body,
      boolean reservations,
      ScopedValue<BlockingTransaction> runningAttempt) {
    boolean reserve = false;
    while (true) {
      BlockingTransaction transaction = null;
      try {
        if (reserve) {
          reservationId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
          Futures.await(core.reserve(reservationId, reservedOids));
        }
        transaction = transactionFactory.get();
        transaction.snapshot.setReservationId(reservationId);
        if (reserve) {
          // Others wait from now on, so whatever has changed is loaded in one round trip.
          transaction.prefetch(rereadOids);
        }
        BlockingTransaction attempt = transaction;
        return ScopedValue.where(runningAttempt, attempt).call(() -> runAttempt(attempt, body));
      } catch (ConflictException | UnavailableException | SnapshotTooOldException e) {
        if (transaction != null) {
          transaction.checkRepeatable(e);
        }
        countRetryOrThrow(e);
        reserve =
            reservations
                && transaction != null
                && e instanceof ConflictException conflict
                && planReservation(transaction.snapshot, conflict);
      } finally {
        endAttempt(transaction);
      }
      if (!reserve) {
        backOff();
      }
    }
  }

  private static <R extends @Nullable Object> R runAttempt(
      BlockingTransaction transaction, TransactionFunction<Transaction, R> body) {
    R result = body.apply(transaction);
    transaction.commitIfUndecided();
    return result;
  }

  private void endAttempt(@Nullable BlockingTransaction transaction) {
    if (transaction != null) {
      transaction.close();
    }
    if (reservationId != 0 && (transaction == null || !transaction.snapshot.hasSubmittedVote())) {
      // A release that fails is harmless, because reservations expire.
      var _ = core.reserve(reservationId, new long[0]);
    }
    reservationId = 0;
  }

  /** Chooses what to reserve, objects that conflicted first, and returns whether to do so. */
  private boolean planReservation(WritableSnapshot snapshot, ConflictException conflict) {
    reservedOids =
        Stream.of(
                Arrays.stream(conflict.getOids()),
                snapshot.streamContendedOids(),
                Arrays.stream(reservedOids))
            .flatMapToLong(oids -> oids)
            .distinct()
            .limit(Limits.MAX_REQUEST_OIDS)
            .sorted()
            .toArray();
    rereadOids = snapshot.selectCachedReads(reservedOids);
    return ++conflictCount >= CONFLICTS_BEFORE_RESERVATION
        || reservedOids.length >= LARGE_TRANSACTION_OIDS;
  }

  private void countRetryOrThrow(TidemarkException failure) {
    if (System.nanoTime() - deadlineNanos >= 0 || Thread.currentThread().isInterrupted()) {
      throw failure;
    }
    failureCount++;
    core.countRetry();
  }

  /** The first retry is immediate: a conflict reply follows the winner's invalidation (I6). */
  private void backOff() {
    if (failureCount > 1) {
      long limitNanos =
          Math.min(MAX_BACKOFF_NANOS, MIN_BACKOFF_NANOS << Math.min(failureCount - 2, 16));
      LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(limitNanos));
    }
  }
}
