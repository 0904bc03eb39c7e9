package dev.tidemark.replication.microraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.LogCluster.Node;
import dev.tidemark.replication.simulation.SimulatedMachine.Component;
import dev.tidemark.replication.simulation.SimulatedRuntime;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that lags behind its commits still sends heartbeats, so only a handover replaces it. */
class SlowLeaderTest {
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(1);

  /** A handover is due two to three election timeouts after a commit. */
  private static final Duration HANDOVER_TIMEOUT = ELECTION_TIMEOUT.multipliedBy(4);

  private final SimulatedRuntime runtime = new SimulatedRuntime();
  private SimulatedLogCluster cluster;
  private Node leader;
  private long term;
  private List<Node> followers;
  private long valueCount;

  @BeforeEach
  void startCluster() {
    cluster = new SimulatedLogCluster(runtime, 3, ELECTION_TIMEOUT);
    List<Node> nodes = cluster.getNodesByRole();
    leader = nodes.getFirst();
    term = leader.getLedTerm();
    followers = nodes.subList(1, 3);
    proposeValue();
    waitUntilAllHaveApplied();
    cluster.waitUntilCaughtUp();
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void handsOverWhenOnlyItsOwnStateMachineIsBlocked() {
    blockStateMachine(leader);
    proposeValue();
    waitUntilAFollowerLeads();
    resumeAndCommit();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void handsOverToTheFollowerThatHasAppliedTheOverdueEntry(int blockedIndex) {
    blockStateMachine(leader);
    blockStateMachine(followers.get(blockedIndex));
    proposeValue();
    waitUntilAFollowerLeads();
    assertThat(followers.get(1 - blockedIndex).getLedTerm()).isEqualTo(term + 1);
    resumeAndCommit();
  }

  @Test
  void handsOverWhenItsDiskLagsAlthoughItAppliesEveryEntry() {
    cluster.getMachine(leader).suspendComponents(Component.DISK_WRITES);
    proposeValue();
    waitUntilAllHaveApplied();
    waitUntilAFollowerLeads();
    resumeAndCommit();
  }

  @Test
  void keepsItsRoleWhenEveryServerIsSlow() {
    cluster.getNodes().forEach(this::blockStateMachine);
    assertLeaderStays();
  }

  @Test
  void keepsItsRoleWhenOnlyAFollowerIsSlow() {
    blockStateMachine(followers.getFirst());
    assertLeaderStays();
  }

  private void assertLeaderStays() {
    proposeValue();
    runtime.assertHoldsFor(HANDOVER_TIMEOUT, "the leader stays", () -> leader.getLedTerm() == term);
    resumeMachines();
    waitUntilAllHaveApplied();
  }

  private void blockStateMachine(Node node) {
    cluster.getMachine(node).suspendComponents(Component.STATE_MACHINE);
  }

  private void resumeMachines() {
    cluster.getNodes().forEach(node -> cluster.getMachine(node).resumeComponents());
  }

  private void resumeAndCommit() {
    resumeMachines();
    proposeValue();
    waitUntilAllHaveApplied();
  }

  private void proposeValue() {
    Node current = cluster.waitForLeader();
    byte[] entry = ByteBuffer.allocate(Long.BYTES).putLong(valueCount++).array();
    current.getLog().append(current.getLedTerm(), entry);
  }

  private void waitUntilAFollowerLeads() {
    runtime.waitUntil(
        "a follower leads", () -> followers.stream().anyMatch(node -> node.getLedTerm() >= 0));
  }

  private void waitUntilAllHaveApplied() {
    List<Long> expected = LongStream.range(0, valueCount).boxed().toList();
    for (Node node : cluster.getRunningNodes()) {
      runtime.waitUntil(
          node.getMember() + " applies", () -> node.getState().values().equals(expected));
    }
  }
}
