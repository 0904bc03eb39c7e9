package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.UnavailableException;
import dev.tidemark.client.core.ScriptedConnection.Request;
import dev.tidemark.client.session.LockRequests;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.QueryOutcome;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.RenewVote;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The timeouts of a commit start again while its bytes leave. */
class SlowUploadTest extends ScriptedSession {
  private static final Duration LONG_UPLOAD = COMMIT_TIMEOUT.multipliedBy(10);

  @BeforeEach
  void queueUpload() {
    server.unsentUploadBytes = Long.MAX_VALUE;
  }

  @Test
  void commitIsNeitherCancelledNorOverdueDuringItsUpload() {
    CompletableFuture<Long> commit = startCommit();
    Request<Vote> vote = server.expect(Vote.class);

    continueUpload(LONG_UPLOAD);
    server.unsentUploadBytes = 0;
    idle(Duration.ofSeconds(1));

    do {
      assertThat(server.expect(RenewVote.class).message().overdue()).isFalse();
    } while (server.hasRequest());
    invalidate(20, X);
    server.reply(vote, new Saved(20));
    assertThat(getResult(commit)).isEqualTo(20);
  }

  /** Bug 1450: the refusals of such renewals queued before the pongs and the commits' replies. */
  @Test
  void unsentVoteIsNotRenewed() {
    var _ = startCommit();
    server.expect(Vote.class);

    continueUpload(Duration.ofSeconds(2));
    idle(Duration.ofSeconds(2));

    assertThat(server.hasRequest()).isFalse();
  }

  @Test
  void stalledUploadTimesOut() {
    var _ = startCommit();
    server.expect(Vote.class);
    continueUpload(LONG_UPLOAD);

    idle(COMMIT_TIMEOUT.dividedBy(2).plusSeconds(1));

    server.expectAfter(RenewVote.class, QueryOutcome.class);
  }

  @Test
  void commitInTheClientsQueueWaitsForEarlierUploads() {
    List<CompletableFuture<Long>> commits =
        Stream.generate(this::startCommit)
            .limit(LockRequests.Kind.VOTE.maxStartedCount + 1)
            .toList();
    scheduler.runDueTasks();

    continueUpload(COMMIT_TIMEOUT);
    assertThat(commits).noneMatch(CompletableFuture::isDone);

    idle(UNAVAILABLE_TIMEOUT.plusSeconds(1));
    assertThat(getFailure(commits.getLast())).isInstanceOf(UnavailableException.class);
  }

  @Test
  void uploadThatIsAlwaysRefusedIsNotRepeatedIndefinitely() {
    CompletableFuture<Long> commit = startCommit();
    int voteCount = 0;
    for (; !commit.isDone() && voteCount < 100; voteCount++) {
      Request<Vote> vote = server.expectAfter(RenewVote.class, Vote.class);
      continueUpload(UNAVAILABLE_TIMEOUT.plusSeconds(1));
      server.reply(vote, new Refused(ErrorCode.UNAVAILABLE, "no primary"));
      idle(Duration.ofMillis(250));
    }

    assertThat(voteCount).isEqualTo(3);
    assertThat(getFailure(commit)).isInstanceOf(UnavailableException.class);
  }

  private CompletableFuture<Long> startCommit() {
    WritableSnapshot transaction = begin();
    transaction.write(X, WritableSnapshot.AS_READ, encodeVersion(X, 20));
    return transaction.commit();
  }

  private void continueUpload(Duration duration) {
    for (long second = 0; second < duration.toSeconds(); second++) {
      server.unsentUploadBytes--;
      idle(Duration.ofSeconds(1));
    }
  }
}
