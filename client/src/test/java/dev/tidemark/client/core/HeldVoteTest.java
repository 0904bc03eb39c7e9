package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.UnavailableException;
import dev.tidemark.client.core.ScriptedConnection.Request;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.Abort;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.Finish;
import dev.tidemark.protocol.Message.QueryOutcome;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.RenewVote;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Message.Voted;
import dev.tidemark.protocol.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What happens between a granted vote and its outcome. */
class HeldVoteTest extends ScriptedSession {
  private static final Voted VOTED = new Voted(2000);
  private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(500);
  private static final Refused EXPIRED = new Refused(ErrorCode.VOTE_EXPIRED, "expired");
  private static final Refused NOT_SAVED = new Refused(ErrorCode.NOT_SAVED, "fenced");

  private final List<CommitId> observedIds = new ArrayList<>();
  private WritableSnapshot transaction;
  private CommitId votedId;

  @BeforeEach
  void grantVote() {
    transaction = begin();
    transaction.setCommitIdObserver(observedIds::add);
    transaction.write(X, WritableSnapshot.AS_READ, encodeVersion(X, 20));
    var _ = transaction.vote();
    Request<Vote> vote = server.expect(Vote.class);
    votedId = vote.message().commitId();
    server.reply(vote, VOTED);
  }

  @Test
  void renewalsEndAtTheMaximumDuration() {
    for (long count = Limits.MAX_VOTE_DURATION.dividedBy(RENEWAL_INTERVAL); count > 1; count--) {
      server.reply(expectRenewal(), VOTED);
    }
    idle(Duration.ofSeconds(5));
    server.expectNothing();
  }

  @Test
  void abortEndsTheRenewals() {
    transaction.close();
    server.expect(Abort.class);
    idle(Duration.ofSeconds(5));
    server.expectNothing();
  }

  @Test
  void voteIsRenewedAndFinishedOnAnotherConnection() {
    reconnect();
    server.reply(expectRenewal(), VOTED);
    CompletableFuture<Long> finish = transaction.finish();
    acknowledgeCommit(server.expect(Finish.class), finish);
  }

  @Test
  void lostVoteIsRepeatedUnderItsIdBeforeTheFinishIsSent() {
    server.reply(expectRenewal(), EXPIRED);
    Request<Vote> repeated = server.expect(Vote.class);
    assertThat(repeated.message().commitId()).isEqualTo(votedId);
    assertThat(repeated.message().finish()).isFalse();
    CompletableFuture<Long> finish = transaction.finish();
    server.expectNothing();

    server.reply(repeated, VOTED);
    acknowledgeCommit(server.expect(Finish.class), finish);
    assertThat(observedIds).containsExactly(votedId);
  }

  @Test
  void finishOfALostVoteVotesAgainUnderItsId() {
    CompletableFuture<Long> finish = transaction.finish();
    server.reply(server.expect(Finish.class), EXPIRED);
    Request<Vote> repeated = expectFinishingVote();

    assertThat(repeated.message().commitId()).isEqualTo(votedId);
    acknowledgeCommit(repeated, finish);
  }

  @Test
  void finishOfALostVoteFailsIfItsObjectChanged() {
    CompletableFuture<Long> finish = transaction.finish();
    server.reply(server.expect(Finish.class), EXPIRED);
    Request<Vote> repeated = expectFinishingVote();
    invalidate(20, X);
    server.reply(repeated, new Conflict(new long[] {X}, new long[] {20}, false, 20));

    assertThat(getFailure(finish)).isInstanceOf(UnavailableException.class);
    assertThat(cache.contains(X, Version.OPEN - 1)).isFalse();
  }

  @Test
  void interruptedFinishIsNotSavedUnderAnotherId() {
    CompletableFuture<Long> finish = transaction.finish();
    interruptFinish();

    assertThat(getFailure(finish)).isInstanceOf(UnavailableException.class);
    idle(Duration.ofSeconds(1));
    server.expectNothing();
  }

  @Test
  void finishWithRetryReportsItsNewId() {
    CompletableFuture<Long> finish = transaction.finishWithRetry();
    interruptFinish();
    Request<Vote> repeated = expectFinishingVote();

    assertThat(observedIds)
        .containsExactly(votedId, repeated.message().commitId())
        .doesNotHaveDuplicates();
    acknowledgeCommit(repeated, finish);
  }

  @Test
  void finishIfHeldDoesNotRepeatALostVote() {
    CompletableFuture<Long> finish = transaction.finishIfHeld();
    server.reply(server.expect(Finish.class), EXPIRED);

    assertThat(getFailure(finish)).isInstanceOf(UnavailableException.class);
    idle(Duration.ofSeconds(1));
    server.expectNothing();
  }

  @Test
  void finishIfHeldIsSentAgainAfterATransientRefusal() {
    CompletableFuture<Long> finish = transaction.finishIfHeld();
    server.reply(server.expect(Finish.class), new Refused(ErrorCode.UNAVAILABLE, "no primary"));
    scheduler.advance(Duration.ofMillis(10));

    acknowledgeCommit(server.expect(Finish.class), finish);
  }

  @Test
  void finishIfHeldWithdrawsAWaitingRepetition() {
    server.reply(expectRenewal(), EXPIRED);
    Request<Vote> repeated = server.expect(Vote.class);
    CompletableFuture<Long> finish = transaction.finishIfHeld();

    assertThat(getFailure(finish)).isInstanceOf(UnavailableException.class);
    assertThat(server.expect(Abort.class).message().commitId()).isEqualTo(votedId);
    idle(Duration.ofSeconds(1));
    server.expectNothing();
    // The abort may overtake the upload of a large vote.
    server.reply(repeated, VOTED);
    assertThat(server.expect(Abort.class).message().commitId()).isEqualTo(votedId);
  }

  private void interruptFinish() {
    server.expect(Finish.class);
    reconnect();
    server.reply(server.expect(QueryOutcome.class), NOT_SAVED);
  }

  private Request<RenewVote> expectRenewal() {
    idle(RENEWAL_INTERVAL);
    Request<RenewVote> renewal = server.expect(RenewVote.class);
    assertThat(renewal.message().commitId()).isEqualTo(votedId);
    return renewal;
  }

  private Request<Vote> expectFinishingVote() {
    scheduler.advance(Duration.ofMillis(10));
    Request<Vote> vote = server.expect(Vote.class);
    assertThat(vote.message().finish()).isTrue();
    return vote;
  }

  private void acknowledgeCommit(Request<?> request, CompletableFuture<Long> finish) {
    invalidate(20, X);
    server.reply(request, new Saved(20));
    assertThat(getResult(finish)).isEqualTo(20);
  }
}
