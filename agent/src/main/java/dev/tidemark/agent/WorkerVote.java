package dev.tidemark.agent;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.Reservation;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.blocking.LoggedTransactions;
import dev.tidemark.client.internal.InternalTransaction;
import dev.tidemark.protocol.CommitId;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The vote, or the reservation for the next one, that one connection holds. The connection's thread
 * owns it.
 */
final class WorkerVote implements AutoCloseable {
  /** A transaction of unknown age counts as too long for the reservation of a retry. */
  private static final long UNKNOWN_AGE_NANOS = TimeUnit.DAYS.toNanos(1);

  private final TidemarkClient client;
  private final WorkerSnapshot snapshot;
  private final IssuedOids issuedOids;
  private final WorkerBlobs blobs;
  private final VoteMemory.Charge charge;
  private @Nullable Transaction voted;
  private @Nullable Reservation reservation;
  private long attemptAgeNanos = UNKNOWN_AGE_NANOS;
  private long loggedLocksId;
  private volatile CommitId commitId = new CommitId(0, 0, 0);

  WorkerVote(
      TidemarkClient client,
      WorkerSnapshot snapshot,
      IssuedOids issuedOids,
      WorkerBlobs blobs,
      VoteMemory.Charge charge) {
    this.charge = charge;
    this.blobs = blobs;
    this.client = client;
    this.snapshot = snapshot;
    this.issuedOids = issuedOids;
  }

  /** Notes how long ago the worker began the transaction of its next vote. */
  void setAttemptAge(int ageMillis) {
    attemptAgeNanos = TimeUnit.MILLISECONDS.toNanos(ageMillis);
  }

  /** Votes on the request in {@code channel}, and returns the ID that {@link #finish} commits. */
  CommitId receiveVote(long newLoggedLocksId, boolean isRepetition, WorkerChannel channel)
      throws IOException, InterruptedException {
    abortVote();
    loggedLocksId = newLoggedLocksId;
    if (isRepetition) {
      charge.markAsRepetition();
    }
    try {
      return vote(VoteRequest.read(channel, charge));
    } finally {
      attemptAgeNanos = UNKNOWN_AGE_NANOS;
      if (voted == null) {
        charge.releaseAbove(blobs.getHeapBytes());
      }
    }
  }

  private CommitId vote(VoteRequest request) {
    SnapshotToken token = request.snapshot();
    Transaction transaction = null;
    try (Reservation consumed = reservation) {
      reservation = null;
      transaction = consumed == null ? snapshot.beginAfter(token) : consumed.begin();
      InternalTransaction.fromTransaction(transaction)
          .markAsRemoteAttempt(token == null ? 0 : token.tid(), attemptAgeNanos);
      if (token != null) {
        snapshot.checkContinuation(token, transaction);
      }
      // A new blob must not get an OID that the worker has chosen.
      issuedOids.claimOids(request.streamCreatedOids());
      LoggedTransactions.setLoggedLocksId(transaction, loggedLocksId);
      request.moveTo(transaction, client, blobs);
      transaction.observeCommitIds(id -> commitId = id).vote();
      voted = transaction;
      return commitId;
    } catch (ConflictException e) {
      throw transaction == null ? e : extendConflict(transaction, e, request);
    } finally {
      if (voted == null && transaction != null) {
        transaction.close();
      }
    }
  }

  /**
   * Reserves the vote's objects if the request asks for it, unless the client has done so for a
   * retry. Adds those that changed before either grant to the conflict.
   */
  private ConflictException extendConflict(
      Transaction conflicted, ConflictException conflict, VoteRequest request) {
    long[] changedOids = InternalTransaction.fromTransaction(conflicted).findRetryChangedOids();
    if (changedOids == null && request.reservesAfterConflict()) {
      reservation = client.reserve(conflicted).orElse(null);
      changedOids = reservation == null ? null : reservation.getChangedOids();
    }
    if (changedOids == null) {
      return conflict;
    }
    long[] oids =
        LongStream.concat(LongStream.of(conflict.getOids()), LongStream.of(changedOids))
            .distinct()
            .toArray();
    try (ReadTransaction current = client.beginRead()) {
      current.prefetch(oids);
      long[] currentTids = LongStream.of(oids).map(current::getStartTid).toArray();
      return new ConflictException(conflict.getSnapshotTid(), oids, currentTids);
    }
  }

  long finish(ToLongFunction<Transaction> finishMethod) {
    if (voted == null) {
      throw new IllegalStateException("FINISH needs a successful VOTE");
    }
    try {
      return finishMethod.applyAsLong(voted);
    } finally {
      close();
    }
  }

  boolean isHeld() {
    return voted != null;
  }

  /** Keeps {@link #close} from releasing logged locks, which the next agent can take over. */
  void detachLoggedVote() {
    voted = loggedLocksId == 0 ? voted : null;
  }

  /** Aborts an unfinished vote, releases a reservation, and discards unused uploads. */
  @Override
  public void close() {
    abortVote();
    if (reservation != null) {
      reservation.close();
      reservation = null;
    }
    blobs.closeUploads();
    charge.releaseAbove(0);
  }

  private void abortVote() {
    if (voted != null) {
      voted.close();
      voted = null;
      charge.releaseAbove(blobs.getHeapBytes());
    }
  }
}
