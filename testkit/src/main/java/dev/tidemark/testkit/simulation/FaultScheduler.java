package dev.tidemark.testkit.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Injects the scenario's faults at random times. Each ends by itself within seconds. */
final class FaultScheduler {
  private static final long MAX_CLOCK_JUMP_MICROS = 20_000_000;

  private final Simulator simulator;
  private final SeededRandom random;
  private final SimulatedCluster cluster;
  private final SimulatedOperator operator;
  private final List<SimulatedClient> clients;
  private final List<String> hostNames;
  private long nextOutageNanos;

  FaultScheduler(
      Simulator simulator,
      SimulatedCluster cluster,
      SimulatedOperator operator,
      List<SimulatedClient> clients) {
    this.operator = operator;
    operator.setVoterChangeListener(this::interruptChange);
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
    SimulatedServer server = cluster.chooseServer();
    if (cluster.servers.size() > 1 && random.isHit(0.5)) {
      cluster.chooseServer().takeImage();
    }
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
      case TRANSFER_LEADERSHIP -> cluster.findLeader().ifPresent(this::transferLeadership);
      case RESET_PEER_CONNECTION -> cluster.network.resetPeerChannel();
      case SICKEN_SERVER ->
          random
              .choose(List.of(Sickness.values()))
              .applyTo(simulator, cluster, server, durationNanos);
      case DRAIN_SERVER -> server.drain(durationNanos);
      case CRASH_SERVER -> server.crashAndRestart(durationNanos);
      case CRASH_ALL_SERVERS ->
          cluster.servers.forEach(each -> each.crashAndRestart(random.nextLong(durationNanos)));
      case SHUT_DOWN_SERVER ->
          server.shutDown(() -> simulator.schedule(durationNanos, server::start));
      case ROLL_BACK_TO_DEPOSIT -> shutDownBesideOutage();
      case FILL_SERVER_DISK -> server.getDisk().fill(durationNanos);
      case FAIL_SERVER_DISK -> server.findIncarnation().ifPresent(ServerIncarnation::failDiskSoon);
      case LOSE_SERVER_DATA -> {
        if (mayLoseData()) {
          server.loseData(chooseDataLoss(server));
          simulator.schedule(random.nextDurationNanos(1, 2000), server::start);
        }
      }
      case LOSE_DATA_AFTER_OUTAGE -> startOutage(server);
      case LOSE_DATA_AND_PARTITION -> loseDataAndPartition(findMostLaggingServer(), List.of());
      case MOVE_SERVER -> {
        moveServer(server);
        scheduleBeforeHealing(
            random.nextDurationNanos(500, 5000),
            () -> {
              if (server.hasFormerMachine()) {
                moveServer(server);
              }
            });
      }
      case REPLACE_HISTORY -> {
        cluster.takeBackup(server);
        scheduleBeforeHealing(random.nextDurationNanos(2, 2000), cluster::replaceHistory);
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
      cluster.network.partition(first, second, false, durationNanos);
      if (random.isHit(0.7)) {
        cluster.network.partition(second, first, false, durationNanos);
      }
    }
  }

  private void transferLeadership(ServerIncarnation leader) {
    var _ =
        leader
            .log
            .transferLeadership(random.choose(leader.log.getMembers()).id())
            .thenRun(() -> simulator.count(Coverage.LEADERSHIP_TRANSFER));
  }

  private boolean mayLoseData() {
    return simulator.scenario.serverCount() > 1 && operator.getTolerableLossCount() > 0;
  }

  private DataLoss chooseDataLoss(SimulatedServer server) {
    return server.hasFormerMachine() && random.isHit(0.7)
        ? DataLoss.OTHER_MACHINE
        : random.isHit(0.3) ? DataLoss.ROLLBACK : random.choose(List.of(DataLoss.values()));
  }

  private void moveServer(SimulatedServer server) {
    if (mayLoseData()) {
      server.loseData(DataLoss.OTHER_MACHINE);
      simulator.schedule(random.nextDurationNanos(1, 500), server::start);
    }
  }

  private SimulatedServer findMostLaggingServer() {
    return Collections.min(
        cluster.listInstalledServers(),
        Comparator.comparingLong(
            server -> server.getDisk().getState().getChangeLog().getLastTid()));
  }

  /** A change takes milliseconds, which an outage at a random time would rarely hit. */
  private void interruptChange() {
    if (random.isHit(0.2)) {
      scheduleBeforeHealing(
          random.nextLong(SeededRandom.toNanos(80)), () -> startOutage(cluster.chooseServer()));
    }
  }

  /** One outage at a time, so that the others can commit and change their membership during it. */
  private void startOutage(SimulatedServer absent) {
    if (simulator.getNanos() < nextOutageNanos || !mayLoseData()) {
      return;
    }
    long durationNanos = random.nextDurationNanos(300, 6000);
    nextOutageNanos = simulator.getNanos() + durationNanos + SeededRandom.toNanos(1500);
    List<SimulatedServer> knownServers = cluster.listInstalledServers();
    knownServers.forEach(SimulatedServer::takeImage);
    (random.isHit(0.5) ? Sickness.DOWN : Sickness.PEER_PORT_BLOCKED)
        .applyTo(simulator, cluster, absent, durationNanos);
    scheduleBeforeHealing(durationNanos - 1, () -> loseDataAndPartition(absent, knownServers));
  }

  /**
   * Together with {@code absent}, the servers that it knows could elect a leader without a commit.
   */
  private void loseDataAndPartition(SimulatedServer absent, List<SimulatedServer> knownServers) {
    List<SimulatedServer> others = new ArrayList<>(cluster.listInstalledServers());
    others.remove(absent);
    Collections.shuffle(others, random);
    others.sort(
        Comparator.comparing((SimulatedServer server) -> !knownServers.contains(server))
            .thenComparing(server -> !server.hasFormerMachine()));
    List<SimulatedServer> side = new ArrayList<>(List.of(absent));
    while (mayLoseData() && !others.isEmpty()) {
      side.add(others.removeFirst());
      side.getLast().loseData(chooseDataLoss(side.getLast()));
    }
    // Of four voters, one that has lost no data must complete the majority.
    if (side.size() == others.size() && random.isHit(0.8)) {
      side.add(others.removeFirst());
    }
    separateServers(side, others, random.nextDurationNanos(500, 3000));
  }

  private void shutDownBesideOutage() {
    List<SimulatedServer> servers = new ArrayList<>(cluster.listInstalledServers());
    if (servers.size() == 1 || simulator.getNanos() < nextOutageNanos) {
      return;
    }
    nextOutageNanos = simulator.getNanos() + SeededRandom.toNanos(5000);
    Collections.shuffle(servers, random);
    SimulatedServer depositor = servers.removeLast();
    List<SimulatedServer> holders = servers.subList(0, servers.size() / 2);
    List<SimulatedServer> absent = servers.subList(holders.size(), servers.size());
    absent.forEach(server -> server.crashAndRestart(random.nextDurationNanos(300, 600)));
    depositor.shutDown(
        () -> {
          ServerDisk disk = depositor.getDisk();
          ServerDisk.Image image = simulator.isInsidePreemption() ? null : disk.takeImage();
          long separationNanos = random.nextDurationNanos(1500, 3000);
          simulator.schedule(SeededRandom.toNanos(100), depositor::start);
          scheduleBeforeHealing(
              random.nextDurationNanos(50, 400),
              () ->
                  separateServers(
                      holders,
                      Stream.concat(absent.stream(), Stream.of(depositor)).toList(),
                      separationNanos));
          scheduleBeforeHealing(
              separationNanos + SeededRandom.toNanos(50),
              () -> {
                if (image != null && disk.equals(depositor.getDisk()) && mayLoseData()) {
                  depositor.rollBackTo(image);
                  separateServers(
                      Stream.concat(holders.stream(), Stream.of(depositor)).toList(),
                      absent,
                      random.nextDurationNanos(1500, 3000));
                }
              });
        });
  }

  /** Starts the servers of {@code side}, and cuts them off from {@code others}. */
  private void separateServers(
      List<SimulatedServer> side, List<SimulatedServer> others, long durationNanos) {
    for (SimulatedServer server : side) {
      server.start();
      for (SimulatedServer other : others) {
        cluster.network.partition(server.name, other.name, false, durationNanos);
        cluster.network.partition(other.name, server.name, false, durationNanos);
      }
    }
  }

  private void scheduleBeforeHealing(long delayNanos, Runnable fault) {
    simulator.schedule(
        delayNanos,
        () -> {
          if (!simulator.isHealed()) {
            fault.run();
          }
        });
  }
}
