package dev.tidemark.replication.microraft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.replication.LogCluster;
import dev.tidemark.replication.LogCluster.Node;
import dev.tidemark.replication.LogCluster.State;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.FaultyCluster.Backup;
import dev.tidemark.replication.simulation.SimulatedMachine.Component;
import dev.tidemark.replication.simulation.SimulatedRuntime;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** After the loss of a majority's commits, a server with evidence of them joins no new history. */
class DivergedHistoryTest {
  private static final long NEW_HISTORY_VALUE = -1;

  private final SimulatedRuntime runtime = new SimulatedRuntime();
  private final Map<Node, Backup> oldDisks = new HashMap<>();
  private SimulatedLogCluster cluster;
  private Node witness;
  private List<Node> others;
  private State abandonedState;

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void standaloneServerStopsWhenItsGrownClusterContactsIt() throws IOException {
    cluster = new SimulatedLogCluster(runtime, 3);
    cluster.commit();
    List<Member> members = new ArrayList<>(cluster.waitForLeader().getLog().getMembers());
    Node node = cluster.addNode(false);
    members.add(node.getMember());
    cluster.changeMembers(members);
    node.stop();
    cluster.clearMarker(node);

    LogSettings settings =
        new LogSettings(
            Path.of("/old-disk"),
            cluster.getSettings(node).databaseId(),
            node.getMember().id(),
            List.of(node.getMember().toVoter()),
            cluster.getSettings(node).listenAddress(),
            FaultyCluster.ELECTION_TIMEOUT,
            LogCluster.RETAINED_BYTES,
            true,
            null);
    try (MicroRaftLog standalone =
        new MicroRaftLog(settings, runtime.createEnvironment(settings))) {
      standalone.start(node, LogPosition.START);
      runtime.waitUntil("the standalone server stops", () -> !cluster.getFailures().isEmpty());
    }
    assertThat(cluster.getFailures().removeFirst()).hasMessageContaining("now has peers");
  }

  @Test
  void standaloneServerRefusesALogThatEndsBeforeItsMarker() throws IOException {
    commitAfterDiskSnapshots(1);
    cluster.restoreBackup(witness, oldDisks.get(witness));
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> witness.start(false)).hasMessageContaining("member recover");
    }
    cluster.restoreBackup(witness, FaultyCluster.EMPTY_DISK);
    assertThatThrownBy(() -> witness.start(true)).hasMessageContaining("member recover");
  }

  @Test
  void trustedDisksReuseNoTermOfTheAbandonedHistory() throws IOException {
    commitAfterDiskSnapshots(3);
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      extendAbandonedHistory();
    }
    assertThat(startNewHistory()).isGreaterThan(abandonedState.position().term());
    assertWitnessStops();
  }

  @Test
  void checkpointBeyondTheLogIsComparedWithTheLeadersLog() throws IOException {
    commitAfterDiskSnapshots(3);
    startNewHistory();
    cluster.restoreBackup(witness, new Backup(oldDisks.get(witness).files(), abandonedState));
    assertWitnessStops();
  }

  @Test
  void checkpointBeyondEveryLogPreventsAnElection() throws IOException {
    commitAfterDiskSnapshots(3);
    Backup currentDisk = cluster.takeBackup(others.getFirst());
    cluster.restoreBackup(witness, new Backup(oldDisks.get(witness).files(), abandonedState));
    cluster.restoreBackup(others.getFirst(), oldDisks.get(others.getFirst()));
    cluster.restoreBackup(others.getLast(), FaultyCluster.EMPTY_DISK);
    cluster.getNodes().forEach(node -> node.start(false));
    cluster.assertNoLeaderAmong(
        cluster.getNodes(), FaultyCluster.ELECTION_TIMEOUT.multipliedBy(12));

    others.getFirst().stop();
    cluster.restoreBackup(others.getFirst(), currentDisk);
    others.getFirst().start(false);
    cluster.commit();
    cluster.waitUntilCaughtUp();
  }

  @Test
  void deposedLeaderDoesNotStopAServerThatLostItsLog() throws IOException {
    cluster = new SimulatedLogCluster(runtime, 3, FaultyCluster.ELECTION_TIMEOUT.multipliedBy(4));
    cluster.commit();
    cluster.waitUntilCaughtUp();
    List<Node> nodes = cluster.getNodesByRole();
    Node deposed = nodes.getFirst();
    witness = nodes.get(1);
    cluster.partition(List.of(deposed));
    for (int entryCount = 0; entryCount < 20; entryCount++) {
      cluster.propose(16);
    }
    runtime.runFor(Duration.ofMillis(5));
    cluster.getMachine(deposed).suspendComponents(Component.RAFT_THREAD);
    long value = cluster.commit();
    runtime.waitUntil("the value is applied", () -> witness.getState().values().contains(value));
    nodes.subList(1, 3).forEach(cluster::stop);
    cluster.restoreBackup(witness, new Backup(Map.of(), witness.getState()));
    witness.start(false);
    cluster.closeConnectionsTo(deposed);
    cluster.partition(List.of());
    cluster.getMachine(deposed).resumeComponents();

    runtime.waitUntil("the deposed leader steps down", () -> deposed.getLedTerm() < 0);

    assertThat(cluster.getFailures()).isEmpty();
    nodes.getLast().start(false);
    cluster.commit();
    cluster.waitUntilCaughtUp();
  }

  /** Leaves every server stopped, with commits that {@link #oldDisks} lack. */
  private void commitAfterDiskSnapshots(int voterCount) throws IOException {
    cluster = new SimulatedLogCluster(runtime, voterCount);
    witness = cluster.getNodes().getFirst();
    others = cluster.getNodes().subList(1, voterCount);
    commitAndStop();
    for (Node node : cluster.getNodes()) {
      oldDisks.put(node, cluster.takeBackup(node));
    }
    extendAbandonedHistory();
  }

  private void extendAbandonedHistory() {
    cluster.getNodes().forEach(node -> node.start(false));
    commitAndStop();
    abandonedState = witness.getState();
  }

  private void commitAndStop() {
    // Each write of a log records the commit index of the round before it.
    for (int round = 0; round < 2; round++) {
      cluster.commit();
      cluster.waitUntilCaughtUp();
      cluster.getNodes().forEach(cluster::waitUntilDurable);
    }
    cluster.getNodes().forEach(Node::stop);
  }

  /** Returns the term in which the other servers' log has passed the abandoned one. */
  private long startNewHistory() throws IOException {
    for (Node node : others) {
      cluster.restoreBackup(node, oldDisks.get(node));
      cluster.trustDisk(node);
      node.start(false);
    }
    runtime.waitUntil(
        "the new history is longer",
        () -> {
          Node leader = cluster.waitForLeader();
          byte[] entry = ByteBuffer.allocate(Long.BYTES).putLong(NEW_HISTORY_VALUE).array();
          leader.getLog().append(leader.getLedTerm(), entry);
          return others.getFirst().getState().position().index()
              > abandonedState.position().index();
        });
    return others.getFirst().getState().position().term();
  }

  private void assertWitnessStops() {
    witness.start(false);
    runtime.waitUntil(
        "the server stops or follows",
        () ->
            !cluster.getFailures().isEmpty()
                || witness.getState().values().contains(NEW_HISTORY_VALUE));
    assertThat(witness.getState().values()).doesNotContain(NEW_HISTORY_VALUE);
    assertThat(cluster.getFailures().removeFirst()).hasMessageContaining("contradict");
  }
}
