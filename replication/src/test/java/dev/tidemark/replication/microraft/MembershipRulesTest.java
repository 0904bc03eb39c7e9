package dev.tidemark.replication.microraft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.replication.LogCluster.Node;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.MemberRemovedException;
import dev.tidemark.replication.simulation.SimulatedMachine.Component;
import dev.tidemark.replication.simulation.SimulatedRuntime;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who may be a member, on simulated time. */
class MembershipRulesTest {
  private static final String WRITE_FAILURE = "An injected write failure";

  private final SimulatedRuntime runtime = new SimulatedRuntime();
  private SimulatedLogCluster cluster;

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
    cluster = new SimulatedLogCluster(runtime, 2);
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
    assertThat(runtime.waitForCompletion(promotion)).isCompletedExceptionally();
    assertThat(cluster.waitForLeader().getLog().getMembers())
        .containsExactlyInAnyOrderElementsOf(members);
  }

  @Test
  void serverThatMissedItsRemovalStopsAtItsFirstContact() {
    List<Node> nodes = startCluster(4);
    cluster.stop(nodes.getLast());
    cluster.changeMembers(nodes.subList(0, 3).stream().map(Node::getMember).toList());

    nodes.getLast().start(false);

    runtime.waitUntil("the removed server stops", () -> !cluster.getFailures().isEmpty());
    assertThat(cluster.getFailures().removeFirst()).isInstanceOf(MemberRemovedException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runningServerStopsAfterItsRemoval(boolean isVoter) {
    List<Node> nodes = startCluster(isVoter ? 4 : 3);
    if (!isVoter) {
      addReplica();
    }
    cluster.changeMembers(nodes.subList(0, 3).stream().map(Node::getMember).toList());

    runtime.waitUntil("the removed server stops", () -> !cluster.getFailures().isEmpty());
    assertThat(cluster.getFailures().removeFirst()).isInstanceOf(MemberRemovedException.class);
  }

  @Test
  void wipedServerFollowsLeaderThatJoinedAfterItsFirstMembership() throws IOException {
    List<Node> nodes = startCluster(3);
    Member added = addReplica().toVoter();
    List<Member> members = new ArrayList<>(nodes.stream().map(Node::getMember).toList());
    members.add(added);
    cluster.changeMembers(members);
    runtime
        .waitForCompletion(cluster.waitForLeader().getLog().transferLeadership(added.id()))
        .join();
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

    try (MicroRaftLog log = new MicroRaftLog(cloned, runtime.createEnvironment(cloned))) {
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
    List<Node> stalled = nodes.subList(2, 4);
    stalled.forEach(node -> cluster.getMachine(node).suspendComponents(Component.DISK_WRITES));
    for (int attempt = 0; attempt < 6; attempt++) {
      var _ = nodes.getFirst().getLog().changeMembers(members);
      runtime.assertHoldsFor(
          Duration.ofMillis(500),
          "the promotion is not committed",
          () -> nodes.stream().noneMatch(node -> node.getLog().getMembers().contains(promoted)));
    }
    stalled.forEach(node -> cluster.getMachine(node).resumeComponents());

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
    rebooted.forEach(node -> cluster.getMachine(node).setWriteFailure(WRITE_FAILURE));
    runtime.waitUntil(
        "the write of the promotion fails",
        () -> {
          var _ = cluster.waitForLeader().getLog().changeMembers(members);
          runtime.runFor(Duration.ofSeconds(1));
          return !cluster.getFailures().isEmpty();
        });
    for (Node node : rebooted) {
      cluster.stop(node);
      cluster.clearMarker(node);
      cluster.getMachine(node).setWriteFailure(null);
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

    startAndAssertNoLeader(founders);
  }

  /** Removed servers are in this state if one missed its removal, and the others were emptied. */
  @Test
  void oneOldAndTwoEmptyDisksElectNobody() throws IOException {
    cluster = new SimulatedLogCluster(runtime, 3);
    cluster.commit();
    cluster.waitUntilCaughtUp();
    List<Node> nodes = cluster.getNodes();
    nodes.forEach(cluster::stop);
    for (Node wiped : nodes.subList(0, 2)) {
      cluster.restoreBackup(wiped, FaultyCluster.EMPTY_DISK);
    }

    startAndAssertNoLeader(nodes);
  }

  private void startAndAssertNoLeader(List<Node> outdatedNodes) {
    outdatedNodes.forEach(node -> node.start(false));
    cluster.assertNoLeaderAmong(outdatedNodes, Duration.ofSeconds(30));
    assertThat(outdatedNodes).allMatch(node -> node.getLeader() == null);
  }

  /** Returns the servers, the leader first. */
  private List<Node> startCluster(int voterCount) {
    cluster =
        new SimulatedLogCluster(
            runtime, voterCount, FaultyCluster.ELECTION_TIMEOUT.multipliedBy(4));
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
