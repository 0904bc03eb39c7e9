package dev.tidemark.testkit.simulation;

import dev.tidemark.protocol.transport.Connection;
import dev.tidemark.protocol.transport.ConnectionHandler;
import dev.tidemark.protocol.transport.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** Connects processes. A partition is silent: like TCP, it holds messages back until it heals. */
final class SimulatedNetwork {
  /** A listening server. {@code acceptor} runs on the thread that {@code threads} supplied. */
  record Listener(
      Supplier<SimulatedThread> threads, Function<Connection, ConnectionHandler> acceptor) {}

  private record Partition(String from, String to, long endNanos) {}

  private final Simulator simulator;
  private final Map<String, Listener> listeners = new HashMap<>();
  private final List<Partition> partitions = new ArrayList<>();
  private final List<SimulatedConnection> openConnections = new ArrayList<>();

  SimulatedNetwork(Simulator simulator) {
    this.simulator = simulator;
  }

  void listen(String address, Listener listener) {
    listeners.put(address, listener);
  }

  SimulatedConnection connect(String address, Scheduler scheduler, ConnectionHandler handler) {
    SimulatedConnection local = createEndpoint((SimulatedThread) scheduler, _ -> handler);
    Listener listener = listeners.get(address);
    if (listener == null) {
      local.reset(simulator.nextDelayNanos(simulator.scenario.latencyNanos()));
    } else {
      local.pairWith(createEndpoint(listener.threads().get(), listener.acceptor()));
    }
    return local;
  }

  /** Blocks one direction between two hosts. */
  void partition(String from, String to, long durationNanos) {
    partitions.add(new Partition(from, to, simulator.getNanos() + durationNanos));
  }

  /** Returns how long messages from one host to another stay blocked, or 0. */
  long getBlockedNanos(String from, String to) {
    long blockedNanos = 0;
    for (int index = partitions.size() - 1; index >= 0; index--) {
      Partition partition = partitions.get(index);
      long remainingNanos = partition.endNanos() - simulator.getNanos();
      if (remainingNanos <= 0) {
        partitions.remove(index);
      } else if (partition.from().equals(from) && partition.to().equals(to)) {
        blockedNanos = Math.max(blockedNanos, remainingNanos);
      }
    }
    return blockedNanos;
  }

  boolean isReachable(String first, String second) {
    return getBlockedNanos(first, second) == 0 && getBlockedNanos(second, first) == 0;
  }

  Optional<SimulatedConnection> chooseConnection() {
    return openConnections.isEmpty()
        ? Optional.empty()
        : Optional.of(simulator.random.choose(openConnections));
  }

  /** Ends a dead process's connections. After a power loss, their peers notice only much later. */
  void disconnectProcess(SimulatedProcess process, boolean powerLoss) {
    listeners.remove(process.name);
    for (SimulatedConnection connection : List.copyOf(openConnections)) {
      if (connection.getScheduler().process.equals(process)) {
        connection.abort(powerLoss ? simulator.random.nextDurationNanos(100, 6000) : 0);
      }
    }
  }

  void onConnectionClosed(SimulatedConnection connection) {
    openConnections.remove(connection);
  }

  private SimulatedConnection createEndpoint(
      SimulatedThread thread, Function<Connection, ConnectionHandler> handlerFactory) {
    openConnections.add(new SimulatedConnection(simulator, this, thread, handlerFactory));
    return openConnections.getLast();
  }
}
