package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.HistoryDivergedException;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Message.FindTid;
import dev.tidemark.protocol.Message.FoundTid;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.protocol.Message.Identity;
import dev.tidemark.protocol.Message.Verdict;
import dev.tidemark.protocol.Message.Welcome;
import dev.tidemark.protocol.RetiredServer;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A running client meets servers of other clusters at its two addresses. */
class ClusterBindingTest extends ScriptedSession {
  private static final Identity RESTORED = createRestoredIdentity();
  private static final Identity FOREIGN =
      new Identity(ClusterIdentity.createInitial(new UUID(9, 9)), false, List.of());

  @Test
  void standaloneServerWithTheClustersIdIsNotUsed() {
    breakConnection();
    ScriptedConnection refused = server;
    server.push(
        new Welcome(
            Verdict.RESUME,
            new HistoryPosition(DATABASE, EPOCH, START_TID),
            new Identity(IDENTITY.cluster(), true, List.of()),
            Duration.ofHours(6).toMillis()));

    assertThat(refused.isClosed()).isTrue();
  }

  @Test
  void anotherDatabaseAtEveryAddressIsOnlyUnavailable() {
    cacheVersion(X, 5);
    breakConnection();
    var snapshot = core.chooseSnapshot();
    while (!snapshot.isDone()) {
      welcomeAndAwaitNextConnection(FOREIGN);
      server.expect(Hello.class);
    }

    assertThat(getFailure(snapshot))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining(FOREIGN.cluster().formatName());
    welcome(Verdict.RESUME, START_TID);
    server.answerLastPing();
    expectHit(begin(), X, 5);
  }

  @Test
  void restoredCopyAtHalfOfTheAddressesIsNotFollowed() {
    cacheVersion(X, 5);
    breakConnection();
    welcomeAndAwaitNextConnection(RESTORED);
    answerSurvey(RESTORED);
    scheduler.advance(Duration.ofSeconds(1));
    server.expect(Hello.class);
    welcomeAndAwaitNextConnection(RESTORED);

    server.expect(Hello.class);
    welcome(Verdict.RESUME, START_TID);
    server.answerLastPing();
    assertThat(observedEvents).isEmpty();
    expectHit(begin(), X, 5);
  }

  @Test
  void restoreAtAMajorityFailsOpenTransactionsAndDiscardsTheCache() {
    cacheVersion(X, 5);
    WritableSnapshot open = begin();
    open.write(X, WritableSnapshot.AS_READ, encodeVersion(X, 20));
    followRestore();

    assertThat(getFailure(open.commit())).isInstanceOf(HistoryDivergedException.class);
    assertThat(observedEvents).containsExactly("reset to 7");
    assertThat(open.getClusterId()).isEqualTo(DATABASE);
    assertThat(begin().getClusterId()).isEqualTo(RESTORED.cluster().clusterId());
    expectMiss(begin(), X, 4);
  }

  @Test
  void recoveryThatRetiredTheClusterIsFollowedAtOneAddress() {
    cacheVersion(X, 5);
    breakConnection();
    List<RetiredServer> retired = List.of(new RetiredServer(DATABASE, "a:1"));
    pushWelcome(new Identity(RESTORED.cluster(), true, List.of(), retired, "", Identity.NO_INDEX));
    server.answerLastPing();

    assertThat(core.getClusterIdentity()).isEqualTo(RESTORED.cluster());
    expectMiss(begin(), X, 4);
  }

  @Test
  void clientNeverReturnsToAnAncestor() {
    followRestore();
    breakConnection();
    for (int attemptCount = 0; attemptCount < 6; attemptCount++) {
      welcomeAndAwaitNextConnection(IDENTITY);
      server.expect(Hello.class);
    }

    assertThat(core.getClusterIdentity()).isEqualTo(RESTORED.cluster());
  }

  @Test
  void restoredClusterAcceptsOnlyItsOwnTids() {
    followRestore();
    invalidate(20, X);
    invalidate(30, X);

    assertThat(getResult(core.chooseSnapshotAt(20)).tid()).isEqualTo(20);
    server.expectNothing();
    var beforeCommit = core.chooseSnapshotAt(29);
    server.reply(server.expect(FindTid.class), new FoundTid(30));
    assertThat(getResult(beforeCommit).tid()).isEqualTo(29);
    var abandoned = core.chooseSnapshotAtLeast(25);
    server.reply(server.expect(FindTid.class), new FoundTid(30));
    assertThat(getFailure(abandoned)).isInstanceOf(HistoryDivergedException.class);
  }

  private void followRestore() {
    breakConnection();
    welcomeAndAwaitNextConnection(RESTORED);
    answerSurvey(RESTORED, RESTORED);
    server.expect(Hello.class);
    pushWelcome(RESTORED);
    server.answerLastPing();
  }

  private void welcomeAndAwaitNextConnection(Identity identity) {
    ScriptedConnection refused = server;
    pushWelcome(identity);
    assertThat(refused.isClosed()).isTrue();
    while (server.equals(refused)) {
      scheduler.advance(Duration.ofMillis(1));
    }
  }

  private void pushWelcome(Identity identity) {
    ClusterIdentity cluster = identity.cluster();
    HistoryPosition position = new HistoryPosition(cluster.databaseId(), cluster.clusterId(), 7);
    server.push(new Welcome(Verdict.DIVERGED, position, identity, Duration.ofHours(6).toMillis()));
  }
}
