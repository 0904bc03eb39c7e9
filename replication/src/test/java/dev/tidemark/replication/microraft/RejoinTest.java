package dev.tidemark.replication.microraft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.replication.LogCluster.Node;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.FaultyCluster.Backup;
import dev.tidemark.replication.simulation.SimulatedRuntime;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Servers that return with empty, old or damaged disks. Plain Raft stalls or loses commits. */
class RejoinTest {
  enum DiskFault {
    WIPED,
    ROLLED_BACK,
    DAMAGED
  }

  private final SimulatedRuntime runtime = new SimulatedRuntime();
  private SimulatedLogCluster cluster;

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  /** Returns the servers, the leader first. */
  private List<Node> startCluster(int voterCount) {
    cluster = new SimulatedLogCluster(runtime, voterCount);
    cluster.commit();
    cluster.waitUntilCaughtUp();
    return cluster.getNodesByRole();
  }

  private Backup takeBackupOfRunning(Node node) throws IOException {
    cluster.stop(node);
    Backup backup = cluster.takeBackup(node);
    node.start(false);
    return backup;
  }

  private void breakDisk(Node node, DiskFault fault, Backup backup, long value) throws IOException {
    switch (fault) {
      case WIPED -> cluster.restoreBackup(node, FaultyCluster.EMPTY_DISK);
      case ROLLED_BACK -> cluster.restoreBackup(node, backup);
      case DAMAGED -> cluster.damageEntry(node, value);
    }
  }

  @ParameterizedTest
  @EnumSource(DiskFault.class)
  void followerCatchesUpAndThenCounts(DiskFault fault) throws IOException {
    List<Node> nodes = startCluster(3);
    Node faulty = nodes.get(1);
    Backup backup = takeBackupOfRunning(faulty);
    long value = cluster.commit();
    cluster.commit();
    cluster.waitUntilCaughtUp();
    cluster.waitUntilDurable(faulty);
    cluster.stop(faulty);
    breakDisk(faulty, fault, backup, value);
    faulty.start(false);
    cluster.waitUntilCaughtUp();
    cluster.stop(nodes.get(2));
    cluster.commit();
    cluster.waitUntilCaughtUp();
  }

  @ParameterizedTest
  @EnumSource(DiskFault.class)
  void laggingAndFaultyServersWaitForTheOneWithTheCommits(DiskFault fault) throws IOException {
    List<Node> nodes = startCluster(3);
    Node intact = nodes.get(0);
    Node lagging = nodes.get(1);
    Node faulty = nodes.get(2);
    Backup backup = takeBackupOfRunning(faulty);
    cluster.stop(lagging);
    long value = cluster.commit();
    cluster.stop(intact);
    cluster.stop(faulty);
    breakDisk(faulty, fault, backup, value);

    lagging.start(false);
    faulty.start(false);
    cluster.assertNoLeaderIsElected();
    assertThat(faulty.getLog().isVerified()).isFalse();
    intact.start(false);
    cluster.commit();
    cluster.waitUntilCaughtUp();
  }

  @Test
  void twoRolledBackServersOfFiveElectNobody() throws IOException {
    List<Node> nodes = startCluster(5);
    Backup backup = takeBackupOfRunning(nodes.get(1));
    nodes.subList(3, 5).forEach(cluster::stop);
    cluster.commit();
    nodes.subList(0, 3).forEach(cluster::stop);
    cluster.restoreBackup(nodes.get(1), backup);
    cluster.restoreBackup(nodes.get(2), FaultyCluster.EMPTY_DISK);

    nodes.subList(1, 5).forEach(node -> node.start(false));
    cluster.assertNoLeaderIsElected();
    nodes.get(0).start(false);
    cluster.commit();
    cluster.waitUntilCaughtUp();
  }

  @Test
  void rolledBackFollowerGivesDeposedLeaderNoMajority() throws IOException {
    List<Node> nodes = startCluster(3);
    Node deposed = nodes.get(0);
    Node faulty = nodes.get(1);
    Backup backup = takeBackupOfRunning(faulty);
    cluster.partition(List.of(deposed));
    cluster.commit();
    cluster.stop(faulty);
    cluster.restoreBackup(faulty, backup);
    cluster.partition(List.of(deposed, faulty));
    faulty.start(false);
    cluster.propose(16);
    runtime.waitUntil(
        "every leader steps down", () -> nodes.stream().allMatch(n -> n.getLedTerm() < 0));
    cluster.assertNoLeaderIsElected();

    cluster.partition(List.of());
    cluster.commit();
    cluster.waitUntilCaughtUp();
  }

  @Test
  void processRestartNeedsNoVerification() {
    List<Node> nodes = startCluster(3);
    nodes.forEach(cluster::stop);
    for (Node node : nodes.subList(1, 3)) {
      node.start(false);
      assertThat(node.getLog().isVerified()).isTrue();
    }
    cluster.commit();
  }

  @Test
  void rebootOfEveryServerNeedsEveryServer() throws IOException {
    List<Node> nodes = startCluster(3);
    for (Node node : nodes) {
      cluster.stop(node);
      cluster.clearMarker(node);
    }
    nodes.subList(0, 2).forEach(node -> node.start(false));
    cluster.assertNoLeaderIsElected();
    nodes.get(2).start(false);
    cluster.commit();
    cluster.waitUntilCaughtUp();
  }

  @Test
  void emptyServersCreateNoCluster() throws IOException {
    List<Node> nodes = startCluster(3);
    for (Node node : nodes) {
      cluster.stop(node);
      cluster.restoreBackup(node, FaultyCluster.EMPTY_DISK);
    }
    nodes.forEach(node -> node.start(false));
    cluster.assertNoLeaderIsElected();
  }

  @Test
  void wipedFollowerCopiesTheStoreAfterPurge() throws IOException {
    Node faulty = startCluster(3).get(1);
    cluster.stop(faulty);
    commitPastRetention();
    cluster.restoreBackup(faulty, FaultyCluster.EMPTY_DISK);
    faulty.start(false);
    cluster.waitUntilCaughtUp();
    assertThat(faulty.getInstallCount()).isPositive();
  }

  @Test
  void neededFollowerCopiesTheStoreWhenTheLastCommittedEntryIsNoCommand() throws IOException {
    List<Node> nodes = startCluster(3);
    cluster.stop(nodes.get(2));
    long value = cluster.commit();
    cluster.commit(4, 1 << 20);
    cluster.waitUntilCaughtUp();
    // The new term's first entry is the log's own, so no state has its index.
    runtime
        .waitForCompletion(nodes.get(0).getLog().transferLeadership(nodes.get(1).getMember().id()))
        .join();
    runtime.runFor(Duration.ofSeconds(1));
    cluster.stop(nodes.get(0));
    cluster.damageEntry(nodes.get(1), value);

    nodes.get(2).start(false);

    cluster.commit();
  }

  @Test
  void followerWithIntactLogReplacesItsLostStore() {
    Node faulty = startCluster(3).get(1);
    stopAndDeleteStore(faulty);
    faulty.start(false);
    cluster.commit();
    cluster.waitUntilCaughtUp();
    assertThat(faulty.getInstallCount()).isPositive();
  }

  @Test
  void followerStaysUnverifiedUntilItHasCopiedTheStore() throws IOException {
    Node faulty = startCluster(3).get(1);
    stopAndDeleteStore(faulty);
    cluster.clearMarker(faulty);
    CompletableFuture<Void> copyStart = new CompletableFuture<>();
    faulty.delayCopies(copyStart);
    long term = cluster.waitForLeader().getLedTerm();
    faulty.start(false);
    // Each round is a round trip: enough for its nonce, the barrier and the admission.
    for (int round = 0; round < 10; round++) {
      cluster.commit();
      long index = cluster.waitForLeader().getState().position().index();
      runtime.waitUntil(
          "the follower stores the entry",
          () -> ((MicroRaftLog) faulty.getLog()).getDurableLog().getDurableIndex() >= index);
    }

    assertThat(faulty.getLog().needsStoreCopy()).isTrue();
    boolean verifiedBeforeCopy = faulty.getLog().isVerified();
    // An election by every voter would verify it.
    assertThat(cluster.waitForLeader().getLedTerm()).isEqualTo(term);
    assertThat(verifiedBeforeCopy).isFalse();
    copyStart.complete(null);
    runtime.waitUntil("the follower is verified", () -> faulty.getLog().isVerified());
    assertThat(faulty.getLog().needsStoreCopy()).isFalse();
  }

  @Test
  void laggingFollowerNeedsStoreCopyUntilItIsInstalled() {
    Node lagging = startCluster(3).get(1);
    cluster.stop(lagging);
    long missedValue = cluster.commit();
    for (Node node : cluster.getRunningNodes()) {
      runtime.waitUntil(
          "the missed entry is overwritten",
          () -> {
            commitPastRetention();
            return !cluster.hasStoredEntry(node, missedValue);
          });
    }
    CompletableFuture<Void> copyStart = new CompletableFuture<>();
    lagging.delayCopies(copyStart);
    lagging.start(false);
    runtime.waitUntil("the copy is requested", () -> copyStart.getNumberOfDependents() > 0);

    assertThat(lagging.getLog().needsStoreCopy()).as("needsStoreCopy during the copy").isTrue();
    copyStart.complete(null);
    runtime.waitUntil("the follower needs no copy", () -> !lagging.getLog().needsStoreCopy());
    assertThat(lagging.getInstallCount()).isPositive();
  }

  /** Leaves {@code faulty} with a purged log, and no state. */
  private void stopAndDeleteStore(Node faulty) {
    long firstValue = faulty.getState().values().getFirst();
    runtime.waitUntil(
        "the start of the log is overwritten",
        () -> {
          commitPastRetention();
          return !cluster.hasStoredEntry(faulty, firstValue);
        });
    cluster.stop(faulty);
    faulty.setCheckpoint(FaultyCluster.EMPTY_DISK.checkpoint());
  }

  @Test
  void followerWithIntactStoreReplacesItsLostLogWithoutCopy() throws IOException {
    Node faulty = startCluster(3).get(1);
    commitPastRetention();
    cluster.stop(faulty);
    cluster.restoreBackup(faulty, new Backup(Map.of(), faulty.getCheckpoint()));
    faulty.start(false);
    cluster.commit();
    cluster.waitUntilCaughtUp();
    assertThat(faulty.getInstallCount()).isZero();
  }

  private void commitPastRetention() {
    for (int round = 0; round < 12; round++) {
      cluster.commit(2, 60 << 10);
      cluster.waitUntilCaughtUp();
      cluster.getRunningNodes().forEach(Node::writeCheckpoint);
    }
  }

  @Test
  void trustedDisksFormMajorityAfterReboot() throws IOException {
    List<Node> nodes = startCluster(3);
    nodes.forEach(cluster::stop);
    for (Node node : nodes.subList(0, 2)) {
      cluster.clearMarker(node);
      cluster.trustDisk(node);
      node.start(false);
    }
    cluster.commit();
    cluster.waitUntilCaughtUp();
  }

  @Test
  void serverWithCommitsThatTrustedOldDisksLackStops() throws IOException {
    List<Node> nodes = startCluster(3);
    Backup backup = takeBackupOfRunning(nodes.get(1));
    cluster.stop(nodes.get(2));
    cluster.commit(10, 16);
    nodes.getFirst().writeCheckpoint();
    cluster.commit();
    nodes.forEach(Node::stop);
    cluster.restoreBackup(nodes.get(1), backup);
    cluster.trustDisk(nodes.get(1));
    nodes.subList(1, 3).forEach(node -> node.start(false));
    cluster.waitForLeader();
    nodes.getFirst().start(false);
    runtime.waitUntil("the former leader stops", () -> !cluster.getFailures().isEmpty());
    assertThat(cluster.getFailures().removeFirst()).hasMessageContaining("contradict");
  }

  @Test
  void leaderWithDamagedOldEntryOrdersStoreCopy() throws IOException {
    List<Node> nodes = startCluster(3);
    cluster.stop(nodes.get(1));
    long value = cluster.commit();
    cluster.commit(4, 1 << 20);
    cluster.waitUntilCaughtUp();
    cluster.waitUntilDurable(cluster.waitForLeader());
    cluster.damageEntry(cluster.waitForLeader(), value);
    nodes.get(1).start(false);
    cluster.waitUntilCaughtUp();
    assertThat(nodes.get(1).getInstallCount()).isPositive();
  }

  @Test
  void standaloneServerRestartsAfterRebootButRefusesDamage() throws IOException {
    Node node = startCluster(1).getFirst();
    cluster.stop(node);
    cluster.clearMarker(node);
    node.start(false);
    long value = cluster.commit();
    cluster.commit();
    cluster.stop(node);

    cluster.damageEntry(node, value);
    assertThatThrownBy(() -> node.start(false)).hasMessageContaining("missing or damaged");
    cluster.restoreBackup(node, FaultyCluster.EMPTY_DISK);
    assertThatThrownBy(() -> node.start(false)).hasMessageContaining("missing or damaged");
  }

  @Test
  void readReplicasDoNotCountTowardLeadersQuorum() {
    List<Node> voters = startCluster(3);
    List<Member> members = new ArrayList<>(voters.getFirst().getLog().getMembers());
    for (int count = 0; count < 3; count++) {
      members.add(cluster.addNode(false).getMember());
      cluster.changeMembers(members);
    }
    cluster.commit();
    cluster.waitUntilCaughtUp();
    Node leader = cluster.waitForLeader();
    voters.stream().filter(node -> !node.equals(leader)).forEach(cluster::stop);
    runtime.waitUntil("the leader steps down", () -> leader.getLedTerm() < 0);
    cluster.assertNoLeaderIsElected();
  }

  /** Half of the voters need not overlap an election under an uncommitted membership change. */
  @Test
  void commitsNothingOnTwoOfFourVoters() {
    List<Node> nodes = startCluster(4);
    Node leader = nodes.getFirst();
    cluster.stop(nodes.get(2));
    cluster.stop(nodes.get(3));

    leader.getLog().append(leader.getLedTerm(), ByteBuffer.allocate(16).putLong(-1).array());
    runtime.waitUntil(
        "the leader steps down or applies the entry",
        () -> leader.getLedTerm() < 0 || leader.getState().values().contains(-1L));

    assertThat(leader.getState().values()).doesNotContain(-1L);
    nodes.get(2).start(false);
    cluster.commit();
  }
}
