package dev.tidemark.replication.microraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.LogCluster.Node;
import dev.tidemark.replication.simulation.SimulatedRuntime;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** After an outage, the elected server may be the last to finish the replay of its log. */
class ReplayingLeaderTest {
  private static final Duration ELECTION_TIMEOUT = Duration.ofMillis(400);

  private final SimulatedRuntime runtime = new SimulatedRuntime();

  @Test
  void leaderThatHandsOverDuringItsReplayKeepsItsClients() throws IOException {
    try (SimulatedLogCluster cluster = new SimulatedLogCluster(runtime, 3, ELECTION_TIMEOUT)) {
      List<Node> nodes = cluster.getNodesByRole();
      Node first = nodes.getFirst();
      first.getLog().append(first.getLedTerm(), ByteBuffer.allocate(Long.BYTES).putLong(1).array());
      runtime.runFor(ELECTION_TIMEOUT);
      nodes.forEach(Node::stop);
      for (Node node : nodes) {
        node.setApplyPaused(true);
        node.start(false);
      }
      runtime.runFor(ELECTION_TIMEOUT.multipliedBy(10));
      Node replaying = nodes.stream().filter(node -> isLeader(node, nodes)).findAny().orElseThrow();

      nodes.forEach(node -> node.setApplyPaused(node.equals(replaying)));
      for (int count = 0; count < 100 && isLeader(replaying, nodes); count++) {
        runtime.runFor(ELECTION_TIMEOUT.dividedBy(10));
      }
      assertThat(isLeader(replaying, nodes)).isFalse();
      replaying.setApplyPaused(false);
      runtime.runFor(ELECTION_TIMEOUT.multipliedBy(5));

      assertThat(nodes).noneMatch(node -> node.getLog().isDegraded());
    }
  }

  private static boolean isLeader(Node candidate, List<Node> nodes) {
    return nodes.stream().allMatch(node -> candidate.getMember().equals(node.getLeader()));
  }
}
