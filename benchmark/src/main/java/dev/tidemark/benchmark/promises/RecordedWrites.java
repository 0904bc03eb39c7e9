package dev.tidemark.benchmark.promises;

import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.ConflictException;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.Transaction;
import dev.tidemark.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;

/** The writes of one transaction, and their events. The transaction's thread owns it. */
final class RecordedWrites {
  private final Transaction transaction;
  private final RecordFile record;
  private final Event.Attempt attempt;

  RecordedWrites(Transaction transaction, RecordFile record) {
    this.transaction = transaction;
    this.record = record;
    attempt =
        new Event.Attempt(
            ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE),
            RecordFile.getTimeMicros(),
            transaction.getSnapshotTid(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>());
  }

  void storeBalance(long oid, long balance) {
    transaction.store(oid, Accounts.encodePayload(oid, attempt.attemptId(), balance));
    attempt.storedOids().add(oid);
  }

  void createObject(long oid) {
    transaction.create(oid, Accounts.encodePayload(oid, attempt.attemptId(), 0));
    attempt.storedOids().add(oid);
    attempt.createdOids().add(oid);
  }

  void deleteObject(long oid) {
    transaction.delete(oid);
    attempt.deletedOids().add(oid);
  }

  /** Notes that the commit must conflict if {@code oid} has changed. */
  void addCheckedOid(long oid) {
    attempt.checkedOids().add(oid);
  }

  /** Records the attempt. It must be called after the last write and before the commit. */
  void recordAttempt() {
    record.append(attempt);
    transaction.observeCommitIds(id -> record.append(new Event.Sent(attempt.attemptId(), id)));
  }

  void recordOutcome(long tid, String call) {
    record.append(new Event.Outcome(attempt.attemptId(), tid, RecordFile.getTimeMicros(), call));
  }

  /**
   * Records the outcome that {@code commit} returns or throws, resolves an unknown one, and returns
   * the TID or {@link Event#NONE}.
   */
  long recordCommit(TidemarkClient client, String call, LongSupplier commit) {
    long tid = Event.NONE;
    String answeringCall = call;
    try {
      tid = commit.getAsLong();
    } catch (ConflictException e) {
      List<Long> oids = Arrays.stream(e.getOids()).boxed().toList();
      record.append(new Event.Conflict(attempt.attemptId(), oids, client.getLastTid()));
    } catch (CommitOutcomeUnknownException e) {
      record.append(describeFailure(e));
      tid = client.resolveCommit(e.getCommitId()).orElse(Event.NONE);
      answeringCall = "resolveCommit";
    } catch (TidemarkException e) {
      recordCommitFailure(e);
    }
    recordOutcome(tid, answeringCall);
    return tid;
  }

  /** Records an exception from this attempt's commit. */
  void recordCommitFailure(TidemarkException failure) {
    record.append(
        failure instanceof RefusedException refusal && refusal.getCode() == ErrorCode.DISK_FULL
            ? new Event.DiskFull(attempt.attemptId(), RecordFile.getTimeMicros())
            : describeFailure(failure));
  }

  static Event.Failure describeFailure(RuntimeException failure) {
    return new Event.Failure(
        failure.getClass().getSimpleName(),
        RecordFile.getTimeMicros(),
        String.valueOf(failure.getMessage()));
  }
}
