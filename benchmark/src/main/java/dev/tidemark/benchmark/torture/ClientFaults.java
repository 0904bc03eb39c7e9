package dev.tidemark.benchmark.torture;

import dev.tidemark.benchmark.load.FaultableClients;
import dev.tidemark.benchmark.torture.FaultRunner.Fault;
import dev.tidemark.benchmark.torture.ProxyNetwork.Direction;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Faults of this process's clients, and of the network between them and the servers. */
final class ClientFaults {
  private final ProxiedCluster cluster;
  private final ProxyNetwork network;
  private final FaultableClients clients;
  private final Path cacheDirectory;

  private ClientFaults(ProxiedCluster cluster, FaultableClients clients, Path cacheDirectory) {
    this.cluster = cluster;
    this.clients = clients;
    this.cacheDirectory = cacheDirectory;
    network = cluster.getNetwork();
  }

  static List<Fault> createGroup(
      ProxiedCluster cluster, FaultableClients clients, Path cacheDirectory) {
    ClientFaults faults = new ClientFaults(cluster, clients, cacheDirectory);
    return List.of(
        new Fault("disconnect-clients", faults::disconnectSome),
        new Fault("lose-acknowledgments", faults::loseAcknowledgments),
        new Fault("delay-requests", faults::delayRequests),
        new Fault("delay-clients", faults::delaySome),
        new Fault("restart-clients", faults::restartSome));
  }

  /** Silently cuts one or both directions for longer than a lease, which P5 is checked against. */
  private void disconnectSome(Choices choices) throws InterruptedException {
    List<Integer> slots = pickSlots(choices);
    List<Direction> directions =
        choices.pickOne(
            List.of(listRequests(slots), listReplies(slots), listBothDirections(slots)));
    choices.log().accept(directions.getFirst() + " and " + (directions.size() - 1) + " more");
    try (var _ = network.block(directions)) {
      long startNanos = System.nanoTime();
      choices.sleepMillis(3500, 7000);
      long endNanos = System.nanoTime();
      slots.forEach(slot -> clients.recordDisconnection(slot, startNanos, endNanos));
    }
  }

  private void loseAcknowledgments(Choices choices) throws InterruptedException {
    List<Integer> slots = pickSlots(choices);
    choices.log().accept("clients " + slots);
    for (int repetition = 0; repetition < 3; repetition++) {
      try (var _ = network.block(listReplies(slots))) {
        choices.sleepMillis(100, 500);
        network.resetConnections(listReplies(slots));
      }
      choices.sleepMillis(100, 500);
    }
  }

  /** Holds finishes on the way to some servers while their clients ask the others for outcomes. */
  private void delayRequests(Choices choices) throws InterruptedException {
    List<String> serverNames =
        cluster.pickServers(choices).stream().map(ProxiedCluster::getServerName).toList();
    List<Direction> requests =
        listRequests(pickSlots(choices)).stream()
            .filter(each -> serverNames.contains(each.receiver()))
            .toList();
    choices.log().accept("to " + serverNames);
    try (var _ = network.block(requests)) {
      choices.sleepMillis(1000, 5000);
    }
  }

  private void delaySome(Choices choices) throws InterruptedException {
    List<Integer> slots = pickSlots(choices);
    choices.log().accept("clients " + slots);
    try (var _ = network.delay(listBothDirections(slots))) {
      choices.sleepMillis(1000, 4000);
    }
  }

  /** Restarts clients on their warm caches, or on a copy from their previous restart. */
  private void restartSome(Choices choices) throws InterruptedException {
    List<Integer> slots = pickSlots(choices);
    choices.log().accept("clients " + slots);
    for (int slot : slots) {
      clients.closeClient(slot);
      Path cache = cacheDirectory.resolve(clients.getClientName(slot));
      Path copy = cacheDirectory.resolve(clients.getClientName(slot) + ".copy");
      if (choices.random().nextInt(3) == 0 && Files.exists(copy)) {
        Directories.copyTree(copy, cache);
      } else {
        Directories.copyTree(cache, copy);
      }
    }
    choices.sleepMillis(0, 2000);
    slots.forEach(clients::connectClient);
  }

  private List<Integer> pickSlots(Choices choices) {
    List<Integer> slots = choices.shuffle(IntStream.range(0, clients.getSize()).boxed().toList());
    return slots.subList(0, choices.random().nextInt(Math.ceilDiv(slots.size(), 2)) + 1);
  }

  private List<Direction> listRequests(List<Integer> slots) {
    List<Direction> directions = new ArrayList<>();
    for (int slot : slots) {
      for (int server : cluster.getServerIndexes()) {
        directions.add(
            new Direction(clients.getClientName(slot), ProxiedCluster.getServerName(server)));
      }
    }
    return directions;
  }

  private List<Direction> listReplies(List<Integer> slots) {
    return listRequests(slots).stream().map(Direction::reverse).toList();
  }

  private List<Direction> listBothDirections(List<Integer> slots) {
    return Stream.concat(listRequests(slots).stream(), listReplies(slots).stream()).toList();
  }
}
