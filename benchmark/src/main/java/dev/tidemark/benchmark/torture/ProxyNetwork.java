package dev.tidemark.benchmark.torture;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * TCP proxies between named nodes. A blocked direction holds its bytes and its end of stream, as a
 * network that drops packets does, and delivers them once it opens. Thread-safe.
 */
final class ProxyNetwork implements AutoCloseable {
  /** The bytes that one node sends to another, whichever of them opened the connection. */
  record Direction(String sender, String receiver) {
    Direction reverse() {
      return new Direction(receiver, sender);
    }

    @Override
    public String toString() {
      return sender + " to " + receiver;
    }
  }

  /** A fault that lasts until it is closed. Faults on one direction may overlap. */
  interface Condition extends AutoCloseable {
    @Override
    void close();
  }

  private static final int BUFFER_BYTES = 64 << 10;
  private static final int MAX_DELAY_MILLIS = 40;

  private final Map<Direction, Gate> gates = new ConcurrentHashMap<>();
  private final Set<Tunnel> tunnels = ConcurrentHashMap.newKeySet();
  private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();

  /** Forwards the sender's connections from {@code address} to {@code target}; returns the port. */
  int addProxy(Direction direction, InetSocketAddress address, InetSocketAddress target) {
    try {
      ServerSocket listener = new ServerSocket(address.getPort(), 0, address.getAddress());
      listeners.add(listener);
      Thread.startVirtualThread(() -> acceptConnections(listener, direction, target));
      return listener.getLocalPort();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot start a proxy on " + address, e);
    }
  }

  Condition block(Collection<Direction> directions) {
    directions.forEach(direction -> getGate(direction).addBlocks(1));
    return () -> directions.forEach(direction -> getGate(direction).addBlocks(-1));
  }

  /** Holds each read of up to 64 KiB for a random time. */
  Condition delay(Collection<Direction> directions) {
    directions.forEach(direction -> getGate(direction).delayCount.incrementAndGet());
    return () -> directions.forEach(direction -> getGate(direction).delayCount.decrementAndGet());
  }

  /** Closes the connections that carry any of {@code directions}; held bytes are lost. */
  void resetConnections(Collection<Direction> directions) {
    for (Tunnel tunnel : tunnels) {
      if (directions.contains(tunnel.direction)
          || directions.contains(tunnel.direction.reverse())) {
        tunnel.close();
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket listener : listeners) {
      listener.close();
    }
    tunnels.forEach(Tunnel::close);
  }

  private Gate getGate(Direction direction) {
    return gates.computeIfAbsent(direction, _ -> new Gate());
  }

  private void acceptConnections(
      ServerSocket listener, Direction direction, InetSocketAddress target) {
    try {
      while (true) {
        Tunnel tunnel = new Tunnel(direction, listener.accept());
        tunnels.add(tunnel);
        Thread.startVirtualThread(() -> tunnel.connect(target));
      }
    } catch (IOException e) {
      if (!listener.isClosed()) {
        throw new UncheckedIOException("The proxy for " + direction + " failed", e);
      }
    }
  }

  private static final class Gate {
    final AtomicInteger delayCount = new AtomicInteger();
    private int blockCount;

    synchronized void addBlocks(int count) {
      blockCount += count;
      notifyAll();
    }

    void awaitOpen() throws InterruptedException {
      if (delayCount.get() > 0) {
        Thread.sleep(ThreadLocalRandom.current().nextInt(MAX_DELAY_MILLIS));
      }
      synchronized (this) {
        while (blockCount > 0) {
          wait();
        }
      }
    }
  }

  private final class Tunnel {
    private final Direction direction;
    private final Socket accepted;
    private final Socket outgoing = new Socket();

    Tunnel(Direction direction, Socket accepted) {
      this.direction = direction;
      this.accepted = accepted;
    }

    void connect(InetSocketAddress target) {
      try {
        getGate(direction).awaitOpen();
        outgoing.connect(target);
        outgoing.setTcpNoDelay(true);
        accepted.setTcpNoDelay(true);
      } catch (IOException | InterruptedException _) {
        close();
        return;
      }
      Thread.startVirtualThread(
          () -> forwardBytes(outgoing, accepted, getGate(direction.reverse())));
      forwardBytes(accepted, outgoing, getGate(direction));
    }

    private void forwardBytes(Socket source, Socket destination, Gate gate) {
      byte[] buffer = new byte[BUFFER_BYTES];
      try {
        InputStream input = source.getInputStream();
        OutputStream output = destination.getOutputStream();
        for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
          gate.awaitOpen();
          output.write(buffer, 0, count);
        }
        gate.awaitOpen();
      } catch (IOException | InterruptedException _) {
        // Either end may reset the connection at any time.
      } finally {
        close();
      }
    }

    void close() {
      tunnels.remove(this);
      try (accepted;
          outgoing) {
        // Closes both.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
