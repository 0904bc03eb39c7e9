package dev.tidemark.server;

import static dev.tidemark.server.ScriptedServer.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.Finish;
import dev.tidemark.protocol.Message.OutcomeUnknown;
import dev.tidemark.protocol.Message.QueryOutcome;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Message.Voted;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.state.CheckpointCodec;
import dev.tidemark.testing.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FenceLimitTest {
  private static final int MAX_FENCE_COUNT = 32_768;
  private static final int MAX_CHECKPOINT_BYTES = 24 * MAX_FENCE_COUNT + 4096;
  private static final long QUERIED_CLIENT_ID = -1;

  private final ScriptedServer server = new ScriptedServer();
  private final ScriptedServer.Client client = server.connect();
  private long queryCount;

  @BeforeEach
  void allocateOids() {
    var _ = client.call(new AllocateOids(100, 0));
  }

  @Test
  void queriesBetweenCommitsAreAllAnsweredAndTheirFencesStayBounded() {
    Vote delayed = client.createCommit(write(100, Write.CREATE));
    assertRefused(client.call(new QueryOutcome(delayed.commitId())), ErrorCode.NOT_SAVED);
    for (long oid = 1; oid <= 6; oid++) {
      assertRefused(queryOutcomes(client.watermark, MAX_FENCE_COUNT / 4), ErrorCode.NOT_SAVED);
      client.commit(write(oid, Write.CREATE));
      server.scheduler.runFor(Duration.ofSeconds(1));
    }

    assertThat(measureCheckpointBytes()).isLessThan(MAX_CHECKPOINT_BYTES);
    assertRefused(client.call(delayed), ErrorCode.NOT_SAVED);
  }

  @Test
  void idleDatabaseWithTooManyFencesRefusesQueriesUntilItsNextCommit() {
    assertRefused(queryOutcomes(client.watermark, MAX_FENCE_COUNT), ErrorCode.NOT_SAVED);
    server.scheduler.runFor(Duration.ofMinutes(10));
    QueryOutcome query = new QueryOutcome(createCommitId(client.watermark));
    assertRefused(client.call(query), ErrorCode.OVERLOADED);
    assertRefused(
        client.call(new QueryOutcome(new CommitId(client.watermark, QUERIED_CLIENT_ID, 1))),
        ErrorCode.NOT_SAVED);

    client.commit(write(1, Write.CREATE));
    server.scheduler.runFor(Duration.ofSeconds(1));
    assertRefused(client.call(query), ErrorCode.NOT_SAVED);
    assertThat(measureCheckpointBytes()).isLessThan(4096);
  }

  @Test
  @ExpectedFailure(bug = 1424, message = "the outcome in an idle database")
  void idleDatabaseAnswersAQueryBeyondTheLimitOnFences() {
    assertRefused(queryOutcomes(client.watermark, MAX_FENCE_COUNT), ErrorCode.NOT_SAVED);
    QueryOutcome query = new QueryOutcome(createCommitId(client.watermark));
    var _ = client.call(query);
    server.scheduler.runFor(Duration.ofMinutes(10));

    assertThat(((Refused) client.call(query)).code())
        .as("the outcome in an idle database")
        .isEqualTo(ErrorCode.NOT_SAVED);
  }

  @Test
  void excessFencesDoNotEndAGrantedVote() {
    Vote vote = client.createVote(false, 0, new long[0], write(100, Write.CREATE));
    assertThat(client.call(vote)).isInstanceOf(Voted.class);
    var _ = queryOutcomes(client.watermark, MAX_FENCE_COUNT);
    client.commit(write(1, Write.CREATE));
    server.scheduler.runFor(Duration.ofSeconds(1));

    assertThat(client.call(new Finish(vote.commitId(), 0))).isInstanceOf(Saved.class);
  }

  @Test
  void queryOfAnUnissuedBaseTidIsUnknownAndLeavesNoFence() {
    int checkpointBytes = measureCheckpointBytes();

    assertThat(queryOutcomes(Long.MAX_VALUE, 100)).isEqualTo(new OutcomeUnknown());
    assertThat(measureCheckpointBytes()).isEqualTo(checkpointBytes);
  }

  /** Returns the reply to the last of {@code count} queries of distinct IDs. */
  private Message queryOutcomes(long baseTid, int count) {
    long requestId = 0;
    for (int index = 1; index <= count; index++) {
      requestId = client.deliver(new QueryOutcome(createCommitId(baseTid)));
      if (index % 256 == 0 || index == count) {
        server.runDueTasks();
      }
    }
    return client.getReply(requestId);
  }

  private CommitId createCommitId(long baseTid) {
    return new CommitId(baseTid, QUERIED_CLIENT_ID, ++queryCount);
  }

  private int measureCheckpointBytes() {
    return CheckpointCodec.encode(server.core.getState()).length;
  }

  private static void assertRefused(Message reply, ErrorCode code) {
    assertThat(reply)
        .isInstanceOfSatisfying(Refused.class, r -> assertThat(r.code()).isEqualTo(code));
  }
}
