package dev.tidemark.testkit.simulation;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Injects the scenario's faults at random times. Each ends by itself within seconds. */
final class FaultScheduler {
  private static final long MAX_CLOCK_JUMP_MICROS = 20_000_000;

  private final Simulator simulator;
  private final SeededRandom random;
  private final SimulatedCluster cluster;
  private final List<SimulatedClient> clients;
  private final List<String> hostNames;

  FaultScheduler(Simulator simulator, SimulatedCluster cluster, List<SimulatedClient> clients) {
    this.simulator = simulator;
    this.random = simulator.random;
    this.cluster = cluster;
    this.clients = clients;
    hostNames =
        Stream.concat(cluster.getAddresses().stream(), clients.stream().map(client -> client.name))
            .toList();
  }

  /** Injects faults until the simulator is healed. */
  void scheduleNextFault() {
    // Faults come in bursts too, so that one hits the recovery from another.
    long gapNanos =
        random.isHit(0.25)
            ? random.nextDurationNanos(1, 100)
            : random.nextLong(2 * simulator.scenario.meanFaultGapNanos());
    simulator.schedule(
        gapNanos,
        () -> {
          if (!simulator.isHealed()) {
            injectFault(random.choose(simulator.scenario.faults()));
            scheduleNextFault();
          }
        });
  }

  private void injectFault(Fault fault) {
    SimulatedServer server = random.choose(cluster.servers);
    SimulatedClient client = random.choose(clients);
    Optional<SimulatedProcess> process =
        random.isHit(0.5) ? server.findProcess() : client.findProcess();
    String hostName = process.map(target -> target.name).orElse(client.name);
    long durationNanos = random.nextDurationNanos(random.choose(5, 500), 6000);
    simulator.trace(
        () ->
            "fault %s for %s ms, at %s if any"
                .formatted(fault, durationNanos / 1_000_000, hostName));
    switch (fault) {
      case RESET_CONNECTION -> cluster.network.chooseConnection().ifPresent(end -> end.reset(0));
      case SKIP_INVALIDATIONS ->
          cluster.network.chooseConnection().ifPresent(SimulatedConnection::skipNextInvalidations);
      case PARTITION_PAIR -> partition(hostName, random.choose(hostNames), durationNanos);
      case ISOLATE_PROCESS -> {
        List<String> others = random.isHit(0.5) ? hostNames : cluster.getAddresses();
        others.forEach(other -> partition(hostName, other, durationNanos));
      }
      case PAUSE_PROCESS -> process.ifPresent(target -> target.pause(durationNanos));
      case STALL_THREAD -> process.ifPresent(target -> target.chooseThread().stall(durationNanos));
      case JUMP_WALL_CLOCK ->
          server.jumpWallClock(random.nextLong(-MAX_CLOCK_JUMP_MICROS, MAX_CLOCK_JUMP_MICROS));
      case FORCE_ELECTION -> cluster.consensus.holdElection();
      case CHANGE_MEMBERSHIP -> cluster.consensus.appendMembership();
      case DRAIN_SERVER -> server.drain(durationNanos);
      case CRASH_SERVER -> crashServer(server, durationNanos);
      case CRASH_ALL_SERVERS ->
          cluster.servers.forEach(each -> crashServer(each, random.nextLong(durationNanos)));
      case FILL_SERVER_DISK -> server.fillDisk(durationNanos);
      case REPLACE_SERVER_DISK -> {
        cluster.takeBackup(server);
        simulator.schedule(random.nextDurationNanos(2, 2000), () -> replaceDisk(server));
      }
      case CRASH_CLIENT -> {
        client.crash(random.isHit(0.5));
        simulator.schedule(durationNanos, client::start);
      }
      case RESTART_CLIENT -> client.restart(durationNanos);
      case DAMAGE_CACHE -> {
        for (int count = 0; count < 20; count++) {
          client.getFiles().damageRecords(random);
        }
      }
      case FILL_CACHE_DISK -> client.getFiles().setFull(random.isHit(0.7));
    }
  }

  private void partition(String first, String second, long durationNanos) {
    if (!first.equals(second)) {
      cluster.network.partition(first, second, durationNanos);
      if (random.isHit(0.7)) {
        cluster.network.partition(second, first, durationNanos);
      }
    }
  }

  private void crashServer(SimulatedServer server, long downtimeNanos) {
    server.crash();
    simulator.schedule(downtimeNanos, server::start);
  }

  private void replaceDisk(SimulatedServer server) {
    if (!simulator.isHealed()) {
      crashServer(server, random.nextDurationNanos(1, 2000));
      cluster.replaceDisk(server);
    }
  }
}
