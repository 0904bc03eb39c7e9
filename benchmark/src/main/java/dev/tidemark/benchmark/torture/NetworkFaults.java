package dev.tidemark.benchmark.torture;

import dev.tidemark.benchmark.torture.FaultRunner.Fault;
import dev.tidemark.benchmark.torture.ProxyNetwork.Direction;
import java.util.List;

/** Faults of the network between servers. */
public final class NetworkFaults {
  private final ProxiedCluster cluster;
  private final ProxyNetwork network;

  private NetworkFaults(ProxiedCluster cluster) {
    this.cluster = cluster;
    network = cluster.getNetwork();
  }

  public static List<Fault> createGroup(ProxiedCluster cluster) {
    NetworkFaults faults = new NetworkFaults(cluster);
    return cluster.getServerIndexes().size() == 1
        ? List.of()
        : List.of(
            new Fault("partition", faults::partition),
            new Fault("partition-one-way", faults::partitionOneWay),
            new Fault("cut-link", faults::cutLink),
            new Fault("lose-primary-replies", faults::losePrimaryReplies),
            new Fault("delay-servers", faults::delayAll));
  }

  private void partition(Choices choices) throws InterruptedException {
    List<Integer> side = cluster.pickServers(choices);
    block(ProxiedCluster.listBothDirections(side, listOthers(side)), choices);
  }

  private void partitionOneWay(Choices choices) throws InterruptedException {
    List<Integer> side = cluster.pickServers(choices);
    List<Direction> outgoing = ProxiedCluster.listDirections(side, listOthers(side));
    block(
        choices.random().nextBoolean()
            ? outgoing
            : outgoing.stream().map(Direction::reverse).toList(),
        choices);
  }

  /** Separates the primary from one standby, while both still reach the others. */
  private void cutLink(Choices choices) throws InterruptedException {
    List<Integer> order = cluster.shufflePrimaryFirst(choices);
    block(ProxiedCluster.listBothDirections(order.subList(0, 1), order.subList(1, 2)), choices);
  }

  /** Loses the answers to the commits that one standby has forwarded. */
  private void losePrimaryReplies(Choices choices) throws InterruptedException {
    List<Integer> order = cluster.shufflePrimaryFirst(choices);
    List<Direction> replies =
        ProxiedCluster.listDirections(order.subList(0, 1), order.subList(1, 2));
    choices.log().accept(replies.toString());
    try (var _ = network.block(replies)) {
      choices.sleepMillis(50, 300);
      network.resetConnections(replies);
    }
  }

  private void delayAll(Choices choices) throws InterruptedException {
    choices.log().accept("all links");
    try (var _ =
        network.delay(
            ProxiedCluster.listDirections(
                cluster.getServerIndexes(), cluster.getServerIndexes()))) {
      choices.sleepMillis(1000, 5000);
    }
  }

  /** Blocks for up to two leases; what was held then either arrives late or is lost. */
  private void block(List<Direction> directions, Choices choices) throws InterruptedException {
    choices.log().accept(directions.toString());
    try (var _ = network.block(directions)) {
      choices.sleepMillis(200, 6000);
      if (choices.random().nextBoolean()) {
        network.resetConnections(directions);
      }
    }
    choices.log().accept("healed");
    choices.sleepMillis(1000, 4000);
  }

  private List<Integer> listOthers(List<Integer> side) {
    return cluster.getServerIndexes().stream().filter(index -> !side.contains(index)).toList();
  }
}
