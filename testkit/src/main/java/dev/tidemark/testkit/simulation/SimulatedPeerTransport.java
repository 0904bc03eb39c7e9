package dev.tidemark.testkit.simulation;

import dev.tidemark.replication.microraft.peer.PeerTransport;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The peer port of one server process. A server's peer address is the name of its host. */
final class SimulatedPeerTransport implements PeerTransport {
  private static final long CONNECT_TIMEOUT_NANOS = SeededRandom.toNanos(800);

  private final Simulator simulator;
  private final SimulatedNetwork network;
  private final SimulatedThread thread;
  private @Nullable Supplier<FrameHandler> acceptor;

  SimulatedPeerTransport(Simulator simulator, SimulatedNetwork network, SimulatedThread thread) {
    this.simulator = simulator;
    this.network = network;
    this.thread = thread;
  }

  @Override
  public void listen(Supplier<FrameHandler> handlerFactory) {
    acceptor = handlerFactory;
    network.listenForPeers(thread.process.name, this);
  }

  @Override
  public void connect(String address, FrameHandler handler) {
    thread.schedule(
        simulator.nextDelayNanos(simulator.scenario.latencyNanos()),
        () -> finishConnect(address, handler));
  }

  private void finishConnect(String address, FrameHandler handler) {
    SimulatedPeerTransport remote = network.findPeerListener(address);
    String name = thread.process.name;
    if (network.getPeerBlockedNanos(name, address) > 0
        || network.getPeerBlockedNanos(address, name) > 0) {
      thread.schedule(CONNECT_TIMEOUT_NANOS, handler::onClosed);
    } else if (remote == null) {
      handler.onClosed();
    } else {
      SimulatedPeerChannel local = network.createPeerChannel(thread, handler);
      SimulatedPeerChannel accepted =
          network.createPeerChannel(remote.thread, Objects.requireNonNull(remote.acceptor).get());
      local.openTo(accepted);
      accepted.openTo(local);
    }
  }
}
