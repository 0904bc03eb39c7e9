package dev.tidemark.client.blocking;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.StaleVersionException;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.TransactionFunction;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.client.core.ClientCore;
import dev.tidemark.client.core.ReservationPlan;
import dev.tidemark.client.core.Snapshot;
import dev.tidemark.client.core.WritableSnapshot;
import dev.tidemark.client.internal.CallerProgress;
import dev.tidemark.client.internal.LaggingSnapshotException;
import dev.tidemark.client.session.WaitQueue;
import dev.tidemark.protocol.Limits;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one {@code run} or {@code read} call. Confined to the calling thread.
 *
 * <p>A transaction that writes many objects or keys conflicts with some small commit on almost
 * every attempt. So after a conflict it reserves them before it chooses the next snapshot, and
 * their other writers wait for its vote.
 */
final class TransactionRunner {
  /** A transaction with this many locks reserves them after its first conflict. */
  private static final int LARGE_TRANSACTION_LOCKS = 8;

  /** A smaller one reserves after this many conflicts, or after one on a reserved object. */
  private static final int CONFLICTS_BEFORE_RESERVATION = 2;

  /** The client's budget alone would let one overloaded kind of transaction retry forever. */
  private static final int MAX_OVERLOAD_RETRIES = 2;

  private static final Duration OVERLOAD_RETRY_AFTER = Duration.ofMillis(250);
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ClientCore core;
  private final TransactionMonitor monitor;
  private final long deadlineNanos;
  private int failureCount;
  private int conflictCount;
  private int shedCount;

  /** The delay that an overloaded cluster asked for with the last failure, or 0. */
  private long retryAfterNanos;

  /** Null until the first conflict. */
  private @Nullable ReservationPlan plan;

  /** The reserved objects that the next attempt will probably read again. */
  private long[] rereadOids = {};

  private @Nullable Snapshot lastAttempt;
  private @Nullable TidemarkException lastFailure;
  private long lastFailureNanos;

  /** Whether {@link #lastAttempt} has failed, and no later one has started. */
  private boolean isBetweenAttempts;

  TransactionRunner(ClientCore core, Duration retryTimeout, TransactionMonitor monitor) {
    this.core = core;
    this.monitor = monitor;
    this.deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
  }

  <R extends @Nullable Object> R read(
      Supplier<BlockingReadTransaction> transactionFactory,
      TransactionFunction<ReadTransaction, R> body) {
    try {
      return repeatRead(transactionFactory, body);
    } finally {
      logIfSlow();
    }
  }

  private <R extends @Nullable Object> R repeatRead(
      Supplier<BlockingReadTransaction> transactionFactory,
      TransactionFunction<ReadTransaction, R> body) {
    while (true) {
      try (BlockingReadTransaction transaction = transactionFactory.get()) {
        startAttempt(transaction);
        R result = body.apply(transaction);
        transaction.callGuard.checkNoOverlap();
        return result;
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
    try {
      return repeatRun(transactionFactory, body, reservations, runningAttempt);
    } finally {
      logIfSlow();
    }
  }

  private <R extends @Nullable Object> R repeatRun(
      Supplier<BlockingTransaction> transactionFactory,
      TransactionFunction<Transaction, R> body,
      boolean reservations,
      ScopedValue<BlockingTransaction> runningAttempt) {
    boolean reserve = false;
    boolean reservable = reservations;
    boolean hasLagged = false;
    while (true) {
      BlockingTransaction transaction = null;
      ReservedAttempt reservation = null;
      long grantNanos = 0;
      try {
        if (reserve) {
          reservation = tryReserve(transactionFactory);
          reservable = reservation != null;
        }
        if (reservation != null) {
          grantNanos = System.nanoTime();
          transaction = reservation.begin();
          // Others wait from now on, so whatever has changed is loaded in one round trip.
          transaction.prefetch(rereadOids);
        } else {
          transaction = transactionFactory.get();
        }
        BlockingTransaction attempt = transaction;
        startAttempt(attempt);
        return ScopedValue.where(runningAttempt, attempt).call(() -> runAttempt(attempt, body));
      } catch (ConflictException | UnavailableException | SnapshotTooOldException e) {
        if (transaction != null) {
          transaction.checkRepeatable(e);
        }
        if (e instanceof StaleVersionException) {
          throw e;
        }
        countRetryOrThrow(e);
        // An attempt that outlasts its reservation only stalls the other writers.
        reservable &=
            reservation == null
                || System.nanoTime() - grantNanos < Limits.MAX_RESERVATION_DURATION.toNanos();
        if (transaction != null && e instanceof ConflictException conflict) {
          reserve = reservable && planReservation(transaction.snapshot, conflict);
        } else {
          reserve = false;
        }
      } catch (LaggingSnapshotException e) {
        Objects.requireNonNull(transaction).checkRepeatable(e);
        if (hasLagged) {
          throw e;
        }
        hasLagged = true;
        lastFailureNanos = core.getNanos();
        core.countRetry();
      } finally {
        if (transaction != null) {
          transaction.close();
        }
        if (reservation != null) {
          reservation.close();
        }
      }
      if (!reserve) {
        backOff();
      }
    }
  }

  private void startAttempt(BlockingReadTransaction transaction) {
    Snapshot snapshot = transaction.startAttempt();
    if (lastAttempt != null) {
      transaction.addEarlierAttempt(lastAttempt, lastFailureNanos);
    }
    lastAttempt = snapshot;
    isBetweenAttempts = false;
  }

  private void logIfSlow() {
    if (lastAttempt != null) {
      monitor.logIfSlow(lastAttempt, lastFailure);
    }
  }

  /** Returns null after a permanent refusal: the commit may fit a heap that the plan exceeds. */
  private @Nullable ReservedAttempt tryReserve(Supplier<BlockingTransaction> transactionFactory) {
    ReservationPlan reserved = Objects.requireNonNull(plan);
    WaitQueue queue = core.getReservationQueue();
    long startNanos = core.getNanos();
    // The primary sheds reservations only while many clients wait.
    boolean refusable = !reserved.isBatch() && !CallerProgress.HAS_RESERVED.isReached();
    if (!queue.limiter.tryAdmitTransaction(false, refusable, startNanos)) {
      throw new UnavailableException(
          "The client is overloaded: for seconds, ever more transactions have waited for contended"
              + " objects, so it refuses the excess. Nothing was saved",
          OVERLOAD_RETRY_AFTER);
    }
    ReservedAttempt attempt = null;
    queue.startWait(startNanos);
    try {
      attempt = new ReservedAttempt(reserved, transactionFactory);
      CallerProgress.HAS_RESERVED.markReached();
      return attempt;
    } catch (RefusedException _) {
      return null;
    } finally {
      queue.endWait(attempt != null, core.getNanos() - startNanos);
    }
  }

  private static <R extends @Nullable Object> R runAttempt(
      BlockingTransaction transaction, TransactionFunction<Transaction, R> body) {
    R result = body.apply(transaction);
    transaction.commitIfUndecided();
    return result;
  }

  /** Adds the attempt to what the next one would reserve, and returns whether it should. */
  private boolean planReservation(WritableSnapshot snapshot, ConflictException conflict) {
    plan = plan == null ? new ReservationPlan() : plan;
    plan.addAttempt(snapshot, conflict.getOids());
    rereadOids = snapshot.selectCachedReads(plan.listFirstOids(Limits.MAX_REQUEST_OIDS));
    long minLockCount =
        ++conflictCount >= CONFLICTS_BEFORE_RESERVATION || snapshot.isContended()
            ? 1
            : LARGE_TRANSACTION_LOCKS;
    return plan.getLockCount() >= minLockCount;
  }

  private void countRetryOrThrow(TidemarkException failure) {
    lastFailure = failure;
    long nowNanos = core.getNanos();
    if (lastAttempt != null && isBetweenAttempts) {
      lastAttempt.counters.addRetryWait(nowNanos - lastFailureNanos);
    }
    lastFailureNanos = nowNanos;
    isBetweenAttempts = true;
    if (System.nanoTime() - deadlineNanos >= 0 || Thread.currentThread().isInterrupted()) {
      throw failure;
    }
    retryAfterNanos =
        failure instanceof UnavailableException unavailable
            ? unavailable.getRetryAfter().toNanos()
            : 0;
    if (retryAfterNanos > 0
        && (++shedCount > MAX_OVERLOAD_RETRIES || !core.tryAcquireOverloadRetry())) {
      throw failure;
    }
    failureCount++;
    core.countRetry();
  }

  /** The first retry is immediate: a conflict reply follows the winner's invalidation (I6). */
  private void backOff() {
    if (retryAfterNanos > 0) {
      LockSupport.parkNanos(
          retryAfterNanos / 2 + ThreadLocalRandom.current().nextLong(retryAfterNanos));
    } else if (failureCount > 1) {
      long limitNanos =
          Math.min(MAX_BACKOFF_NANOS, MIN_BACKOFF_NANOS << Math.min(failureCount - 2, 16));
      LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(limitNanos));
    }
  }
}
