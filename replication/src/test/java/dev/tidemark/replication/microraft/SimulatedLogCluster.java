package dev.tidemark.replication.microraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.LogCluster.Node;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.microraft.store.DurableLog;
import dev.tidemark.replication.simulation.SimulatedMachine;
import dev.tidemark.replication.simulation.SimulatedRuntime;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A {@link FaultyCluster} on simulated time, for scripted scenarios. */
final class SimulatedLogCluster extends FaultyCluster {
  private final SimulatedRuntime runtime;

  SimulatedLogCluster(SimulatedRuntime runtime, int voterCount) {
    this(runtime, voterCount, ELECTION_TIMEOUT);
  }

  SimulatedLogCluster(SimulatedRuntime runtime, int voterCount, Duration electionTimeout) {
    super(runtime, Path.of("/data"), voterCount, electionTimeout);
    this.runtime = runtime;
  }

  SimulatedMachine getMachine(Node node) {
    return runtime.getMachine(node.getMember().id());
  }

  void closeConnectionsTo(Node node) {
    runtime.getNetwork().closeConnectionsTo(node.getMember().id());
  }

  /** Stops the servers cleanly and at the same time. */
  void shutDown(Node... nodes) {
    List<CompletableFuture<Void>> results =
        Stream.of(nodes).map(node -> node.getLog().prepareShutdown()).toList();
    runtime.waitUntil(
        "the logs may close", () -> results.stream().allMatch(CompletableFuture::isDone));
    Stream.of(nodes).forEach(this::stop);
  }

  /** Starts a stopped server without its marker. */
  void startAfterReboot(Node node) throws IOException {
    clearMarker(node);
    node.start(false);
  }

  void trustDisk(Node node) throws IOException {
    LogSettings settings = getSettings(node);
    try (DurableLog log =
        new DurableLog(
            settings, runtime.createEnvironment(settings).log(), new DurableLog.Listener() {})) {
      log.trustDisk();
    }
  }

  void assertNoLeaderIsElected() {
    assertNoLeaderAmong(getRunningNodes(), Duration.ofSeconds(10));
  }

  void assertNoLeaderAmong(List<Node> candidates, Duration period) {
    runtime.assertHoldsFor(
        period,
        "no candidate leads",
        () -> candidates.stream().allMatch(node -> node.getLedTerm() < 0));
    assertThat(getFailures()).isEmpty();
  }
}
