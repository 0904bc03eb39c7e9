package dev.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Write;
import dev.tidemark.storage.ChangeLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client's time that a standalone server records with a commit. */
class ClientTimeTest {
  private static final long CLIENT_MICROS = 1_800_000_000_000_000L;

  private final ScriptedServer server = new ScriptedServer();
  private final ScriptedServer.Client client = server.connect();

  @Test
  void waitForLocksIsAddedToTheTimeOfTheVote() {
    CommitId holderId = lockRoot();
    ScriptedServer.Client waiter = server.connect();
    Vote vote = waiter.createCommit(ScriptedServer.write(0, Write.BLIND));
    long requestId = waiter.submit(copyWithTime(vote, CLIENT_MICROS));
    server.scheduler.runFor(Duration.ofMillis(1500));
    client.call(new Message.Abort(holderId));

    assertThat(readClientMicros(waiter.getReply(requestId))).isEqualTo(CLIENT_MICROS + 1_500_000);
  }

  @Test
  void timeBetweenVoteAndFinishIsNotAdded() {
    CommitId commitId = lockRoot();
    server.scheduler.runFor(Duration.ofMillis(1500));

    assertThat(readClientMicros(client.call(new Message.Finish(commitId, CLIENT_MICROS))))
        .isEqualTo(CLIENT_MICROS);
  }

  /** A recorded time of 1970 would make {@code restore} refuse every time before this commit. */
  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, 0, 3_600_000_000L, Long.MAX_VALUE})
  void implausibleTimeIsNotRecorded(long clientMicros) {
    assertThat(readClientMicros(client.call(new Message.Finish(lockRoot(), clientMicros))))
        .isZero();
  }

  private CommitId lockRoot() {
    Vote vote = client.createVote(false, 0, new long[0], ScriptedServer.write(0, Write.BLIND));
    assertThat(client.call(vote)).isInstanceOf(Message.Voted.class);
    return vote.commitId();
  }

  private long readClientMicros(Message reply) {
    long tid = ((Saved) reply).tid();
    List<ChangeLog.Commit> commits = new ArrayList<>();
    server.changeLog.visitCommits(tid - 1, tid, commits::add);
    return commits.getFirst().record().getClientMicros();
  }

  private static Vote copyWithTime(Vote vote, long clientMicros) {
    return new Vote(
        vote.commitId(),
        vote.snapshotTid(),
        vote.writes(),
        vote.checkedOids(),
        vote.checkedTids(),
        vote.addedReferences(),
        vote.danglingAllowed(),
        vote.clientName(),
        vote.label(),
        vote.metadata(),
        vote.reservationId(),
        vote.finish(),
        clientMicros);
  }
}
