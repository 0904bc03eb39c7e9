package dev.tidemark.testkit.simulation;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Injects the scenario's faults at random times. Each ends by itself within seconds. */
final class FaultScheduler {
  private static final long MAX_CLOCK_JUMP_MICROS = 20_000_000;

  private final World world;
  private final Dice dice;
  private final SimulatedCluster cluster;
  private final List<SimulatedClient> clients;
  private final List<String> hostNames;

  FaultScheduler(World world, SimulatedCluster cluster, List<SimulatedClient> clients) {
    this.world = world;
    this.dice = world.dice;
    this.cluster = cluster;
    this.clients = clients;
    hostNames =
        Stream.concat(cluster.getAddresses().stream(), clients.stream().map(client -> client.name))
            .toList();
  }

  /** Injects faults until the world is healed. */
  void scheduleNextFault() {
    // Faults come in bursts too, so that one hits the recovery from another.
    long gapNanos =
        dice.isHit(0.25)
            ? dice.nextDurationNanos(1, 100)
            : dice.nextLong(2 * world.scenario.meanFaultGapNanos());
    world.schedule(
        gapNanos,
        () -> {
          if (!world.isHealed()) {
            injectFault(dice.choose(world.scenario.faults()));
            scheduleNextFault();
          }
        });
  }

  private void injectFault(Fault fault) {
    SimulatedServer server = dice.choose(cluster.servers);
    SimulatedClient client = dice.choose(clients);
    Optional<SimulatedProcess> process =
        dice.isHit(0.5) ? server.findProcess() : client.findProcess();
    String hostName = process.map(target -> target.name).orElse(client.name);
    long durationNanos = dice.nextDurationNanos(dice.choose(5, 500), 6000);
    world.trace(
        () ->
            "fault %s for %d ms, at %s if any"
                .formatted(fault, durationNanos / 1_000_000, hostName));
    switch (fault) {
      case RESET_CONNECTION -> cluster.network.chooseConnection().ifPresent(end -> end.reset(0));
      case SKIP_INVALIDATIONS ->
          cluster.network.chooseConnection().ifPresent(SimulatedConnection::skipNextInvalidations);
      case PARTITION_PAIR -> partition(hostName, dice.choose(hostNames), durationNanos);
      case ISOLATE_PROCESS -> {
        List<String> others = dice.isHit(0.5) ? hostNames : cluster.getAddresses();
        others.forEach(other -> partition(hostName, other, durationNanos));
      }
      case PAUSE_PROCESS -> process.ifPresent(target -> target.pause(durationNanos));
      case STALL_THREAD -> process.ifPresent(target -> target.chooseThread().stall(durationNanos));
      case JUMP_WALL_CLOCK ->
          server.jumpWallClock(dice.nextLong(-MAX_CLOCK_JUMP_MICROS, MAX_CLOCK_JUMP_MICROS));
      case FORCE_ELECTION -> cluster.consensus.holdElection();
      case DRAIN_SERVER -> server.drain(durationNanos);
      case CRASH_SERVER -> crashServer(server, durationNanos);
      case CRASH_ALL_SERVERS ->
          cluster.servers.forEach(each -> crashServer(each, dice.nextLong(durationNanos)));
      case FILL_SERVER_DISK -> server.fillDisk(durationNanos);
      case REPLACE_SERVER_DISK -> {
        cluster.takeBackup(server);
        world.schedule(dice.nextDurationNanos(2, 2000), () -> replaceDisk(server));
      }
      case CRASH_CLIENT -> {
        client.crash(dice.isHit(0.5));
        world.schedule(durationNanos, client::start);
      }
      case RESTART_CLIENT -> client.restart(durationNanos);
      case DAMAGE_CACHE -> {
        for (int count = 0; count < 20; count++) {
          client.getFiles().damageRecords(dice);
        }
      }
      case FILL_CACHE_DISK -> client.getFiles().setFull(dice.isHit(0.7));
    }
  }

  private void partition(String first, String second, long durationNanos) {
    if (!first.equals(second)) {
      cluster.network.partition(first, second, durationNanos);
      if (dice.isHit(0.7)) {
        cluster.network.partition(second, first, durationNanos);
      }
    }
  }

  private void crashServer(SimulatedServer server, long downtimeNanos) {
    server.crash();
    world.schedule(downtimeNanos, server::start);
  }

  private void replaceDisk(SimulatedServer server) {
    if (!world.isHealed()) {
      crashServer(server, dice.nextDurationNanos(1, 2000));
      cluster.replaceDisk(server);
    }
  }
}
