package dev.tidemark.replication.microraft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.replication.LogCluster.Node;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.microraft.FaultyCluster.Backup;
import dev.tidemark.replication.microraft.store.DurableLog;
import dev.tidemark.replication.simulation.SimulatedMachine.Component;
import dev.tidemark.replication.simulation.SimulatedRuntime;
import dev.tidemark.testing.ExpectedFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two of three servers are down for as long as a forced recovery of the third takes, or one is
 * restored with its memory.
 */
class MarkerExpiryTest {
  private static final Duration EXPIRY = LogSettings.DEFAULT_MARKER_EXPIRY;
  private static final Duration SHORT_OUTAGE = EXPIRY.minusSeconds(2);

  private final SimulatedRuntime runtime = new SimulatedRuntime();
  private SimulatedLogCluster cluster;
  private List<Node> majority;
  private Node third;

  @BeforeEach
  void startCluster() {
    cluster = new SimulatedLogCluster(runtime, 3);
    cluster.commit();
    cluster.waitUntilCaughtUp();
    List<Node> nodes = cluster.getNodesByRole();
    majority = nodes.subList(0, 2);
    third = nodes.getLast();
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.getNodes().forEach(node -> cluster.getMachine(node).resumeComponents());
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stoppedMajorityNeedsEveryVoterAfterTheExpiry(boolean wallClocksAreSetBack) {
    cluster.getNodes().forEach(cluster::stop);
    runtime.runFor(EXPIRY);
    if (wallClocksAreSetBack) {
      majority.forEach(node -> cluster.getMachine(node).stepWallClock(EXPIRY.negated()));
    }
    majority.forEach(node -> node.start(false));

    assertMajorityNeedsThirdServer();
  }

  @Test
  void pausedMajorityCommitsNothingAfterTheExpiry() {
    cluster.stop(third);
    cluster.propose(16);
    pauseServers(majority, EXPIRY);
    int appliedCount = cluster.getAppliedCount();
    cluster.propose(16);
    runtime.runFor(Duration.ofMillis(10));

    cluster.assertNoLeaderIsElected();
    assertThat(majority).allMatch(node -> node.getState().values().size() == appliedCount);
    assertMajorityNeedsThirdServer();
  }

  @Test
  void pausedServerIgnoresAnAdmissionFromBeforeThePause() throws IOException {
    Node rejoining = majority.getLast();
    DurableLog leaderLog = ((MicroRaftLog) majority.getFirst().getLog()).getDurableLog();
    long formerNonce = leaderLog.getLatestNonces().getNonce(rejoining.getMember().id());
    cluster.stop(rejoining);
    cluster.clearMarker(rejoining);
    rejoining.start(false);
    // The barrier commits only after the pause has begun.
    cluster.getMachine(third).suspendComponents(Component.DISK_WRITES);
    runtime.waitUntil(
        "the barrier is appended",
        () -> leaderLog.getLatestNonces().getNonce(rejoining.getMember().id()) != formerNonce);
    runtime.runFor(Duration.ofMillis(10));
    cluster.getMachine(rejoining).suspendComponents(Component.RAFT_THREAD);
    cluster.getMachine(third).resumeComponents();
    runtime.runFor(Duration.ofMillis(100));
    List.of(majority.getFirst(), third).forEach(cluster::stop);

    pauseServers(List.of(rejoining), EXPIRY);

    runtime.assertHoldsFor(
        Duration.ofSeconds(1), "the server is unverified", () -> !rejoining.getLog().isVerified());
  }

  @Test
  void majorityElectsAfterShorterOutagesOfAnyTotalLength() {
    cluster.stop(third);
    for (int round = 0; round < 2; round++) {
      majority.forEach(cluster::stop);
      runtime.runFor(SHORT_OUTAGE);
      majority.forEach(node -> node.start(false));
      cluster.commit();
      pauseServers(majority, SHORT_OUTAGE);
      cluster.commit();
    }
  }

  @Test
  void partitionExpiresNoMarker() {
    cluster.stop(third);
    cluster.partition(List.of(majority.getFirst()));
    runtime.runFor(EXPIRY.multipliedBy(2));
    majority.forEach(cluster::stop);
    cluster.partition(List.of());
    majority.forEach(node -> node.start(false));

    cluster.commit();
  }

  @Test
  void leaderThatWasPausedRejoins() {
    Node leader = majority.getFirst();
    pauseServers(List.of(leader), EXPIRY);
    cluster.commit();
    cluster.waitUntilCaughtUp();
    cluster.stop(third);

    cluster.commit();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiredMarkerCountsOnceEveryVoterAnswers(boolean restartsDuringSearch) {
    Node paused = majority.getLast();
    stallThirdServer();
    cluster.partition(List.of(paused));
    pauseServers(List.of(paused), EXPIRY);
    runtime.runFor(Duration.ofSeconds(10));
    if (restartsDuringSearch) {
      cluster.stop(paused);
      paused.start(false);
    }
    runtime.assertHoldsFor(
        Duration.ofSeconds(5), "the server is unverified", () -> !paused.getLog().isVerified());

    cluster.partition(List.of());
    cluster.commit();
  }

  /** The third server may have been recovered while the running one was behind a partition. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void voterThatRanThroughoutARecoveryVerifiesNoExpiredMarker(boolean isPaused) {
    Node running = majority.getFirst();
    Node expired = majority.getLast();
    cluster.stop(third);
    cluster.partition(List.of(running));
    if (isPaused) {
      pauseServers(List.of(expired), EXPIRY);
    } else {
      cluster.stop(expired);
      runtime.runFor(EXPIRY);
      expired.start(false);
    }
    cluster.partition(List.of());

    cluster.assertNoLeaderIsElected();
    assertThat(expired.getLog().isVerified()).isFalse();
    third.start(false);
    cluster.commit();
    cluster.waitUntilCaughtUp();
  }

  /** The two servers have the same inputs as in the previous test, in which they must not elect. */
  @Test
  @ExpectedFailure(bug = 716, message = "a commit after the pause")
  void majorityCommitsAfterALongPauseBesideADeadVoter() {
    cluster.stop(third);
    pauseServers(List.of(majority.getLast()), EXPIRY);

    assertThatCode(cluster::commit).as("a commit after the pause").doesNotThrowAnyException();
  }

  /** The two servers have the same inputs as in a clean reboot beside a dead voter. */
  @Test
  @ExpectedFailure(bug = 1280, message = "verified by its deposit")
  void holderThatRanThroughoutARecoveryReturnsNoDeposit() {
    Node depositor = majority.getLast();
    cluster.stop(third);
    cluster.shutDown(depositor);
    cluster.partition(List.of(majority.getFirst()));
    runtime.runFor(EXPIRY);
    cluster.partition(List.of());
    depositor.start(false);
    runtime.runFor(Duration.ofSeconds(10));

    assertThat(depositor.getLog().isVerified()).as("verified by its deposit").isFalse();
  }

  @Test
  void replyOfAnUnverifiedVoterDoesNotOutlastAnotherPause() {
    Node witness = majority.getFirst();
    Node paused = majority.getLast();
    cluster.partition(List.of(witness));
    cluster.stop(third);
    pauseServers(List.of(paused), EXPIRY);
    third.start(false);
    runtime.runFor(Duration.ofSeconds(5));
    cluster.stop(third);
    pauseServers(List.of(paused), EXPIRY);
    cluster.partition(List.of());

    cluster.assertNoLeaderIsElected();
    assertThat(paused.getLog().isVerified()).isFalse();
  }

  @Test
  void replyOfAWitnessDoesNotOutlastAnotherPause() {
    Node witness = majority.getFirst();
    Node paused = majority.getLast();
    stallThirdServer();
    cluster.getMachine(paused).suspendComponents(Component.values());
    runtime.runFor(EXPIRY);
    cluster.getMachine(witness).suspendComponents(Component.RAFT_THREAD);
    cluster.getMachine(paused).resumeComponents();
    runtime.runFor(Duration.ofMillis(200));
    cluster.getMachine(paused).suspendComponents(Component.values());
    cluster.getMachine(witness).resumeComponents();
    runtime.runFor(Duration.ofMillis(200));
    cluster.getMachine(third).resumeComponents();
    cluster.stop(third);
    pauseServers(majority, EXPIRY);

    assertMajorityNeedsThirdServer();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void witnessVerifiesNoServerThatWasRestored(boolean restoresMarker) throws IOException {
    Node restored = majority.getLast();
    stallThirdServer();
    cluster.stop(restored);
    Backup backup = cluster.takeBackup(restored);
    byte[] marker = cluster.readMarker(restored);
    restored.start(false);
    cluster.commit();
    cluster.stop(restored);
    runtime.runFor(EXPIRY);
    cluster.restoreBackup(restored, backup);
    if (restoresMarker) {
      cluster.writeMarker(restored, marker);
      cluster.getMachine(restored).stepWallClock(EXPIRY);
    }
    restored.start(false);

    runtime.assertHoldsFor(
        Duration.ofSeconds(10), "the server is unverified", () -> !restored.getLog().isVerified());
  }

  @Test
  void clusterResumesAfterEveryWallClockHasAdvanced() {
    cluster.getNodes().forEach(node -> cluster.getMachine(node).stepWallClock(Duration.ofHours(1)));

    cluster.commit();
    cluster.waitUntilCaughtUp();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverThatIsRestoredWithAnExpiredMarkerElectsNobody(boolean snapshotPrecedesOutage)
      throws IOException {
    restoreServerWithMarker(snapshotPrecedesOutage);
    // The monotonic clock is restored with the memory.
    cluster.getMachine(majority.getLast()).stepWallClock(EXPIRY);
    List.of(majority.getLast(), third).forEach(node -> node.start(false));

    cluster.assertNoLeaderIsElected();
    majority.getFirst().start(false);
    cluster.commit();
    cluster.waitUntilCaughtUp();
  }

  /**
   * The limit "Restored memory" of docs/consistency.md. The two servers have the same files as in a
   * run without the commit, in which they must elect.
   */
  @Test
  void serverThatIsRestoredWithAnUnexpiredMarkerCountsAsIntact() throws IOException {
    long lostValue = restoreServerWithMarker(false);
    List.of(majority.getLast(), third).forEach(node -> node.start(false));

    Node leader = cluster.waitForLeader();
    runtime.runFor(Duration.ofSeconds(1));
    assertThat(leader.getState().values()).isNotEmpty().doesNotContain(lostValue);
  }

  /** Leaves every server stopped, and returns a committed value that only the first one has. */
  private long restoreServerWithMarker(boolean snapshotPrecedesOutage) throws IOException {
    Node restored = majority.getLast();
    if (!snapshotPrecedesOutage) {
      cluster.stop(third);
    }
    cluster.stop(restored);
    Backup backup = cluster.takeBackup(restored);
    byte[] marker = cluster.readMarker(restored);
    restored.start(false);
    cluster.stop(third);
    long value = cluster.commit();
    majority.forEach(cluster::stop);
    cluster.restoreBackup(restored, backup);
    cluster.writeMarker(restored, marker);
    return value;
  }

  /** It then acknowledges no entry, but answers requests until it has to save a vote. */
  private void stallThirdServer() {
    cluster.getMachine(third).suspendComponents(Component.DISK_WRITES);
  }

  private void pauseServers(List<Node> nodes, Duration period) {
    nodes.forEach(node -> cluster.getMachine(node).suspendComponents(Component.values()));
    runtime.runFor(period);
    nodes.forEach(node -> cluster.getMachine(node).resumeComponents());
  }

  private void assertMajorityNeedsThirdServer() {
    cluster.assertNoLeaderIsElected();
    assertThat(majority).noneMatch(node -> node.getLog().isVerified());
    third.start(false);
    cluster.commit();
    cluster.waitUntilCaughtUp();
  }
}
