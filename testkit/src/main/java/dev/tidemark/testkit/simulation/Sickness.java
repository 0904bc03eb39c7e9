package dev.tidemark.testkit.simulation;

/** The ways in which a server is of little use, although it may look alive. */
enum Sickness {
  DOWN,
  PAUSED,
  CLIENT_PORT_BLOCKED,
  PEER_PORT_BLOCKED,
  CANNOT_SEND,
  CANNOT_RECEIVE,
  SLOW_LINK,
  LOSSY_LINK,
  SLOW_DISK,
  FULL_DISK,
  SLOW_APPLY;

  void applyTo(
      Simulator simulator, SimulatedCluster cluster, SimulatedServer server, long durationNanos) {
    simulator.trace(
        () -> "%s is %s for %s ms".formatted(server.name, this, durationNanos / 1_000_000));
    SimulatedNetwork network = cluster.network;
    switch (this) {
      case DOWN -> server.crashAndRestart(durationNanos);
      case PAUSED -> server.findProcess().ifPresent(process -> process.pause(durationNanos));
      case CLIENT_PORT_BLOCKED -> network.blockClientPort(server.name, durationNanos);
      case PEER_PORT_BLOCKED, CANNOT_SEND, CANNOT_RECEIVE -> {
        boolean peersOnly = this == PEER_PORT_BLOCKED || simulator.random.isHit(0.5);
        for (String other : cluster.getAddresses()) {
          if (this != CANNOT_RECEIVE) {
            network.partition(server.name, other, peersOnly, durationNanos);
          }
          if (this != CANNOT_SEND) {
            network.partition(other, server.name, peersOnly, durationNanos);
          }
        }
      }
      case SLOW_LINK ->
          network.limitBandwidth(
              server.name, simulator.random.choose(4_000, 8_000, 16_000, 50_000), durationNanos);
      case LOSSY_LINK -> network.dropPackets(server.name, durationNanos);
      case SLOW_DISK -> server.getDisk().slowDown(durationNanos);
      case FULL_DISK -> server.getDisk().fill(durationNanos);
      case SLOW_APPLY -> server.slowDownApply(durationNanos);
    }
  }
}
