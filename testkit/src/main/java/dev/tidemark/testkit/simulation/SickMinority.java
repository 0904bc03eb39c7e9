package dev.tidemark.testkit.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Makes a minority of the servers sick for the rest of the fault phase, and checks that the others
 * carry on: commits are saved, and every client gets a lease, at least once in each bound. A slow
 * or full disk must also cost its server the primary role, and a slow one its clients.
 */
final class SickMinority {
  /** Below the default of the clients' {@code unavailableTimeout}, so no application would fail. */
  private static final long MAX_GAP_NANOS = SeededRandom.toNanos(8000);

  private static final long CHECK_INTERVAL_NANOS = SeededRandom.toNanos(20);

  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final List<SimulatedClient> clients;
  private final List<String> sicknesses = new ArrayList<>();
  private final Map<String, Long> lastLeaseNanos = new HashMap<>();
  private long lastCommitNanos;
  private long lastTid;
  private long startNanos;

  /** The servers that must lose the primary role, and those that must lose their clients too. */
  private final Set<String> unfitHosts = new HashSet<>();

  private final Set<String> slowHosts = new HashSet<>();

  SickMinority(Simulator simulator, SimulatedCluster cluster, List<SimulatedClient> clients) {
    this.simulator = simulator;
    this.cluster = cluster;
    this.clients = clients;
  }

  /** A majority is healthy only once it is verified, so the sickness waits for that. */
  void start() {
    simulator.schedule(
        simulator.random.nextDurationNanos(500, 1500),
        () -> {
          if (!cluster.servers.stream().allMatch(SimulatedServer::isCurrent)) {
            simulator.check(
                !simulator.isHealed(),
                () -> "No progress: a cluster without faults has not started");
            start();
            return;
          }
          Stream.generate(cluster::chooseServer)
              .distinct()
              .limit((cluster.servers.size() - 1) / 2)
              .toList()
              .forEach(this::makeSick);
          startNanos = simulator.getNanos();
          lastCommitNanos = startNanos;
          checkProgress();
        });
  }

  private void makeSick(SimulatedServer server) {
    Sickness sickness = simulator.random.choose(List.of(Sickness.values()));
    sicknesses.add(server.name + " " + sickness);
    simulator.count(Coverage.SICK_SERVER);
    sickness.applyTo(
        simulator,
        cluster,
        server,
        Math.max(0, simulator.scenario.faultPhaseNanos() - simulator.getNanos()));
    if (server.getDisk().exceedsSlowWriteThreshold()) {
      slowHosts.add(server.name);
    }
    if (slowHosts.contains(server.name) || sickness == Sickness.FULL_DISK) {
      unfitHosts.add(server.name);
    }
  }

  private void checkProgress() {
    if (simulator.isHealed()) {
      return;
    }
    long nowNanos = simulator.getNanos();
    if (cluster.getHistory().getLastTid() > lastTid) {
      lastTid = cluster.getHistory().getLastTid();
      lastCommitNanos = nowNanos;
    }
    checkGap("no commit", lastCommitNanos);
    if (cluster
        .findLeader()
        .filter(leader -> unfitHosts.contains(leader.process.name))
        .isPresent()) {
      checkGap("no handover", startNanos);
    }
    for (SimulatedClient client : clients) {
      if (client.findLeasingServer().filter(host -> !slowHosts.contains(host)).isPresent()) {
        lastLeaseNanos.put(client.name, nowNanos);
      }
      checkGap(
          "no lease from a healthy server for " + client.name,
          lastLeaseNanos.computeIfAbsent(client.name, _ -> nowNanos));
    }
    simulator.schedule(CHECK_INTERVAL_NANOS, this::checkProgress);
  }

  private void checkGap(String subject, long sinceNanos) {
    simulator.check(
        simulator.getNanos() - sinceNanos < MAX_GAP_NANOS,
        () ->
            "No progress with a healthy majority: %s in %s ms, with %s"
                .formatted(subject, MAX_GAP_NANOS / 1_000_000, sicknesses));
  }
}
