package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.blocking.BlockingTransactions;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class RefusedReservationTest extends ScriptedSession {
  @Test
  void runRetriesWithoutAReservationThatExceedsTheHeap() {
    Queue<Runnable> replies = new ArrayDeque<>();
    replies.add(() -> replyWithConflict(20));
    replies.add(() -> replyWithConflict(30));
    replies.add(
        () ->
            server.reply(
                server.expect(Reserve.class), new Refused(ErrorCode.INVALID_REQUEST, "too large")));
    replies.add(
        () -> {
          server.expect(Reserve.class); // The release.
          var vote = server.expect(Vote.class);
          assertThat(vote.message().reservationId()).isZero();
          invalidate(40, X);
          server.reply(vote, new Saved(40));
        });
    scheduler.onPoll = () -> replies.remove().run();

    BlockingTransactions.runTransaction(core, this::begin, tx -> tx.store(X, new byte[1]));

    assertThat(replies).isEmpty();
  }

  private void replyWithConflict(long winnerTid) {
    var vote = server.expect(Vote.class);
    invalidate(winnerTid, X);
    server.reply(vote, new Conflict(new long[] {X}, new long[] {winnerTid}, false, winnerTid));
  }
}
