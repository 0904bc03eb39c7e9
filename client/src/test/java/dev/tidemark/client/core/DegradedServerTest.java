package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.protocol.Message.Verdict;
import dev.tidemark.protocol.Message.Welcome;
import dev.tidemark.testing.ExpectedFailure;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class DegradedServerTest extends ScriptedSession {
  @Test
  void clientLeavesADegradedServerButNotForAnotherDegradedOne() {
    ScriptedConnection degraded = server;
    degraded.push(new Message.Degraded());
    scheduler.advance(Duration.ofMillis(100));
    ScriptedConnection firstProbe = server;
    firstProbe.expect(Hello.class);
    firstProbe.push(new Message.Degraded());
    scheduler.advance(Duration.ofMillis(100));
    assertThat(firstProbe.isClosed()).isTrue();
    assertThat(degraded.isClosed()).isFalse();

    String address = server.getRemoteAddress();
    server.expect(Hello.class);
    server.push(
        new Welcome(
            Verdict.RESET,
            new HistoryPosition(IDENTITY.cluster().databaseId(), UUID.randomUUID(), 1),
            IDENTITY,
            0));

    assertThat(degraded.isClosed()).isTrue();
    assertThat(server.getRemoteAddress())
        .isEqualTo(address)
        .isNotEqualTo(degraded.getRemoteAddress());
  }

  @Test
  void silentServerDoesNotKeepAClientOnADegradedOne() {
    ScriptedConnection degraded = server;
    degraded.push(new Message.Degraded());
    scheduler.advance(Duration.ofMillis(100));
    ScriptedConnection silent = server;
    scheduler.advance(Duration.ofMillis(700));

    assertThat(silent.isClosed()).isTrue();
    assertThat(server).isNotIn(degraded, silent);
    server.expect(Hello.class);
  }

  @Test
  @ExpectedFailure(bug = 98, message = "connections after an unanswered load")
  void clientTriesAnotherServerWhileItsOwnAnswersOnlyPings() {
    ScriptedConnection slow = server;
    var _ = begin().load(X);
    for (int step = 0; step < 30; step++) {
      scheduler.advance(Duration.ofMillis(100));
      slow.answerLastPing();
    }

    assertThat(connections).as("connections after an unanswered load").hasSizeGreaterThan(1);
  }
}
