package dev.tidemark.replication.microraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.LogCluster.Node;
import dev.tidemark.replication.simulation.SimulatedMachine.Component;
import dev.tidemark.replication.simulation.SimulatedRuntime;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A follower of three voters commits what is durable on it and on its leader. */
class FollowerCommitTest {
  private static final Duration LATENCY = Duration.ofMillis(20);

  /** Enough for an entry and the leader's durable index to arrive, but not for a reply. */
  private static final Duration FIRST_ARRIVAL = LATENCY.multipliedBy(3).dividedBy(2);

  private static final long VALUE = 1_000_000;

  private final SimulatedRuntime runtime = new SimulatedRuntime();
  private SimulatedLogCluster cluster;
  private Node leader;
  private List<Node> followers;

  @AfterEach
  void stopCluster() throws IOException {
    cluster.getNodes().forEach(node -> cluster.getMachine(node).resumeComponents());
    cluster.close();
  }

  @Test
  void followersApplyBeforeTheirAcknowledgmentsArrive() {
    startCluster(3);

    proposeValue();

    assertThat(listAppliers()).containsExactlyInAnyOrderElementsOf(followers);
  }

  @Test
  void entryMustBeDurableOnTheLeader() {
    startCluster(3);
    cluster.getMachine(leader).suspendComponents(Component.DISK_WRITES);

    proposeValue();

    assertThat(listAppliers()).isEmpty();
  }

  @Test
  void entryMustBeDurableOnTheFollower() {
    startCluster(3);
    cluster.getMachine(followers.getFirst()).suspendComponents(Component.DISK_WRITES);

    proposeValue();

    assertThat(listAppliers()).containsExactly(followers.getLast());
  }

  @Test
  void twoOfFiveVotersAreNoMajority() {
    startCluster(5);

    proposeValue();

    assertThat(listAppliers()).isEmpty();
  }

  @Test
  void readReplicaCommitsNothingByItself() {
    startCluster(3);
    cluster.addNode(false);
    cluster.changeMembers(cluster.getNodes().stream().map(Node::getMember).toList());
    cluster.commit();
    cluster.waitUntilCaughtUp();

    proposeValue();

    assertThat(listAppliers()).containsExactlyInAnyOrderElementsOf(followers);
  }

  @Test
  void unverifiedFollowerCommitsNothingByItself() throws IOException {
    startCluster(3);
    Node rebooted = followers.getFirst();
    cluster.getMachine(followers.getLast()).suspendComponents(Component.DISK_WRITES);
    cluster.stop(rebooted);
    cluster.startAfterReboot(rebooted);
    runtime.runFor(LATENCY.multipliedBy(20));

    proposeValue();
    runtime.runFor(LATENCY.multipliedBy(10));

    assertThat(rebooted.getLog().isVerified()).isFalse();
    assertThat(listAppliers()).isEmpty();
  }

  @Test
  void commitOutlivesALeaderThatNeverLearnsOfIt() {
    startCluster(3);
    cluster.partition(List.of(followers.getLast()));
    proposeValue();
    assertThat(listAppliers()).containsExactly(followers.getFirst());

    cluster.stop(leader);
    cluster.partition(List.of());

    runtime.waitUntil("both followers apply", () -> listAppliers().containsAll(followers));
    assertThat(cluster.getFailures()).isEmpty();
  }

  private void startCluster(int voterCount) {
    runtime.getNetwork().addLatency(LATENCY);
    cluster = new SimulatedLogCluster(runtime, voterCount, Duration.ofSeconds(2));
    cluster.commit();
    cluster.waitUntilCaughtUp();
    List<Node> nodes = cluster.getNodesByRole();
    leader = nodes.getFirst();
    followers = nodes.subList(1, voterCount);
  }

  private void proposeValue() {
    byte[] entry = ByteBuffer.allocate(Long.BYTES).putLong(VALUE).array();
    leader.getLog().append(leader.getLedTerm(), entry);
    runtime.runFor(FIRST_ARRIVAL);
  }

  private Set<Node> listAppliers() {
    return cluster.getRunningNodes().stream()
        .filter(node -> node.getState().values().contains(VALUE))
        .collect(Collectors.toSet());
  }
}
