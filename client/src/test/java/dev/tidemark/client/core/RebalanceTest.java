package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.core.ScriptedConnection.Request;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Message.Finish;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.protocol.Message.Identity;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Verdict;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Message.Voted;
import dev.tidemark.protocol.Message.Welcome;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The return of a client to its preferred server. */
class RebalanceTest extends ScriptedSession {
  private static final Duration INTERVAL = Duration.ofMinutes(1);

  @Override
  Duration getRebalanceInterval() {
    return INTERVAL;
  }

  @Test
  void clientOnItsPreferredServerOpensNoOtherConnection() {
    idle(INTERVAL.multipliedBy(5));

    assertThat(connections).hasSize(1);
  }

  @Test
  void clientReturnsWithItsCacheOnceThePreferredServerWelcomesIt() {
    String preferredAddress = server.getRemoteAddress();
    cacheVersion(X, 5);
    reconnect();
    ScriptedConnection fallback = server;

    ScriptedConnection probe = awaitProbe();
    assertThat(fallback.isClosed()).isFalse();
    welcomeProbe(probe, IDENTITY);

    assertThat(probe.isClosed()).isTrue();
    assertThat(fallback.isClosed()).isTrue();
    assertThat(server.getRemoteAddress()).isEqualTo(preferredAddress);
    welcome(Verdict.RESUME, server.expect(Hello.class).message().position().tid());
    server.answerLastPing();
    expectHit(begin(), X, 5);
  }

  @Test
  void clientStaysIfThePreferredServerIsSilentOrBelongsToAnotherCluster() {
    reconnect();
    ScriptedConnection silent = awaitProbe();
    welcomeProbe(awaitProbe(), createRestoredIdentity());

    assertThat(silent.isClosed()).isTrue();
    assertThat(connections.get(1).isClosed()).isFalse();
    assertThat(getStatistics().serving()).isTrue();
  }

  @Test
  void moveWaitsForAnUnansweredLoad() {
    reconnect();
    ScriptedConnection fallback = server;
    ScriptedConnection probe = awaitProbe();
    var load = begin().load(X);
    Request<Load> request = fallback.expect(Load.class);

    welcomeProbe(probe, IDENTITY);
    assertThat(fallback.isClosed()).isFalse();
    replyOpen(request, X, 5);

    assertLoaded(load, X, 5);
    assertThat(fallback.isClosed()).isTrue();
  }

  @Test
  void moveWaitsForTheFinishOfAGrantedVote() {
    reconnect();
    ScriptedConnection fallback = server;
    ScriptedConnection probe = awaitProbe();
    WritableSnapshot transaction = begin();
    transaction.write(X, WritableSnapshot.AS_READ, encodeVersion(X, 20));
    var _ = transaction.vote();
    fallback.reply(fallback.expect(Vote.class), new Voted(2000));

    welcomeProbe(probe, IDENTITY);
    assertThat(fallback.isClosed()).isFalse();
    var finish = transaction.finish();
    Request<Finish> request = fallback.expect(Finish.class);
    invalidate(20, X);
    fallback.reply(request, new Saved(20));

    assertThat(getResult(finish)).isEqualTo(20);
    assertThat(fallback.isClosed()).isTrue();
  }

  /** Answers the pings of {@link #server} until a second connection opens, and returns that. */
  private ScriptedConnection awaitProbe() {
    ScriptedConnection serving = server;
    for (int count = 0; count < 400 && server.equals(serving); count++) {
      scheduler.advance(Duration.ofMillis(250));
      serving.answerLastPing();
    }
    ScriptedConnection probe = server;
    server = serving;
    assertThat(probe.expect(Hello.class).message().position()).isNull();
    return probe;
  }

  private static void welcomeProbe(ScriptedConnection probe, Identity identity) {
    probe.push(
        new Welcome(
            Verdict.RESET,
            new HistoryPosition(DATABASE, EPOCH, START_TID),
            identity,
            Duration.ofHours(6).toMillis()));
  }
}
