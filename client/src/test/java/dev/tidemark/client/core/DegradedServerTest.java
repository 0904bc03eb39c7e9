package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.UnavailableException;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Verdict;
import dev.tidemark.protocol.Message.Welcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
  void clientTriesAnotherServerWhileItsOwnAnswersOnlyPings() {
    ScriptedConnection slow = server;
    var load = begin().load(X);

    assertThat(answerPingsUntilProbe()).isEqualTo(Duration.ofSeconds(2));
    completeMove();

    assertThat(slow.isClosed()).isTrue();
    assertThat(server.getRemoteAddress()).isNotEqualTo(slow.getRemoteAddress());
    replyOpen(server.expect(Load.class), X, 5);
    assertLoaded(load, X, 5);
  }

  @Test
  void answersToOtherReadsDoNotHideAnOverdueOne() {
    var _ = begin().load(X);
    server.expect(Load.class);
    idle(Duration.ofMillis(1500));
    cacheVersion(Y, 5);

    assertThat(answerPingsUntilProbe()).isEqualTo(Duration.ofMillis(500));
  }

  @Test
  void readThatIsSlowOnEveryServerCausesOneMove() {
    var load = begin().load(X);
    answerPingsUntilProbe();
    completeMove();
    int connectionCount = connections.size();

    idle(Duration.ofSeconds(7));

    assertThat(connections).hasSize(connectionCount);
    replyOpen(server.expect(Load.class), X, 5);
    assertLoaded(load, X, 5);
  }

  @Test
  void moveDoesNotFailAReadThatIsFasterThanItsTimeout() {
    var load = begin().load(X);
    answerPingsUntilProbe();
    completeMove();

    idle(Duration.ofSeconds(9));

    assertThat(load).as("a read of 9 s with an unavailableTimeout of 10 s").isNotDone();
    replyOpen(server.expect(Load.class), X, 5);
    assertLoaded(load, X, 5);
  }

  @Test
  void unansweredReadFailsOneTimeoutAfterItsMove() {
    var load = begin().load(X);
    answerPingsUntilProbe();
    completeMove();

    idle(UNAVAILABLE_TIMEOUT);

    assertThat(getFailure(load)).isInstanceOf(UnavailableException.class);
  }

  @Test
  void secondMoveWaitsForTheReadsThatTheFirstRestarted() {
    var load = begin().load(X, Y);
    answerPingsUntilProbe();
    completeMove();
    int connectionCount = connections.size();
    var request = server.expect(Load.class);

    for (long oid : List.of(X, Y)) {
      idle(Duration.ofSeconds(9));
      assertThat(connections).hasSize(connectionCount);
      replyOpen(request, oid, 5);
    }

    assertLoaded(load, X, 5);
    var _ = begin().load(Y + 1);
    assertThat(answerPingsUntilProbe()).isLessThan(Duration.ofSeconds(3));
  }

  @Test
  void overdueReadDoesNotInterruptALongUpload() {
    WritableSnapshot transaction = begin();
    transaction.write(Y, 5, encodeVersion(Y, 0));
    var _ = transaction.commit();
    server.expect(Message.Vote.class);
    server.unsentBytes = 20_000_000;
    idle(Duration.ofSeconds(9));
    var _ = begin().load(X);

    idle(Duration.ofSeconds(4));

    assertThat(connections).hasSize(1);
    server.unsentBytes = 0;
    assertThat(answerPingsUntilProbe()).isEqualTo(Duration.ofMillis(100));
  }

  @Test
  void clientStaysWhileALargeReplyArrives() {
    var _ = begin().load(X);
    long requestId = server.expect(Message.Load.class).id();
    for (int step = 0; step < 80; step++) {
      server.pushChunk(requestId);
      scheduler.advance(Duration.ofMillis(100));
      server.answerLastPing();
    }

    assertThat(connections).hasSize(1);
  }

  @Test
  void clientStaysWhileEarlierReadsAreAnswered() {
    List<ScriptedConnection.Request<Load>> requests = new ArrayList<>();
    for (int oid = 1; oid <= 50; oid++) {
      var _ = begin().load(oid);
      requests.add(server.expect(Load.class));
    }

    for (ScriptedConnection.Request<Load> request : requests) {
      replyOpen(request, request.message().oids()[0], 5);
      scheduler.advance(Duration.ofMillis(100));
      assertThat(connections).hasSize(1);
      server.answerLastPing();
    }
  }

  @Test
  void clientStaysWhileAnUnchunkedReplyArrives() {
    var _ = begin().load(X);
    for (int step = 0; step < 10; step++) {
      for (int tick = 0; tick < 5; tick++) {
        server.receivedBytes += 1000;
        scheduler.advance(Duration.ofMillis(100));
      }
      assertThat(connections).hasSize(1);
      server.answerLastPing();
    }
  }

  @Test
  void readWaitExcludesTheTimeBehindAnUpload() {
    server.sentBytes += 4_000_000;
    var _ = begin().load(X);
    for (int step = 0; step < 23; step++) {
      server.push(new Message.KeepAlive());
      scheduler.advance(Duration.ofMillis(100));
      assertThat(connections).hasSize(1);
    }
    server.answerLastPing();

    assertThat(answerPingsUntilProbe()).isBetween(Duration.ofSeconds(2), Duration.ofMillis(2500));
  }

  @Test
  void laterUploadsDoNotHideAnOverdueRead() {
    ScriptedConnection slow = server;
    var _ = begin().load(X);
    for (int step = 0; step < 25; step++) {
      slow.sentBytes += 150_000;
      scheduler.advance(Duration.ofMillis(100));
      slow.answerLastPing();
    }

    assertThat(connections).hasSize(2);
  }

  @Test
  void grownTimeoutAtASilentServerDoesNotDelayAServerThatWelcomes() {
    breakConnection();
    // One timeout at each of the two addresses, and the base timeout of the third attempt.
    while (connections.size() < 4) {
      scheduler.advance(Duration.ofMillis(100));
    }
    ScriptedConnection silent = server;
    scheduler.advance(Duration.ofMillis(1300));
    assertThat(silent.isClosed()).isFalse();
    assertThat(server).as("the probe").isNotSameAs(silent);

    completeMove();

    assertThat(silent.isClosed()).isTrue();
    cacheVersion(X, 5);
  }

  /** Returns the time until the client opens another connection, or 8 s. */
  private Duration answerPingsUntilProbe() {
    ScriptedConnection current = server;
    Duration step = Duration.ofMillis(100);
    int stepCount = 0;
    for (; stepCount < 80 && server.equals(current); stepCount++) {
      scheduler.advance(step);
      current.answerLastPing();
    }
    return step.multipliedBy(stepCount);
  }

  /** Welcomes the probe, and verifies the connection that follows it. */
  private void completeMove() {
    server.expect(Hello.class);
    welcome(Verdict.RESET, START_TID);
    server.expect(Hello.class);
    welcome(Verdict.RESUME, START_TID);
    server.answerLastPing();
  }
}
