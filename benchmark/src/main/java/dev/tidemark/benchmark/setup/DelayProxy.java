package dev.tidemark.benchmark.setup;

import dev.tidemark.transport.Addresses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * TCP proxies that add a round trip, half in each direction. The connections of all ports share a
 * few {@link DelayRelay}s, so that one server's burst of invalidations does not hold up its
 * replies. Thread-safe.
 */
final class DelayProxy implements AutoCloseable {
  private static final int ACCEPT_BACKLOG = 4096;

  /** Each relay takes a core. With fewer, bursts add as much as the delay itself. */
  private static final int RELAY_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 5, 1, 8);

  private final List<DelayRelay> relays = new ArrayList<>();
  private final List<ServerSocketChannel> listeners = new CopyOnWriteArrayList<>();
  private final AtomicInteger linkCount = new AtomicInteger();

  /** Its threads are daemons. */
  DelayProxy(Duration roundTrip) {
    try {
      while (relays.size() < RELAY_COUNT) {
        relays.add(new DelayRelay(roundTrip.dividedBy(2)));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot start a delay proxy", failure);
    }
  }

  /** Returns the address of a new loopback port that leads to {@code targetAddress}. */
  String openPort(String targetAddress) {
    InetSocketAddress target = Addresses.resolve(targetAddress);
    try {
      ServerSocketChannel listener = ServerSocketChannel.open();
      listeners.add(listener);
      listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), ACCEPT_BACKLOG);
      Thread.ofPlatform()
          .name("delay-proxy")
          .daemon()
          .start(() -> acceptConnections(listener, target));
      return Addresses.format((InetSocketAddress) listener.getLocalAddress());
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot start a proxy to " + targetAddress, failure);
    }
  }

  @Override
  public void close() throws IOException {
    for (ServerSocketChannel listener : listeners) {
      listener.close();
    }
    relays.forEach(DelayRelay::close);
  }

  private void acceptConnections(ServerSocketChannel listener, InetSocketAddress target) {
    try {
      while (true) {
        SocketChannel client = listener.accept();
        try {
          relays
              .get(linkCount.getAndIncrement() % RELAY_COUNT)
              .addLink(client, SocketChannel.open(target));
        } catch (IOException _) {
          client.close(); // The server is down.
        }
      }
    } catch (IOException failure) {
      if (listener.isOpen()) {
        throw new UncheckedIOException("The proxy to " + target + " cannot accept", failure);
      }
    }
  }
}
