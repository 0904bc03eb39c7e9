package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.core.ScriptedConnection.Request;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Finish;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.protocol.Message.Identity;
import dev.tidemark.protocol.Message.KeepAlive;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Verdict;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Message.Voted;
import dev.tidemark.protocol.Message.Welcome;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The moves of a serving client to a preferred, a nearer or a responsive server. */
class RebalanceTest extends ScriptedSession {
  private static final Duration INTERVAL = Duration.ofMinutes(1);

  private final Map<String, Duration> roundTrips = new HashMap<>();

  @Override
  Duration getRebalanceInterval() {
    return INTERVAL;
  }

  @Test
  void clientOnItsPreferredServerOnlyMeasuresEachServerOnce() {
    assertThat(findProbe(INTERVAL.multipliedBy(5))).isNull();

    assertThat(connections).hasSize(3);
  }

  @Test
  void clientLeavesAFarServerAndDoesNotReturnToIt() {
    String farAddress = server.getRemoteAddress();
    roundTrips.put(farAddress, Duration.ofMillis(80));

    // Two measurements, each after a mean delay of 1 s and with eight samples of 80 ms.
    ScriptedConnection probe = findProbe(Duration.ofSeconds(4));
    welcomeProbe(probe, IDENTITY);
    welcome(Verdict.RESUME, server.expect(Hello.class).message().position().tid());
    server.answerLastPing();

    assertThat(getStatistics().serverAddress()).isNotEqualTo(farAddress).isNotEmpty();
    assertThat(findProbe(INTERVAL.multipliedBy(5))).isNull();
  }

  @Test
  void clientReturnsSoonToAServerThatOnlyLoadMadeAppearFar() {
    String busyAddress = server.getRemoteAddress();
    roundTrips.put(busyAddress, Duration.ofMillis(80));
    welcomeProbe(findProbe(Duration.ofSeconds(6)), IDENTITY);
    welcome(Verdict.RESUME, server.expect(Hello.class).message().position().tid());
    server.answerLastPing();

    roundTrips.clear();

    ScriptedConnection probe = findProbe(Duration.ofSeconds(8));
    assertThat(probe).isNotNull();
    assertThat(probe.getRemoteAddress()).isEqualTo(busyAddress);
  }

  @Test
  void clientConnectsToAMemberThatOnlyAPongHasNamed() {
    reportMembers("a:1", "b:1", "c:1");

    assertThat(listAttemptedAddresses()).containsOnly("a:1", "b:1", "c:1");
  }

  @Test
  void clientAcceptsTheMembersOfAServerThatWasRemoved() {
    reportMembers("a:1", "b:1", "c:1");
    reportMembers("d:1");

    assertThat(listAttemptedAddresses()).containsOnly("a:1", "b:1", "d:1");
  }

  @Test
  void clientIgnoresTheMembersOfAServerBehindAProxy() {
    reportMembers("c:1", "d:1");

    assertThat(listAttemptedAddresses()).containsOnly("a:1", "b:1");
  }

  private void reportMembers(String... addresses) {
    server.push(new Message.Pong(server.getLastPing().sendNanos(), 0, List.of(addresses)));
  }

  /** Fails every connection for two rounds of attempts. */
  private List<String> listAttemptedAddresses() {
    for (int count = 0; count < 8; count++) {
      breakConnection();
    }
    return connections.stream().map(ScriptedConnection::getRemoteAddress).toList();
  }

  @Test
  void oneSlowMeasurementMovesNoClient() {
    roundTrips.put(server.getRemoteAddress(), Duration.ofMillis(30));
    while (connections.size() < 3
        || !connections.subList(1, 3).stream().allMatch(ScriptedConnection::isClosed)) {
      assertThat(findProbe(Duration.ofMillis(20))).isNull();
    }
    roundTrips.clear();

    assertThat(findProbe(INTERVAL.multipliedBy(2))).isNull();
  }

  @Test
  void clientReturnsSoonAfterAnOutage() {
    assertThat(findProbe(Duration.ofSeconds(2))).isNull();
    reconnectAfterOutage();

    assertThat(findProbe(Duration.ofSeconds(2))).isNotNull();
  }

  @Test
  void pausedServerCausesAProbeRightAfterAnOutage() {
    assertThat(findProbe(Duration.ofSeconds(2))).isNull();
    reconnect();
    reconnectAfterOutage();
    assertThat(findProbe(Duration.ofSeconds(2))).isNull();
    ScriptedConnection paused = server;

    var _ = begin().load(X);
    scheduler.advance(Duration.ofMillis(500));

    assertThat(server).as("the probe").isNotSameAs(paused);
  }

  @Test
  void outageStartsNoMeasurementOfRoundTrips() {
    // A far server is measured again in every round.
    roundTrips.put(server.getRemoteAddress().equals("a:1") ? "b:1" : "a:1", Duration.ofMillis(80));
    assertThat(findProbe(Duration.ofSeconds(6))).isNull();
    reconnect();
    reconnectAfterOutage();
    int connectionCount = connections.size();

    assertThat(findProbe(Duration.ofMillis(1500))).isNull();
    assertThat(connections).hasSize(connectionCount);
  }

  @Test
  void helloTellsOnlyThePreferredServerThatItIs() {
    String preferredAddress = server.getRemoteAddress();

    for (int count = 0; count < 4; count++) {
      Hello hello = breakConnection();
      assertThat(hello.preferredServer())
          .isEqualTo(server.getRemoteAddress().equals(preferredAddress));
    }
  }

  private void reconnectAfterOutage() {
    long tid = breakConnection().position().tid();
    for (int count = 0; count < 3; count++) {
      scheduler.advance(Duration.ofMillis(500));
      server.push(new KeepAlive());
    }
    welcome(Verdict.RESUME, tid);
    server.answerLastPing();
  }

  @Test
  void clientTriesItsPreferredServerEveryFewSecondsAfterLeavingIt() {
    assertThat(findProbe(Duration.ofSeconds(2))).isNull();
    String preferredAddress = server.getRemoteAddress();
    reconnect();

    for (int count = 0; count < 10; count++) {
      ScriptedConnection probe = findProbe(Duration.ofSeconds(8));
      assertThat(probe).isNotNull();
      assertThat(probe.getRemoteAddress()).isEqualTo(preferredAddress);
      probe.push(new Message.Degraded());
    }
  }

  @Test
  void clientReturnsLessOftenToAServerThatItKeepsLeaving() {
    assertThat(findProbe(Duration.ofSeconds(2))).isNull();
    long startNanos = scheduler.getNanos();

    for (int count = 0; count < 8; count++) {
      reconnect();
      welcomeProbe(awaitProbe(), IDENTITY);
      welcome(Verdict.RESUME, server.expect(Hello.class).message().position().tid());
      server.answerLastPing();
    }

    assertThat(Duration.ofNanos(scheduler.getNanos() - startNanos)).isGreaterThan(INTERVAL);
  }

  @Test
  void loadMovesFromAPausedServerAsSoonAsAnotherIsCurrent() {
    ScriptedConnection paused = server;
    var load = begin().load(X);
    scheduler.advance(Duration.ofMillis(500));
    assertThat(paused.isClosed()).isFalse();

    server.expect(Hello.class);
    welcomeProbe(server, IDENTITY);
    welcome(Verdict.RESUME, server.expect(Hello.class).message().position().tid());
    server.answerLastPing();
    replyOpen(server.expect(Load.class), X, 5);

    assertThat(paused.isClosed()).isTrue();
    assertLoaded(load, X, 5);
  }

  @Test
  void uploadDelaysAMoveWithinOneEpoch() {
    ScriptedConnection paused = startUploadToSilentServer();
    welcomeProbe(server, IDENTITY);
    assertThat(paused.isClosed()).isFalse();
  }

  @Test
  void electionEndsTheWaitForAnUpload() {
    ScriptedConnection paused = startUploadToSilentServer();
    HistoryPosition position = new HistoryPosition(DATABASE, new UUID(7, 7), 1000);

    server.push(new Welcome(Verdict.RESET, position, IDENTITY, 1000));

    assertThat(paused.isClosed()).isTrue();
  }

  /** Returns the silent server's connection, and leaves the probe of another in {@code server}. */
  private ScriptedConnection startUploadToSilentServer() {
    ScriptedConnection silent = server;
    var _ = begin().load(X);
    silent.sentBytes += 1 << 20;
    scheduler.advance(Duration.ofMillis(500));
    assertThat(server).as("the probe").isNotSameAs(silent);
    return silent;
  }

  @Test
  void clientStaysIfItsServerAnswersBeforeAnother() {
    ScriptedConnection slow = server;
    var load = begin().load(X);
    scheduler.advance(Duration.ofMillis(500));
    ScriptedConnection probe = server;
    probe.expect(Hello.class);

    server = slow;
    replyOpen(slow.expect(Load.class), X, 5);
    welcomeProbe(probe, IDENTITY);
    scheduler.advance(Duration.ofMillis(100));

    assertLoaded(load, X, 5);
    assertThat(slow.isClosed()).isFalse();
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
    assertThat(server.isClosed()).isFalse();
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
  void clientThatIsNeverIdleReturnsToItsPreferredServer() {
    String preferredAddress = server.getRemoteAddress();
    reconnect();
    ScriptedConnection fallback = server;
    ScriptedConnection probe = awaitProbe();
    var _ = begin().load(X);
    Request<Load> request = fallback.expect(Load.class);
    welcomeProbe(probe, IDENTITY);

    overlapLoads(fallback, request);

    assertThat(fallback.isClosed()).isTrue();
    assertThat(server.getRemoteAddress()).isEqualTo(preferredAddress);
  }

  @Test
  void busyClientKeepsARequestThatIsOlderThanTheProbe() {
    assertThat(findProbe(Duration.ofSeconds(2))).isNull();
    reconnect();
    ScriptedConnection fallback = server;
    WritableSnapshot transaction = begin();
    transaction.write(X, WritableSnapshot.AS_READ, encodeVersion(X, 20));
    var _ = transaction.commit();
    fallback.expect(Vote.class);
    welcomeProbe(awaitProbe(), IDENTITY);
    var _ = begin().load(Y);

    overlapLoads(fallback, fallback.expectAfter(Message.RenewVote.class, Load.class));

    assertThat(fallback.isClosed()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void busyClientKeepsAGrantedVoteUntilItIsSaved(boolean isFinishing) {
    reconnect();
    ScriptedConnection fallback = server;
    ScriptedConnection probe = awaitProbe();
    WritableSnapshot transaction = begin();
    transaction.write(X, WritableSnapshot.AS_READ, encodeVersion(X, 20));
    var _ = transaction.vote();
    fallback.reply(fallback.expect(Vote.class), new Voted(60_000));
    welcomeProbe(probe, IDENTITY);
    if (isFinishing) {
      var _ = transaction.finishIfHeld();
      fallback.expect(Finish.class);
    }
    var _ = begin().load(Y);

    overlapLoads(fallback, fallback.expect(Load.class));

    assertThat(fallback.isClosed()).isFalse();
  }

  /** Starts each load before the previous one is answered, for 1.5 s or until the client moves. */
  private void overlapLoads(ScriptedConnection connection, Request<Load> firstRequest) {
    Request<Load> request = firstRequest;
    for (int index = 1; index <= 30 && !connection.isClosed(); index++) {
      var _ = begin().load(Y + index);
      scheduler.runDueTasks();
      if (connection.isClosed()) {
        return;
      }
      Request<Load> next = connection.expectAfter(Message.RenewVote.class, Load.class);
      replyOpen(request, request.message().oids()[0], 5);
      request = next;
      connection.answerLastPing();
      scheduler.advance(Duration.ofMillis(50));
    }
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

  private ScriptedConnection awaitProbe() {
    ScriptedConnection probe = findProbe(INTERVAL.multipliedBy(2));
    assertThat(probe).isNotNull();
    return probe;
  }

  /**
   * Answers the pings of {@link #server} and all round trip samples. Returns the first other
   * connection that sends a hello within {@code timeout}, or null.
   */
  private ScriptedConnection findProbe(Duration timeout) {
    ScriptedConnection serving = server;
    Duration step = Duration.ofMillis(20);
    for (long count = timeout.dividedBy(step); count > 0; count--) {
      scheduler.advance(step);
      serving.answerLastPing();
      server = serving;
      for (ScriptedConnection other : List.copyOf(connections)) {
        if (other.equals(serving) || other.isClosed() || !other.hasRequest()) {
          continue;
        }
        if (other.expect(Message.class).message() instanceof Hello hello) {
          assertThat(hello.position()).isNull();
          return other;
        }
        Duration roundTrip = roundTrips.getOrDefault(other.getRemoteAddress(), Duration.ZERO);
        scheduler.schedule(roundTrip.toNanos(), () -> other.push(IDENTITY));
      }
    }
    return null;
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
