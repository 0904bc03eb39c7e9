package dev.tidemark.benchmark.setup;

import dev.tidemark.transport.Addresses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * A TCP proxy to one address that adds a round trip, half in each direction. Timers are too coarse
 * for delays of microseconds, so its thread polls while there is traffic. That thread owns all its
 * state.
 */
final class DelayProxy implements AutoCloseable {
  private static final int READ_BYTES = 256 << 10;

  /** A direction stops reading above this, like a full TCP window. */
  private static final int WINDOW_BYTES = 4 << 20;

  private static final int ACCEPT_BACKLOG = 4096;
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Bytes in transit. An empty buffer is the end of the stream. */
  private record Segment(long dueNanos, Endpoint receiver, ByteBuffer bytes) {}

  private final InetSocketAddress target;
  private final long delayNanos;
  private final Selector selector;
  private final ServerSocketChannel listener;
  private final ByteBuffer input = ByteBuffer.allocateDirect(READ_BYTES);
  private final Queue<Segment> inTransit = new ArrayDeque<>();
  private volatile boolean closed;

  /** Starts a proxy on a free loopback port. Its thread is a daemon. */
  DelayProxy(String targetAddress, Duration roundTrip) {
    target = Addresses.resolve(targetAddress);
    delayNanos = roundTrip.toNanos() / 2;
    try {
      selector = Selector.open();
      listener = ServerSocketChannel.open();
      listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), ACCEPT_BACKLOG);
      listener.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot start a proxy to " + targetAddress, failure);
    }
    Thread.ofPlatform().name("delay-proxy").daemon().start(this::relayTraffic);
  }

  String getAddress() {
    return Addresses.format((InetSocketAddress) listener.socket().getLocalSocketAddress());
  }

  @Override
  public void close() {
    closed = true;
    selector.wakeup();
  }

  private void relayTraffic() {
    try (selector) {
      long lastEventNanos = System.nanoTime();
      while (!closed) {
        boolean idle = inTransit.isEmpty() && System.nanoTime() - lastEventNanos > POLL_NANOS;
        if ((idle ? selector.select(this::handleKey) : selector.selectNow(this::handleKey)) > 0) {
          lastEventNanos = System.nanoTime();
        }
        while (!inTransit.isEmpty() && System.nanoTime() - inTransit.element().dueNanos() >= 0) {
          Segment segment = inTransit.remove();
          segment.receiver().output.add(segment.bytes());
          segment.receiver().transferBytes(false);
        }
      }
      for (SelectionKey key : selector.keys()) {
        key.channel().close();
      }
    } catch (IOException failure) {
      throw new UncheckedIOException("The proxy to " + target + " failed", failure);
    }
  }

  private void handleKey(SelectionKey key) {
    if (!(key.attachment() instanceof Endpoint endpoint)) {
      acceptConnection();
    } else if (key.isValid()) {
      endpoint.transferBytes(key.isReadable());
    }
  }

  private void acceptConnection() {
    try {
      SocketChannel accepted = listener.accept();
      if (accepted == null) {
        return;
      }
      Endpoint client = new Endpoint(accepted);
      try {
        client.peer = new Endpoint(SocketChannel.open(target));
        client.peer.peer = client;
      } catch (IOException _) {
        client.closeChannel(); // The server is down.
      }
    } catch (IOException failure) {
      throw new UncheckedIOException("The proxy to " + target + " cannot accept", failure);
    }
  }

  /** One socket of a proxied connection. */
  private final class Endpoint {
    final Queue<ByteBuffer> output = new ArrayDeque<>();
    Endpoint peer = this;
    private final SocketChannel channel;
    private final SelectionKey key;
    private int unwrittenBytes;

    Endpoint(SocketChannel channel) throws IOException {
      this.channel = channel;
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
      key = channel.register(selector, SelectionKey.OP_READ, this);
    }

    void transferBytes(boolean readable) {
      try {
        if (readable) {
          readInput();
        }
        writeOutput();
      } catch (IOException _) {
        closeChannel();
      }
      updateInterest();
      peer.updateInterest();
    }

    private void readInput() throws IOException {
      int byteCount = channel.read(input.clear());
      if (byteCount < 0) {
        closeChannel();
      } else if (byteCount > 0) {
        sendToPeer(ByteBuffer.allocate(byteCount).put(input.flip()).flip());
      }
    }

    private void sendToPeer(ByteBuffer bytes) {
      peer.unwrittenBytes += bytes.remaining();
      inTransit.add(new Segment(System.nanoTime() + delayNanos, peer, bytes));
    }

    private void writeOutput() throws IOException {
      for (ByteBuffer bytes = output.peek(); bytes != null; bytes = output.peek()) {
        if (!bytes.hasRemaining()) {
          closeChannel();
          return;
        }
        unwrittenBytes -= channel.write(bytes);
        if (bytes.hasRemaining()) {
          return;
        }
        output.remove();
      }
    }

    private void updateInterest() {
      if (key.isValid()) {
        key.interestOps(
            (peer.unwrittenBytes < WINDOW_BYTES ? SelectionKey.OP_READ : 0)
                | (output.isEmpty() ? 0 : SelectionKey.OP_WRITE));
      }
    }

    void closeChannel() {
      output.clear();
      if (channel.isOpen()) {
        sendToPeer(ByteBuffer.allocate(0));
        try {
          channel.close();
        } catch (IOException failure) {
          throw new UncheckedIOException(failure);
        }
      }
    }
  }
}
