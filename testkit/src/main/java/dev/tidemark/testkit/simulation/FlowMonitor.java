package dev.tidemark.testkit.simulation;

import dev.tidemark.base.HeapShare;
import dev.tidemark.protocol.stream.WindowPool;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Checks flow control: no connection deadlocks, and the servers' memory for connections stays
 * bounded and is returned.
 *
 * <p>Timeouts and reconnections would hide a deadlock from the check of progress. So a connection
 * counts as deadlocked as soon as it has something to send, while neither process has a task and no
 * byte is in flight.
 */
final class FlowMonitor {
  private static final long CHECK_INTERVAL_NANOS = SeededRandom.toNanos(20);
  private static final long RELEASE_TIMEOUT_NANOS = SeededRandom.toNanos(30_000);

  private final Simulator simulator;
  private final SimulatedCluster cluster;

  /** The connections that looked deadlocked at the last check, with the bytes sent until then. */
  private Map<SimulatedConnection, Long> suspects = Map.of();

  FlowMonitor(Simulator simulator, SimulatedCluster cluster) {
    this.simulator = simulator;
    this.cluster = cluster;
  }

  void scheduleCheck() {
    simulator.schedule(
        CHECK_INTERVAL_NANOS,
        () -> {
          checkConnections();
          streamServers().forEach(this::checkPeakMemory);
          scheduleCheck();
        });
  }

  /** Call it once the clients are gone. */
  void checkMemoryIsReleased() {
    simulator.check(
        simulator.runUntil(
            RELEASE_TIMEOUT_NANOS,
            () -> streamServers().allMatch(server -> server.getHeldBytes() == 0)),
        () ->
            "Without clients, the servers still hold %s bytes for requests"
                .formatted(streamServers().map(ServerIncarnation::getHeldBytes).toList()));
  }

  /** It takes two checks, because a timer without a delay is not a task yet. */
  private void checkConnections() {
    Map<SimulatedConnection, Long> previousSuspects = suspects;
    suspects = new HashMap<>();
    for (SimulatedConnection connection : cluster.network.getOpenConnections()) {
      String obstacle = connection.findObstacle();
      if (obstacle != null && connection.isQuiescent()) {
        long sentBytes = connection.getSentBytes();
        suspects.put(connection, sentBytes);
        simulator.check(
            previousSuspects.getOrDefault(connection, -1L) != sentBytes,
            () ->
                "Deadlock: the connection from %s to %s %s, and nothing is in progress"
                    .formatted(
                        connection.getScheduler().process.name,
                        connection.getRemoteAddress(),
                        obstacle));
      }
    }
  }

  private void checkPeakMemory(ServerIncarnation server) {
    long poolBytes = HeapShare.COMMITS.getBytes(cluster.settings.heapBytes());
    long peakPoolBytes = server.getCore().getCounters().admission.peakPoolBytes.get();
    simulator.check(
        peakPoolBytes <= poolBytes,
        () ->
            "%s has held %s bytes for commits, in a pool of %s"
                .formatted(server.process.name, peakPoolBytes, poolBytes));
    if (server.getCore().getSpool().getFileBytes() > 0) {
      simulator.count(Coverage.SPOOL_FILE);
    }
    WindowPool pool = server.windowPool;
    if (pool.isScarce()) {
      simulator.count(Coverage.SCARCE_WINDOWS);
    }
    simulator.check(
        pool.getPeakBytes() <= pool.getCapacityBytes(),
        () ->
            "%s has held %s bytes for connections, in a pool of %s"
                .formatted(server.process.name, pool.getPeakBytes(), pool.getCapacityBytes()));
  }

  private Stream<ServerIncarnation> streamServers() {
    return cluster.servers.stream().flatMap(server -> server.findIncarnation().stream());
  }
}
