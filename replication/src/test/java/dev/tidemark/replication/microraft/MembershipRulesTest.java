package dev.tidemark.replication.microraft;

import static dev.tidemark.replication.LogCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.replication.LogCluster.Node;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.MemberRemovedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Who may be a member, on real logs and connections. */
class MembershipRulesTest {
  @TempDir Path directory;
  private FaultyCluster cluster;

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void standaloneServerTakesNoReadReplica() {
    Node node = startCluster(1).getFirst();
    Member replica = new Member(1, "client-1:1", "127.0.0.1:1", false);
    assertThatThrownBy(() -> changeMembers(List.of(node.getMember(), replica)))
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
    changeMembers(members);
    assertThat(promotion).failsWithin(30, TimeUnit.SECONDS);
    assertThat(cluster.waitForLeader().getLog().getMembers())
        .containsExactlyInAnyOrderElementsOf(members);
  }

  @Test
  void serverThatMissedItsRemovalStopsAtItsFirstContact() {
    List<Node> nodes = startCluster(4);
    cluster.stop(nodes.getLast());
    changeMembers(nodes.subList(0, 3).stream().map(Node::getMember).toList());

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
    changeMembers(members);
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
    changeMembers(members);
    cluster.waitUntilCaughtUp();
    return members.getLast();
  }

  /** Retries while the leader has not yet heard that a voter is verified. */
  private void changeMembers(List<Member> members) {
    waitUntil(
        "the change is complete",
        () -> {
          try {
            cluster
                .waitForLeader()
                .getLog()
                .changeMembers(members)
                .orTimeout(30, TimeUnit.SECONDS)
                .join();
            return true;
          } catch (CompletionException failure) {
            if (failure.getCause() instanceof IllegalStateException) {
              return false;
            }
            throw failure;
          }
        });
  }
}
