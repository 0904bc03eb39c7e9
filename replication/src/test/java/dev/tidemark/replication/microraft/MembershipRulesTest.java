package dev.tidemark.replication.microraft;

import static dev.tidemark.replication.LogCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.replication.LogCluster.Node;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.MemberRemovedException;
import dev.tidemark.replication.MemoryTempDirFactory;
import dev.tidemark.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Who may be a member, on real logs and connections. */
class MembershipRulesTest {
  private static final String WRITE_FAILURE = "An injected write failure";
  private static final String OUTDATED_LEADER = "a server that lacks a commit leads";

  @TempDir(factory = MemoryTempDirFactory.class)
  Path directory;

  private FaultyCluster cluster;

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void standaloneServerTakesNoReadReplica() {
    Node node = startCluster(1).getFirst();
    Member replica = new Member(1, "client-1:1", "127.0.0.1:1", false);
    assertThatThrownBy(() -> cluster.changeMembers(List.of(node.getMember(), replica)))
        .hasMessageContaining("standalone");
  }

  /** A log of release 0.1 may hold such a membership, which a joining server replays. */
  @Test
  void twoVotersElectNobody() {
    cluster = new FaultyCluster(directory, 2);
    cluster.assertNoLeaderIsElected();
  }

  @Test
  void promotesNobodyWhileVoterIsDownButReplacesThatVoter() {
    List<Node> nodes = startCluster(3);
    Member added = addReplica().toVoter();
    cluster.stop(nodes.get(2));
    List<Member> members = new ArrayList<>(nodes.stream().map(Node::getMember).toList());
    members.add(added);

    CompletableFuture<Void> promotion = nodes.getFirst().getLog().changeMembers(members);
    cluster.commit();
    assertThat(nodes.getFirst().getLog().getMembers()).doesNotContain(added);

    members.remove(2);
    cluster.changeMembers(members);
    assertThat(promotion).failsWithin(30, TimeUnit.SECONDS);
    assertThat(cluster.waitForLeader().getLog().getMembers())
        .containsExactlyInAnyOrderElementsOf(members);
  }

  @Test
  void serverThatMissedItsRemovalStopsAtItsFirstContact() {
    List<Node> nodes = startCluster(4);
    cluster.stop(nodes.getLast());
    cluster.changeMembers(nodes.subList(0, 3).stream().map(Node::getMember).toList());

    nodes.getLast().start(false);

    waitUntil("the removed server stops", () -> !cluster.getFailures().isEmpty());
    assertThat(cluster.getFailures().removeFirst()).isInstanceOf(MemberRemovedException.class);
  }

  @Test
  void wipedServerFollowsLeaderThatJoinedAfterItsFirstMembership() throws IOException {
    List<Node> nodes = startCluster(3);
    Member added = addReplica().toVoter();
    List<Member> members = new ArrayList<>(nodes.stream().map(Node::getMember).toList());
    members.add(added);
    cluster.changeMembers(members);
    cluster.waitForLeader().getLog().transferLeadership(added.id()).join();
    cluster.stop(nodes.getLast());
    cluster.restoreBackup(nodes.getLast(), FaultyCluster.EMPTY_DISK);

    nodes.getLast().start(false);

    cluster.commit();
    cluster.waitUntilCaughtUp();
  }

  @Test
  void directoryOfMemberDoesNotStartAtAnotherAddress() {
    Node node = startCluster(3).getLast();
    cluster.stop(node);
    LogSettings original = cluster.getSettings(node);
    List<Member> members = new ArrayList<>(original.initialMembers());
    members.replaceAll(
        member ->
            member.equals(node.getMember())
                ? new Member(member.id(), "clone:1", "127.0.0.1:1", true)
                : member);
    LogSettings cloned =
        new LogSettings(
            original.directory(),
            original.databaseId(),
            original.memberId(),
            members,
            original.listenAddress(),
            original.electionTimeout(),
            original.retainedBytes(),
            false,
            null);

    try (MicroRaftLog log = new MicroRaftLog(cloned)) {
      assertThatThrownBy(() -> log.start(node, LogPosition.START)).hasMessageContaining("cloned");
    }
  }

  @Test
  void promotionDoesNotCommitOnTwoOfFourOldVoters() {
    List<Member> members = new ArrayList<>(startCluster(4).stream().map(Node::getMember).toList());
    Member promoted = addReplica().toVoter();
    members.add(promoted);
    // The promotion starts only if the leader knows that every voter is current.
    cluster.changeMembers(cluster.waitForLeader().getLog().getMembers());
    List<Node> nodes = cluster.getNodesByRole();
    CountDownLatch stallEnd = new CountDownLatch(1);
    nodes.subList(2, 4).forEach(stalled -> cluster.setWriteHook(stalled, stallEnd::await));
    try {
      await()
          .pollInterval(Duration.ofMillis(500))
          .during(Duration.ofSeconds(3))
          .atMost(Duration.ofMinutes(1))
          .failFast(
              "the promotion is committed",
              () -> nodes.stream().anyMatch(node -> node.getLog().getMembers().contains(promoted)))
          .until(
              () -> {
                var _ = nodes.getFirst().getLog().changeMembers(members);
                return cluster.getFailures().isEmpty();
              });
    } finally {
      stallEnd.countDown();
    }

    cluster.changeMembers(members);
    cluster.commit();
    cluster.waitUntilCaughtUp();
  }

  @Test
  void pendingPromotionDoesNotKeepTwoRebootedVotersUnverified() throws IOException {
    List<Member> members = new ArrayList<>(startCluster(4).stream().map(Node::getMember).toList());
    members.add(addReplica().toVoter());
    cluster.commit();
    cluster.waitUntilCaughtUp();
    List<Node> rebooted = cluster.getNodesByRole().subList(2, 4);
    // The next write must be that of the promotion.
    rebooted.forEach(cluster::waitUntilDurable);
    WriteHook failingWrite =
        () -> {
          throw new IOException(WRITE_FAILURE);
        };
    rebooted.forEach(node -> cluster.setWriteHook(node, failingWrite));
    await()
        .pollInterval(Duration.ofSeconds(1))
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              for (Node node : cluster.getNodes()) {
                if (node.getLedTerm() >= 0) {
                  var _ = node.getLog().changeMembers(members);
                }
              }
              return !cluster.getFailures().isEmpty();
            });
    for (Node node : rebooted) {
      cluster.stop(node);
      cluster.clearMarker(node);
      cluster.setWriteHook(node, WriteHook.NONE);
    }

    rebooted.forEach(node -> node.start(false));

    cluster.commit();
    cluster.waitUntilCaughtUp();
    cluster.getFailures().removeIf(failure -> failure.toString().contains(WRITE_FAILURE));
  }

  @Test
  void promotedVoterCountsAfterARestartThatFollowsItsPromotionAtOnce() {
    List<Member> members = new ArrayList<>(startCluster(4).stream().map(Node::getMember).toList());
    members.add(addReplica().toVoter());
    cluster.changeMembers(members);
    cluster.getNodesByRole().reversed().forEach(cluster::stop);

    cluster.getNodes().subList(2, 5).forEach(node -> node.start(false));

    cluster.commit();
  }

  @Test
  void removedServersWithOneOldAndTwoEmptyDisksElectNobody() throws IOException {
    List<Node> founders = startCluster(3);
    List<Member> members = new ArrayList<>(founders.stream().map(Node::getMember).toList());
    for (Node replaced : founders.reversed()) {
      members.add(addReplica().toVoter());
      cluster.stop(replaced);
      members.remove(replaced.getMember());
      cluster.changeMembers(members);
    }
    cluster.commit();
    cluster.getRunningNodes().forEach(cluster::stop);
    for (Node wiped : founders.subList(0, 2)) {
      cluster.restoreBackup(wiped, FaultyCluster.EMPTY_DISK);
    }

    startAndAssertNoLeader(founders, Duration.ofSeconds(30));
  }

  /** Removed servers are in this state if one missed its removal, and the others were emptied. */
  @Test
  void oneOldAndTwoEmptyDisksElectNobody() throws IOException {
    cluster = new FaultyCluster(directory, 3);
    cluster.commit();
    cluster.waitUntilCaughtUp();
    List<Node> nodes = cluster.getNodes();
    nodes.forEach(cluster::stop);
    for (Node wiped : nodes.subList(0, 2)) {
      cluster.restoreBackup(wiped, FaultyCluster.EMPTY_DISK);
    }

    startAndAssertNoLeader(nodes, Duration.ofSeconds(3));
  }

  /** An election between the snapshot and the outage adds an entry, and the test then passes. */
  @Test
  @ExpectedFailure(bug = 59, message = OUTDATED_LEADER, race = true)
  void serverThatIsRestoredToJustBeforeAnOutageElectsNobody() throws IOException {
    List<Node> nodes = startCluster(3);
    Node restored = nodes.get(1);
    cluster.stop(restored);
    FaultyCluster.Backup backup = cluster.takeBackup(restored);
    byte[] marker = Files.readAllBytes(cluster.getMarkerFile(restored));
    restored.start(false);
    cluster.stop(nodes.getLast());
    cluster.commit();
    cluster.getRunningNodes().forEach(cluster::stop);
    cluster.restoreBackup(restored, backup);
    Files.write(cluster.getMarkerFile(restored), marker);

    startAndAssertNoLeader(nodes.subList(1, 3), Duration.ofSeconds(30));
  }

  @Test
  @ExpectedFailure(bug = 59, message = OUTDATED_LEADER)
  void serverThatIsRestoredWithItsMarkerElectsNobody() throws IOException {
    List<Node> nodes = startCluster(3);
    Node restored = nodes.get(1);
    // The snapshot is taken during this outage, so the last server cannot notice the rollback.
    cluster.stop(nodes.getLast());
    cluster.stop(restored);
    FaultyCluster.Backup backup = cluster.takeBackup(restored);
    byte[] marker = Files.readAllBytes(cluster.getMarkerFile(restored));
    restored.start(false);
    cluster.commit();
    cluster.getRunningNodes().forEach(cluster::stop);
    cluster.restoreBackup(restored, backup);
    Files.write(cluster.getMarkerFile(restored), marker);

    startAndAssertNoLeader(nodes.subList(1, 3), Duration.ofSeconds(30));
  }

  private static void startAndAssertNoLeader(List<Node> outdatedNodes, Duration period) {
    outdatedNodes.forEach(node -> node.start(false));
    await()
        .during(period)
        .atMost(Duration.ofMinutes(1))
        .failFast(
            OUTDATED_LEADER, () -> outdatedNodes.stream().anyMatch(node -> node.getLedTerm() >= 0))
        .until(() -> outdatedNodes.stream().allMatch(node -> node.getLeader() == null));
  }

  /** Returns the servers, the leader first. */
  private List<Node> startCluster(int voterCount) {
    cluster =
        new FaultyCluster(directory, voterCount, FaultyCluster.ELECTION_TIMEOUT.multipliedBy(4));
    cluster.commit();
    cluster.waitUntilCaughtUp();
    return cluster.getNodesByRole();
  }

  private Member addReplica() {
    List<Member> members = new ArrayList<>(cluster.waitForLeader().getLog().getMembers());
    members.add(cluster.addNode(false).getMember());
    cluster.changeMembers(members);
    cluster.waitUntilCaughtUp();
    return members.getLast();
  }
}
