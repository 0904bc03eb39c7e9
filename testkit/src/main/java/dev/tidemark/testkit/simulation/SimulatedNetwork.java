package dev.tidemark.testkit.simulation;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.stream.WindowPool;
import dev.tidemark.replication.microraft.peer.PeerTransport.FrameHandler;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.socket.ConnectionSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Connects processes. A partition is silent: like TCP, it holds messages back until it heals. */
final class SimulatedNetwork {
  /** A listening server. {@code acceptor} runs on the thread that {@code threads} supplied. */
  record Listener(
      Supplier<SimulatedThread> threads,
      WindowPool pool,
      Function<Connection, ConnectionHandler> acceptor) {}

  /** A partition with {@code peersOnly} affects only the replicated log's connections. */
  private record Partition(String from, String to, boolean peersOnly, long endNanos) {}

  private record SlowLink(long nanosPerByte, long endNanos) {}

  private final Simulator simulator;
  private final Map<String, Listener> listeners = new HashMap<>();
  private final List<Partition> partitions = new ArrayList<>();
  private final List<SimulatedConnection> openConnections = new ArrayList<>();

  private final Map<String, SimulatedPeerTransport> peerListeners = new HashMap<>();
  private final List<SimulatedPeerChannel> openPeerChannels = new ArrayList<>();
  private final Map<String, Long> clientPortBlockEndNanos = new HashMap<>();
  private final Map<String, Long> packetLossEndNanos = new HashMap<>();
  private final Map<String, SlowLink> slowLinks = new HashMap<>();

  SimulatedNetwork(Simulator simulator) {
    this.simulator = simulator;
  }

  void listen(String address, Listener listener) {
    listeners.put(address, listener);
  }

  SimulatedConnection connect(String address, Scheduler scheduler, ConnectionHandler handler) {
    FlowScenario flow = simulator.scenario.flow();
    SimulatedThread thread = (SimulatedThread) scheduler;
    SimulatedConnection local =
        createEndpoint(address, address, thread, flow.createOutgoingSettings(), _ -> handler);
    Listener listener = listeners.get(address);
    local.startOutgoing(
        listener == null
            ? null
            : createEndpoint(
                address,
                thread.process.name,
                listener.threads().get(),
                flow.createAcceptedSettings(listener.pool()),
                listener.acceptor()));
    return local;
  }

  void listenForPeers(String address, SimulatedPeerTransport transport) {
    peerListeners.put(address, transport);
  }

  @Nullable SimulatedPeerTransport findPeerListener(String address) {
    return peerListeners.get(address);
  }

  SimulatedPeerChannel createPeerChannel(SimulatedThread thread, FrameHandler handler) {
    openPeerChannels.add(new SimulatedPeerChannel(simulator, this, thread, handler));
    return openPeerChannels.getLast();
  }

  void onPeerChannelClosed(SimulatedPeerChannel channel) {
    openPeerChannels.remove(channel);
  }

  void resetPeerChannel() {
    if (!openPeerChannels.isEmpty()) {
      SimulatedPeerChannel channel = simulator.random.choose(openPeerChannels);
      channel.thread.execute(() -> channel.abort(simulator.random.isHit(0.5)));
    }
  }

  /** Blocks one direction between two hosts, on both ports or only on the peer port. */
  void partition(String from, String to, boolean peersOnly, long durationNanos) {
    partitions.add(new Partition(from, to, peersOnly, simulator.getNanos() + durationNanos));
  }

  /** Blocks the connections to the client port of {@code host}, but not those that it opens. */
  void blockClientPort(String host, long durationNanos) {
    clientPortBlockEndNanos.merge(host, simulator.getNanos() + durationNanos, Math::max);
  }

  /** Limits each of the peer connections of {@code host}. */
  void limitBandwidth(String host, long bytesPerSecond, long durationNanos) {
    slowLinks.put(
        host,
        new SlowLink(
            TimeUnit.SECONDS.toNanos(1) / bytesPerSecond, simulator.getNanos() + durationNanos));
  }

  /** Makes {@code host} lose some of the packets that it sends to its peers. */
  void dropPackets(String host, long durationNanos) {
    packetLossEndNanos.put(host, simulator.getNanos() + durationNanos);
  }

  boolean losesPacket(String host) {
    return packetLossEndNanos.getOrDefault(host, 0L) > simulator.getNanos()
        && simulator.random.isHit(0.15);
  }

  /** Bytes that were queued on a slow link keep its rate, until it and all faults have ended. */
  long computeTransferEnd(String from, String to, long startNanos, int byteCount) {
    return Math.max(
        computeTransferEnd(from, startNanos, byteCount),
        computeTransferEnd(to, startNanos, byteCount));
  }

  private long computeTransferEnd(String host, long startNanos, int byteCount) {
    SlowLink link = slowLinks.get(host);
    if (link == null || link.endNanos() <= simulator.getNanos()) {
      return startNanos;
    }
    long recoveryNanos = Math.max(link.endNanos(), simulator.scenario.faultPhaseNanos());
    return Math.min(
        startNanos + byteCount * link.nanosPerByte(), Math.max(startNanos, recoveryNanos));
  }

  /**
   * Returns how long messages on a connection to the client port {@code address} stay blocked, or
   * 0.
   */
  long getBlockedNanos(String address, String from, String to) {
    return Math.max(
        getPartitionNanos(from, to, false),
        clientPortBlockEndNanos.getOrDefault(address, 0L) - simulator.getNanos());
  }

  /** Returns how long frames from one log to another stay blocked, or 0. */
  long getPeerBlockedNanos(String from, String to) {
    return getPartitionNanos(from, to, true);
  }

  private long getPartitionNanos(String from, String to, boolean peerPort) {
    long blockedNanos = 0;
    for (int index = partitions.size() - 1; index >= 0; index--) {
      Partition partition = partitions.get(index);
      long remainingNanos = partition.endNanos() - simulator.getNanos();
      if (remainingNanos <= 0) {
        partitions.remove(index);
      } else if (partition.from().equals(from)
          && partition.to().equals(to)
          && (peerPort || !partition.peersOnly())) {
        blockedNanos = Math.max(blockedNanos, remainingNanos);
      }
    }
    return blockedNanos;
  }

  /** Returns whether {@code first} can use the client port of {@code second}. */
  boolean isReachable(String first, String second) {
    return getBlockedNanos(second, first, second) == 0
        && getBlockedNanos(second, second, first) == 0;
  }

  List<SimulatedConnection> getOpenConnections() {
    return openConnections;
  }

  Optional<SimulatedConnection> chooseConnection() {
    return openConnections.isEmpty()
        ? Optional.empty()
        : Optional.of(simulator.random.choose(openConnections));
  }

  /** Ends a dead process's connections. After a power loss, their peers notice only much later. */
  void disconnectProcess(SimulatedProcess process, boolean powerLoss) {
    listeners.remove(process.name);
    peerListeners.remove(process.name);
    for (SimulatedPeerChannel channel : List.copyOf(openPeerChannels)) {
      if (channel.thread.process.equals(process)) {
        channel.abort(!powerLoss);
      }
    }
    for (SimulatedConnection connection : List.copyOf(openConnections)) {
      if (connection.getScheduler().process.equals(process)) {
        openConnections.remove(connection);
        connection.abort(powerLoss ? simulator.random.nextDurationNanos(100, 6000) : 0);
      }
    }
  }

  void onConnectionClosed(SimulatedConnection connection) {
    openConnections.remove(connection);
  }

  private SimulatedConnection createEndpoint(
      String address,
      String remoteAddress,
      SimulatedThread thread,
      ConnectionSettings settings,
      Function<Connection, ConnectionHandler> handlerFactory) {
    openConnections.add(
        new SimulatedConnection(
            simulator, this, address, remoteAddress, thread, settings, handlerFactory));
    return openConnections.getLast();
  }
}
