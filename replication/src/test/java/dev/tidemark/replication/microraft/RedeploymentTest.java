package dev.tidemark.replication.microraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.LogCluster.Node;
import dev.tidemark.replication.LogCluster.State;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.microraft.FaultyCluster.Backup;
import dev.tidemark.replication.simulation.SimulatedRuntime;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The directories of a new cluster are deployed a second time, or its first start is interrupted.
 */
@ParameterizedClass(name = "made from existing data: {0}")
@ValueSource(booleans = {false, true})
class RedeploymentTest {
  /** The position at which 'restore', 'member recover' and 'member convert' start a cluster. */
  private static final LogPosition SUCCESSOR_POSITION = new LogPosition(1, 1000);

  private final SimulatedRuntime runtime = new SimulatedRuntime();
  @Parameter boolean hasInitialState;
  private SimulatedLogCluster cluster;
  private List<Node> nodes;

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void redeployedMajorityDoesNotElectAServerThatLacksACommit(int voterCount) throws IOException {
    List<Node> majority = commitOnMajority(voterCount);
    for (Node node : majority) {
      cluster.clearMarker(node);
      deployDirectory(node);
    }
    nodes.subList(majority.size(), voterCount).forEach(node -> node.start(false));
    cluster.assertNoLeaderIsElected();

    // They have now learned the cluster's term, and no longer start with a bootstrap.
    majority.forEach(cluster::stop);
    majority.forEach(node -> node.start(false));
    cluster.assertNoLeaderIsElected();
  }

  @Test
  void machinesThatHaveRunTheClusterDoNotFoundItAgain() throws IOException {
    commitOnMajority(3);
    for (Node node : nodes) {
      deployDirectory(node);
    }
    cluster.assertNoLeaderIsElected();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void redeployedMinorityRejoins(boolean rebooted) throws IOException {
    commitOnMajority(3);
    for (Node node : rebooted ? nodes : List.<Node>of()) {
      cluster.clearMarker(node);
    }
    deployDirectory(nodes.getFirst());
    nodes.subList(1, 3).forEach(node -> node.start(false));

    cluster.commit();
    cluster.waitUntilCaughtUp();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clusterStartsAfterACrashBeforeItsFirstEntryIsReplicated(boolean rebooted)
      throws IOException {
    createCluster(3);
    // The voters' requests and replies arrive, but the leader's first entry does not.
    nodes.forEach(node -> cluster.getMachine(node).setWriteDelay(Duration.ofMillis(20)));
    Node leader = cluster.waitForLeader();
    long foundingIndex = getDurableIndex(leader);
    cluster.partition(List.of(leader));
    nodes.stream().filter(node -> !node.equals(leader)).forEach(cluster::stop);
    runtime.waitUntil("the first entry is durable", () -> getDurableIndex(leader) > foundingIndex);
    cluster.stop(leader);
    cluster.partition(List.of());
    for (Node node : nodes) {
      if (rebooted) {
        cluster.clearMarker(node);
      }
      node.start(false);
    }
    assertThat(nodes).filteredOn(node -> getDurableIndex(node) == foundingIndex).hasSize(2);

    cluster.commit();
    cluster.waitUntilCaughtUp();
  }

  private static long getDurableIndex(Node node) {
    return ((MicroRaftLog) node.getLog()).getDurableLog().getDurableIndex();
  }

  /** Leaves every server stopped, and returns the ones that have the last commit. */
  private List<Node> commitOnMajority(int voterCount) throws IOException {
    createCluster(voterCount);
    cluster.commit();
    cluster.waitUntilCaughtUp();
    nodes = cluster.getNodesByRole();
    List<Node> majority = nodes.subList(0, voterCount / 2 + 1);
    nodes.subList(majority.size(), voterCount).forEach(cluster::stop);
    cluster.commit();
    majority.forEach(cluster::stop);
    return majority;
  }

  private void createCluster(int voterCount) throws IOException {
    cluster = new SimulatedLogCluster(runtime, voterCount);
    nodes = cluster.getNodes();
    for (Node node : nodes) {
      cluster.stop(node);
      deployDirectory(node);
    }
  }

  private void deployDirectory(Node node) throws IOException {
    LogPosition position = hasInitialState ? SUCCESSOR_POSITION : LogPosition.START;
    cluster.restoreBackup(node, new Backup(Map.of(), new State(position, List.of())));
    node.start(true);
  }
}
