package dev.tidemark.server;

import static dev.tidemark.server.ScriptedServer.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Abort;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.Finish;
import dev.tidemark.protocol.Message.QueryOutcome;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.RenewVote;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Message.Voted;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.state.FormatLevels;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The locks of a logged vote keep competitors waiting until it is repeated. */
class LoggedVoteTest {
  private static final long LOCKS_ID = 7;
  private static final long WRITTEN_OID = 1;
  private static final long CHECKED_OID = 2;
  private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(500);

  enum Loss {
    NEXT_TERM,
    RESTART,
    EXPIRY,
    OUTCOME_QUERY,
    UNNOTICED
  }

  private ScriptedServer server = new ScriptedServer();
  private ScriptedServer.Client client = server.connect();
  private long voteCount;
  private Vote competitor;
  private long competitorId;

  @BeforeEach
  void raiseFormatLevel() {
    client.call(new AllocateOids(100_000, 0));
    server.scheduler.runFor(Duration.ofSeconds(3));
    assertThat(server.core.getState().getFormatLevel()).isEqualTo(FormatLevels.RELEASE_0_5);
  }

  @AfterEach
  void checkNothingRemains() {
    server.checkCommitMemory();
    assertThat(server.core.getState().listLoggedLocks()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void repeatedVotePrecedesACompetitorAfterEachLoss(Loss loss) {
    Vote vote = grantVote();
    for (int count = 0; count < 3; count++) {
      loseVote(vote, loss);
      if (count == 0 || loss == Loss.NEXT_TERM || loss == Loss.RESTART) {
        startCompetitor(WRITTEN_OID);
      }
      vote = grantVote();
      assertThat(client.getReply(competitorId)).isNull();
    }

    assertThat(client.call(new Finish(vote.commitId(), 0))).isInstanceOf(Saved.class);
    assertThat(client.getReply(competitorId)).isInstanceOf(Conflict.class);
    assertThat(server.core.getState().listLoggedLocks()).isEmpty();
  }

  @Test
  void lostReadCheckDelaysAWriterUntilTheTimeout() {
    loseVote(grantVote(), Loss.RESTART);
    startCompetitor(CHECKED_OID);

    renewCompetitor(Limits.LOST_VOTE_TIMEOUT.minusSeconds(1));
    assertThat(client.getReply(competitorId)).isNull();
    renewCompetitor(Duration.ofSeconds(1));
    assertThat(client.getReply(competitorId)).isInstanceOf(Saved.class);
  }

  @ParameterizedTest
  @EnumSource
  void abortReleasesTheLocksInThisTermAndTheNext(Loss loss) {
    Vote vote = grantVote();
    loseVote(vote, loss);
    startCompetitor(WRITTEN_OID);

    client.call(new Abort(vote.commitId()));

    assertThat(client.getReply(competitorId)).isInstanceOf(Saved.class);
    assertThat(server.core.getState().listLoggedLocks()).isEmpty();
  }

  @Test
  void finishingVoteTakesOverTheLocks() {
    loseVote(grantVote(), Loss.NEXT_TERM);
    startCompetitor(WRITTEN_OID);

    assertThat(client.call(createVote(true, 1))).isInstanceOf(Saved.class);
    assertThat(client.getReply(competitorId)).isInstanceOf(Conflict.class);
    assertThat(server.core.getState().listLoggedLocks()).isEmpty();
  }

  @Test
  void voteIsGrantedOnlyOnceItsLocksAreApplied() {
    server.setCommitting(false);
    Vote vote = createVote(false, 1);
    long requestId = client.submit(vote);
    assertThat(client.call(vote)).isInstanceOf(Refused.class);
    assertThat(client.getReply(requestId)).isNull();

    server.setCommitting(true);
    assertThat(client.getReply(requestId)).isInstanceOf(Voted.class);
  }

  @Test
  void abortDuringTheLoggingLeavesNoLocks() {
    server.setCommitting(false);
    Vote vote = createVote(false, 1);
    long requestId = client.submit(vote);
    client.call(new Abort(vote.commitId()));
    server.setCommitting(true);

    assertThat(client.getReply(requestId)).isInstanceOf(Refused.class);
    assertThat(server.core.getState().listLoggedLocks()).isEmpty();
  }

  @Test
  void renewedVoteEndsAtTheMaximumDuration() {
    Vote vote = grantVote();
    for (long count = Limits.MAX_VOTE_DURATION.dividedBy(RENEWAL_INTERVAL); count > 0; count--) {
      client.call(new RenewVote(vote.commitId()));
      server.scheduler.runFor(RENEWAL_INTERVAL);
    }
    assertThat(server.core.getState().listLoggedLocks()).isEmpty();
  }

  @Test
  void onlyAVoteWithinTheLimitIsLogged() {
    for (int writeCount : new int[] {16_000, 17_000}) {
      Vote vote = createVote(false, writeCount);
      assertThat(client.call(vote)).isInstanceOf(Voted.class);
      assertThat(server.core.getState().listLoggedLocks()).hasSize(writeCount == 16_000 ? 1 : 0);
      client.call(new Abort(vote.commitId()));
    }
  }

  private void loseVote(Vote vote, Loss loss) {
    switch (loss) {
      case NEXT_TERM -> server.startNextTerm();
      case RESTART -> {
        server = server.createRestarted();
        client = server.connect();
      }
      case EXPIRY -> renewCompetitor(Duration.ofSeconds(5));
      case OUTCOME_QUERY -> client.call(new QueryOutcome(vote.commitId()));
      case UNNOTICED -> {}
    }
  }

  private void startCompetitor(long oid) {
    competitor = client.createCommit(write(oid, Write.CREATE));
    competitorId = client.submit(competitor);
    assertThat(client.getReply(competitorId)).isNull();
  }

  private void renewCompetitor(Duration duration) {
    for (long count = duration.dividedBy(RENEWAL_INTERVAL); count > 0; count--) {
      if (competitor != null) {
        client.submit(new RenewVote(competitor.commitId()));
      }
      server.scheduler.runFor(RENEWAL_INTERVAL);
    }
  }

  private Vote grantVote() {
    Vote vote = createVote(false, 1);
    Message reply = client.call(vote);
    assertThat(reply).isInstanceOf(Voted.class);
    return vote;
  }

  private Vote createVote(boolean finish, int writeCount) {
    long[] noOids = {};
    List<Write> writes =
        LongStream.rangeClosed(WRITTEN_OID, writeCount + 1)
            .filter(oid -> oid != CHECKED_OID)
            .mapToObj(oid -> write(oid, Write.CREATE))
            .toList();
    return new Vote(
        new CommitId(client.watermark, 100, ++voteCount),
        client.watermark,
        writes,
        new long[] {CHECKED_OID},
        new long[1],
        noOids,
        false,
        noOids,
        "test",
        "",
        new byte[0],
        0,
        false,
        finish,
        noOids,
        0,
        "",
        "",
        LOCKS_ID);
  }
}
