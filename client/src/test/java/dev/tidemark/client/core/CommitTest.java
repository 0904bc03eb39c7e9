package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.ConflictException;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.client.commit.HeldReservation;
import dev.tidemark.client.core.ScriptedConnection.Request;
import dev.tidemark.client.session.LockRequests;
import dev.tidemark.client.session.Session;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.Abort;
import dev.tidemark.protocol.Message.Audit;
import dev.tidemark.protocol.Message.AuditResult;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.OutcomeUnknown;
import dev.tidemark.protocol.Message.QueryOutcome;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.RenewReservation;
import dev.tidemark.protocol.Message.RenewVote;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Message.Voted;
import dev.tidemark.protocol.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Own commits, their outcomes and cache faults (I6, P3, P4, P7). */
class CommitTest extends ScriptedSession {
  private static final Refused NOT_SAVED = new Refused(ErrorCode.NOT_SAVED, "fenced");

  private WritableSnapshot writeX() {
    WritableSnapshot transaction = begin();
    transaction.write(X, WritableSnapshot.AS_READ, encodeVersion(X, 20));
    return transaction;
  }

  @Test
  void nextTransactionReadsTheOwnCommitFromTheCache() {
    cacheVersion(X, 5);
    CompletableFuture<Long> commit = writeX().commit();
    Request<Vote> vote = server.expect(Vote.class);
    assertThat(vote.message().finish()).isTrue();
    invalidate(20, X);
    server.reply(vote, new Saved(20));

    assertThat(getResult(commit)).isEqualTo(20);
    expectHit(begin(), X, 20);
  }

  @Test
  void ownWriteOverwrittenBeforeItsAcknowledgmentIsCachedAsClosed() {
    CompletableFuture<Long> commit = writeX().commit();
    Request<Vote> vote = server.expect(Vote.class);
    invalidate(20, X);
    invalidate(30, X);
    server.reply(vote, new Saved(20));

    expectHit(core.openSnapshot(getResult(core.chooseSnapshotAt(getResult(commit)))), X, 20);
    expectMiss(begin(), X, 30);
  }

  @Test
  void acknowledgmentThatOvertakesItsInvalidationIsNotBelieved() {
    cacheVersion(X, 5);
    CompletableFuture<Long> commit = writeX().commit();
    ScriptedConnection first = server;
    server.reply(server.expect(Vote.class), new Saved(20));

    assertThat(commit).isNotDone();
    assertThat(first.isClosed()).isTrue();
  }

  @Test
  void voteCarriesTheVersionsThatWereRead() {
    WritableSnapshot transaction = begin();
    expectMiss(transaction, X, 5);
    expectMiss(transaction, Y, 6);
    expectMiss(transaction, 3, 7);
    transaction.write(9, Write.CREATE, encodeVersion(9, 20));
    transaction.write(8, WritableSnapshot.AS_READ, null);
    transaction.write(X, WritableSnapshot.AS_READ, encodeVersion(X, 20));
    transaction.write(7, Write.CREATE, encodeVersion(7, 20));
    transaction.write(7, WritableSnapshot.AS_READ, null);
    transaction.checkCurrent(X, WritableSnapshot.AS_READ);
    transaction.checkCurrent(Y, WritableSnapshot.AS_READ);
    transaction.checkCurrent(4, 2);
    var _ = transaction.commit();

    Vote vote = server.expect(Vote.class).message();
    assertThat(vote.writes())
        .extracting(Write::oid, Write::readTid)
        .containsExactly(tuple(X, 5L), tuple(8L, Write.BLIND), tuple(9L, Write.CREATE));
    assertThat(vote.checkedOids()).containsExactly(Y, 4, 7);
    assertThat(vote.checkedTids()).containsExactly(6, Write.toExplicit(2), Write.CREATE);
  }

  @Test
  void serializableVoteChecksHitsAndMisses() {
    cacheVersion(Y, 6);
    WritableSnapshot transaction = writeX();
    assertThat(transaction.findCachedStartTid(Y)).isEqualTo(6);
    expectMiss(transaction, 3, 7);
    transaction.setSerializable(true);
    var _ = transaction.commit();

    Vote vote = server.expect(Vote.class).message();
    assertThat(vote.checkedOids()).containsExactly(Y, 3);
    assertThat(vote.checkedTids()).containsExactly(6, 7);
  }

  @Test
  void retryAfterAConflictReadsTheWinner() {
    cacheVersion(X, 5);
    CompletableFuture<Long> commit = writeX().commit();
    Request<Vote> vote = server.expect(Vote.class);
    invalidate(15, X);
    server.reply(vote, new Conflict(new long[] {X}, new long[] {15}, false, 15));

    assertThat(getFailure(commit))
        .isInstanceOf(ConflictException.class)
        .hasMessageContaining("object 1 changed at TID 15");
    expectMiss(begin(), X, 15);
    assertThat(getStatistics().cacheFaultCount()).isZero();
  }

  @Test
  void largeVoteIsNotUploadedIfAnInvalidationProvesItsConflict() {
    byte[] large = Envelope.encode(new byte[100_000], new long[0]);
    invalidate(15, Y);
    WritableSnapshot outdated = begin();
    outdated.write(X, WritableSnapshot.AS_READ, large);
    WritableSnapshot unaffected = begin();
    unaffected.write(Y, WritableSnapshot.AS_READ, large);
    unaffected.write(X, 30, large);
    invalidate(20, X);
    invalidate(30, X, 3);

    assertThat(getFailure(outdated.commit()))
        .isInstanceOf(ConflictException.class)
        .hasMessageContaining("object 1 changed at TID 30; nothing");
    server.expectNothing();
    var _ = unaffected.commit();
    server.expect(Vote.class);
  }

  @Test
  void staleCacheEntryFailsOneCommitRaisesTheAlarmAndIsDiscarded() {
    cacheVersion(X, 5);
    WritableSnapshot transaction = begin();
    Snapshot bystander = begin();
    expectHit(transaction, X, 5);
    transaction.write(X, WritableSnapshot.AS_READ, encodeVersion(X, 20));
    CompletableFuture<Long> commit = transaction.commit();
    server.reply(server.expect(Vote.class), new Conflict(new long[] {X}, new long[] {8}, true, 8));

    assertThat(getFailure(commit)).isInstanceOf(ConflictException.class);
    assertThat(getStatistics().cacheFaultCount()).isEqualTo(1);
    assertThatThrownBy(() -> bystander.load(X)).isInstanceOf(UnavailableException.class);
    expectMiss(begin(), X, 8);
  }

  @Test
  void explicitReadTidIsMarkedSoThatItsConflictRaisesNoAlarm() {
    WritableSnapshot transaction = begin();
    transaction.write(X, 5, encodeVersion(X, 20));
    var _ = transaction.commit();

    assertThat(server.expect(Vote.class).message().writes())
        .extracting(Write::readTid)
        .containsExactly(Write.toExplicit(5));
  }

  @Test
  void auditMismatchDiscardsTheCache() {
    cacheVersion(X, 5);
    idle(AUDIT_INTERVAL.multipliedBy(3).dividedBy(4).minusSeconds(1));
    while (!server.hasRequest()) {
      idle(Duration.ofMillis(500));
    }
    Request<Audit> audit = server.expect(Audit.class);
    assertThat(audit.message().oids()).containsOnly(X);
    assertThat(audit.message().checksums()).containsOnly(Envelope.getChecksum(encodeVersion(X, 5)));
    server.reply(audit, new AuditResult(new long[] {X}));

    assertThat(getStatistics().cacheFaultCount()).isEqualTo(1);
    expectMiss(begin(), X, 8);
  }

  @Test
  void lostAcknowledgmentIsResolvedByQueryAndInstallsNothing() {
    CompletableFuture<Long> commit = writeX().commit();
    CommitId commitId = server.expect(Vote.class).message().commitId();
    reconnect();
    Request<QueryOutcome> query = server.expect(QueryOutcome.class);
    assertThat(query.message().commitId()).isEqualTo(commitId);
    invalidate(20, X);
    server.reply(query, new Saved(20));

    assertThat(getResult(commit)).isEqualTo(20);
    expectMiss(begin(), X, 20);
  }

  @Test
  void fencedCommitVotesAgainUnderANewId() {
    CompletableFuture<Long> commit = writeX().commit();
    Request<Vote> first = server.expect(Vote.class);
    server.reply(first, new OutcomeUnknown());
    server.reply(server.expect(QueryOutcome.class), new Refused(ErrorCode.UNAVAILABLE, "election"));
    scheduler.advance(Duration.ofMillis(10));
    server.reply(server.expect(QueryOutcome.class), NOT_SAVED);
    scheduler.advance(Duration.ofMillis(10));

    Request<Vote> second = server.expect(Vote.class);
    assertThat(second.message().commitId()).isNotEqualTo(first.message().commitId());
    invalidate(20, X);
    server.reply(second, new Saved(20));
    assertThat(getResult(commit)).isEqualTo(20);
  }

  @Test
  void unreachableClusterGivesAnUnknownOutcomeThatResolvesLater() {
    CompletableFuture<Long> commit = writeX().commit();
    CommitId commitId = server.expect(Vote.class).message().commitId();
    scheduler.advance(COMMIT_TIMEOUT.minusSeconds(1));
    assertThat(commit).isNotDone();
    scheduler.advance(Duration.ofSeconds(2));
    assertThat(getFailure(commit))
        .isInstanceOfSatisfying(
            CommitOutcomeUnknownException.class,
            failure -> assertThat(failure.getCommitId()).isEqualTo(commitId));

    server = getSessionConnection();
    reconnect();
    server.expectNothing();
    var outcome = core.resolveCommit(commitId);
    server.reply(server.expect(QueryOutcome.class), NOT_SAVED);
    assertThat(getResult(outcome)).isEmpty();
  }

  @Test
  void unansweredCommitOnAHealthyConnectionIsQueried() {
    var _ = writeX().commit();
    server.expect(Vote.class);
    idle(COMMIT_TIMEOUT.dividedBy(2).plusSeconds(1));

    server.expectAfter(RenewVote.class, QueryOutcome.class);
    server.expectNothing();
  }

  @Test
  void queuedCommitIsMarkedOverdueAtTheUnavailableTimeoutAndEndsOnlyByItsReply() {
    var commit = writeX().commit();
    Request<Vote> vote = server.expect(Vote.class);
    Duration interval = Duration.ofMillis(250);
    for (int count = 1; count <= UNAVAILABLE_TIMEOUT.dividedBy(interval); count++) {
      idle(interval);
      assertThat(server.expect(RenewVote.class).message().overdue())
          .isEqualTo(interval.multipliedBy(count).equals(UNAVAILABLE_TIMEOUT));
    }
    assertThat(commit).isNotDone();

    server.reply(vote, new Refused(ErrorCode.OVERLOADED, "queued"));

    assertThat(getFailure(commit)).isInstanceOf(UnavailableException.class);
    server.expectNothing();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void voteIsRenewedUntilItIsAnswered(boolean finish) {
    WritableSnapshot transaction = writeX();
    var _ = finish ? transaction.commit() : transaction.vote();
    Request<Vote> vote = server.expect(Vote.class);
    for (int count = 0; count < 20; count++) {
      idle(Duration.ofMillis(250));
      Request<RenewVote> renewal = server.expect(RenewVote.class);
      assertThat(renewal.message().commitId()).isEqualTo(vote.message().commitId());
      server.reply(renewal, new Refused(ErrorCode.VOTE_EXPIRED, "waiting"));
      server.expectNothing();
    }

    server.reply(vote, new Refused(ErrorCode.INVALID_REQUEST, "invalid"));
    idle(Duration.ofSeconds(1));
    server.expectNothing();
  }

  @Test
  void reservationIsRenewedWhileItWaits() {
    HeldReservation reservation =
        new HeldReservation(begin().session, id -> new Reserve(id, new long[] {X}), false);
    var _ = begin().session.submit(reservation.getAcquisition());
    long reservationId = server.expect(Reserve.class).message().reservationId();

    idle(Duration.ofMillis(250));

    assertThat(server.expect(RenewReservation.class).message().reservationId())
        .isEqualTo(reservationId);
  }

  @Test
  void closingTheClientDuringACommitReportsAnUnknownOutcome() {
    CompletableFuture<Long> commit = writeX().commit();
    server.expect(Vote.class);
    var _ = core.close();

    assertThat(getFailure(commit)).isInstanceOf(CommitOutcomeUnknownException.class);
  }

  @Test
  void closingAVotedTransactionAbortsItAndCachesNothing() {
    WritableSnapshot transaction = writeX();
    var _ = transaction.vote();
    Request<Vote> vote = server.expect(Vote.class);
    server.reply(vote, new Voted(2000));
    transaction.close();

    assertThat(server.expect(Abort.class).message().commitId())
        .isEqualTo(vote.message().commitId());
    expectMiss(begin(), X, 5);
  }

  @Test
  void votesThatWaitForLocksLeaveRoomForTheHoldersRequests() {
    List<Request<Vote>> waitingVotes = new ArrayList<>();
    for (int count = 0; count < LockRequests.Kind.VOTE.maxStartedCount; count++) {
      var _ = writeX().commit();
      waitingVotes.add(server.expect(Vote.class));
    }
    var _ = writeX().commit();
    server.expectNothing();

    WritableSnapshot holder = writeX();
    holder.setReservationId(7);
    expectMiss(holder, Y, 5);
    var _ = holder.commit();
    assertThat(server.expect(Vote.class).message().reservationId()).isEqualTo(7);
    invalidate(20, X);
    server.reply(waitingVotes.getFirst(), new Conflict(new long[] {X}, new long[] {20}, false, 20));
    assertThat(server.expect(Vote.class).message().reservationId()).isZero();
  }

  @Test
  void shedCommitFailsAtOnceWithThoseThatQueueBehindIt() {
    CompletableFuture<Long> shedCommit = writeX().commit();
    Request<Vote> vote = server.expect(Vote.class);
    for (int count = 1; count < LockRequests.Kind.VOTE.maxStartedCount; count++) {
      var _ = writeX().commit();
      server.expect(Vote.class);
    }
    CompletableFuture<Long> queuedCommit = writeX().commit();
    server.expectNothing();

    server.reply(vote, new Refused(ErrorCode.QUEUE_TIMEOUT, "overloaded", 500));

    server.expectNothing();
    for (CompletableFuture<Long> commit : List.of(shedCommit, queuedCommit)) {
      assertThat(getFailure(commit))
          .isInstanceOfSatisfying(
              UnavailableException.class,
              failure -> assertThat(failure.getRetryAfter()).hasMillis(500));
    }
  }

  @Test
  void waitingReservationsLeaveRoomForVotes() {
    for (int count = 0; count < LockRequests.Kind.RESERVATION.maxStartedCount; count++) {
      Session session = begin().session;
      var _ =
          session.submit(
              new HeldReservation(session, id -> new Reserve(id, new long[] {Y}), false)
                  .getAcquisition());
      server.expect(Reserve.class);
    }

    var _ = writeX().commit();

    server.expect(Vote.class);
  }

  @Test
  void batchCommitsLeaveRoomForTheClientsOtherCommits() {
    for (int count = 0; count < 2 * LockRequests.Kind.VOTE.maxStartedCount; count++) {
      WritableSnapshot transaction = writeX();
      transaction.setBatch(true);
      var _ = transaction.commit();
    }
    for (int count = 0; count < LockRequests.Kind.BATCH.maxStartedCount; count++) {
      assertThat(server.expect(Vote.class).message().batch()).isTrue();
    }

    var _ = writeX().commit();

    assertThat(server.expect(Vote.class).message().batch()).isFalse();
  }

  @Test
  void writesPastTheCommitLimitAreRefusedAtOnce() {
    WritableSnapshot transaction = begin();
    byte[] quarter = Envelope.encode(new byte[Limits.MAX_COMMIT_BYTES / 4], new long[0]);
    for (long oid = 1; oid <= 4; oid++) {
      transaction.write(oid, WritableSnapshot.AS_READ, quarter);
    }

    assertThatThrownBy(() -> transaction.write(5, WritableSnapshot.AS_READ, encodeVersion(X, 20)))
        .hasMessageContaining("256 MiB");
    transaction.write(4, WritableSnapshot.AS_READ, encodeVersion(X, 20));
    transaction.write(5, WritableSnapshot.AS_READ, encodeVersion(X, 20));
  }
}
