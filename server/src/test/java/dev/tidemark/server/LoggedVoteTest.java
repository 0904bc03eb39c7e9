package dev.tidemark.server;

import static dev.tidemark.server.ScriptedServer.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.Envelope;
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
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.UploadManifest;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.state.FormatLevels;
import dev.tidemark.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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
  void outcomeQueriesKeepTheLocksUntilTheRepetition(Loss loss) {
    Vote vote = grantVote();
    loseVote(vote, loss);
    startCompetitor(WRITTEN_OID);

    queryOutcomeRepeatedly(vote, Duration.ofSeconds(50));

    assertThat(client.call(createVote(true, 1))).isInstanceOf(Saved.class);
    assertThat(client.getReply(competitorId)).isInstanceOf(Conflict.class);
  }

  @Test
  void outcomeQueriesKeepTheLocksForAtMostTheMaximumDuration() {
    Vote vote = grantVote();
    loseVote(vote, Loss.OUTCOME_QUERY);
    startCompetitor(WRITTEN_OID);

    queryOutcomeRepeatedly(vote, Limits.MAX_VOTE_DURATION.minusSeconds(1));
    assertThat(client.getReply(competitorId)).isNull();
    queryOutcomeRepeatedly(vote, Duration.ofSeconds(2));
    assertThat(client.getReply(competitorId)).isInstanceOf(Saved.class);
  }

  @Test
  void locksExpireAfterTheLastOutcomeQuery() {
    Vote vote = grantVote();
    loseVote(vote, Loss.RESTART);
    startCompetitor(WRITTEN_OID);
    queryOutcomeRepeatedly(vote, Duration.ofSeconds(10));

    renewCompetitor(Limits.LOST_VOTE_TIMEOUT.minusSeconds(2));
    assertThat(client.getReply(competitorId)).isNull();
    renewCompetitor(Duration.ofSeconds(2));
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
    client.commit(createWrites(17_000, Write.CREATE).toArray(Write[]::new));
    for (int writeCount : new int[] {16_000, 17_000}) {
      Vote vote = createVote(false, createWrites(writeCount, Write.BLIND), new long[0]);
      assertThat(client.call(vote)).isInstanceOf(Voted.class);
      assertThat(server.core.getState().listLoggedLocks()).hasSize(writeCount == 16_000 ? 1 : 0);
      client.call(new Abort(vote.commitId()));
    }
  }

  /** The new objects, the uploads and the chunks each exceed the limit by themselves. */
  @Test
  void voteAboveTheLimitLogsItsContendedLocks() {
    long targetOid = 3;
    long[] chunkOids = LongStream.range(20_000, 37_000).toArray();
    byte[] chunk = Envelope.encode(ObjectKind.BLOB_CHUNK, new byte[1], new long[0], true);
    byte[] upload = new UploadManifest(false, List.of()).encodeEnvelope();
    client.commit(write(WRITTEN_OID, Write.CREATE), write(targetOid, Write.CREATE));
    client.commit(createWrites(20_000, 37_000, Write.CREATE, chunk).toArray(Write[]::new));
    client.commit(createWrites(40_000, 49_000, Write.CREATE, upload).toArray(Write[]::new));
    long[] targetOids =
        LongStream.concat(LongStream.of(targetOid), LongStream.of(chunkOids)).toArray();
    List<Write> writes = new ArrayList<>();
    writes.add(new Write(WRITTEN_OID, Write.BLIND, Envelope.encode(new byte[1], targetOids)));
    writes.addAll(createWrites(40_000, 49_000, Write.BLIND, null).toList());
    writes.addAll(createWrites(50_000, 67_000, Write.CREATE, write(0, 0).envelope()).toList());

    Vote vote = createVote(false, writes, targetOids);
    assertThat(client.call(vote)).isInstanceOf(Voted.class);
    assertThat(server.core.getState().listLoggedLocks())
        .singleElement()
        .satisfies(
            locks -> {
              assertThat(locks.exclusiveIds()).containsExactly(WRITTEN_OID);
              assertThat(locks.sharedIds()).contains(CHECKED_OID, ~targetOid).hasSize(4);
            });
    loseVote(vote, Loss.NEXT_TERM);
    competitorId = client.submit(client.createCommit(write(WRITTEN_OID, Write.BLIND)));
    assertThat(client.getReply(competitorId)).isNull();

    assertThat(client.call(createVote(true, writes, targetOids))).isInstanceOf(Saved.class);
    assertThat(client.getReply(competitorId)).isInstanceOf(Conflict.class);
  }

  /** The primary has the same inputs as after the loss of the agent's host. */
  @Test
  @ExpectedFailure(bug = 1380, message = "the repetition after the timeout")
  void repetitionAfterTheTimeoutPrecedesACompetitor() {
    loseVote(grantVote(), Loss.NEXT_TERM);
    startCompetitor(WRITTEN_OID);
    renewCompetitor(Limits.LOST_VOTE_TIMEOUT.plusSeconds(1));

    assertThat(client.call(createVote(true, 1)))
        .as("the repetition after the timeout")
        .isInstanceOf(Saved.class);
  }

  @Test
  @ExpectedFailure(bug = 1381, message = "the repetition above the limit")
  void repetitionAboveTheLimitPrecedesACompetitor() {
    client.commit(createWrites(17_000, Write.CREATE).toArray(Write[]::new));
    Vote vote = createVote(false, createWrites(17_000, Write.BLIND), new long[0]);
    Vote repetition = createVote(true, vote.writes(), new long[0]);
    assertThat(client.call(vote)).isInstanceOf(Voted.class);
    loseVote(vote, Loss.NEXT_TERM);
    client.submit(client.createCommit(write(WRITTEN_OID, Write.BLIND)));

    assertThat(client.call(repetition))
        .as("the repetition above the limit")
        .isInstanceOf(Saved.class);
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

  private void queryOutcomeRepeatedly(Vote vote, Duration duration) {
    for (long count = duration.toSeconds(); count > 0; count--) {
      client.call(new QueryOutcome(vote.commitId()));
      renewCompetitor(Duration.ofSeconds(1));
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

  private static List<Write> createWrites(int writeCount, long readTid) {
    return LongStream.rangeClosed(WRITTEN_OID, writeCount + 1)
        .filter(oid -> oid != CHECKED_OID)
        .mapToObj(oid -> write(oid, readTid))
        .toList();
  }

  private static Stream<Write> createWrites(
      long firstOid, long endOid, long readTid, byte[] envelope) {
    return LongStream.range(firstOid, endOid).mapToObj(oid -> new Write(oid, readTid, envelope));
  }

  private Vote createVote(boolean finish, int writeCount) {
    return createVote(finish, createWrites(writeCount, Write.CREATE), new long[0]);
  }

  private Vote createVote(boolean finish, List<Write> writes, long[] addedReferences) {
    long[] noOids = {};
    return new Vote(
        new CommitId(client.watermark, 100, ++voteCount),
        client.watermark,
        writes,
        new long[] {CHECKED_OID},
        new long[1],
        addedReferences,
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
