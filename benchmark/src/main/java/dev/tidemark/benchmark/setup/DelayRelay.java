package dev.tidemark.benchmark.setup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/**
 * A thread that forwards the bytes of some connections after a delay. Timers are too coarse for
 * delays of microseconds, so it polls while there is traffic. It owns all its state.
 */
final class DelayRelay implements AutoCloseable {
  private static final int READ_BYTES = 256 << 10;

  /** A direction stops reading above this, like a full TCP window. */
  private static final int WINDOW_BYTES = 4 << 20;

  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Bytes in transit. An empty buffer is the end of the stream. */
  private record Segment(long dueNanos, Endpoint receiver, ByteBuffer bytes) {}

  private record Link(SocketChannel client, SocketChannel server) {}

  private final long delayNanos;
  private final Selector selector = Selector.open();
  private final ByteBuffer input = ByteBuffer.allocateDirect(READ_BYTES);
  private final Queue<Segment> inTransit = new ArrayDeque<>();
  private final Queue<Link> newLinks = new ConcurrentLinkedQueue<>();
  private volatile boolean closed;

  /** Starts the thread, which is a daemon. */
  DelayRelay(Duration delay) throws IOException {
    delayNanos = delay.toNanos();
    Thread.ofPlatform().name("delay-relay").daemon().start(this::relayTraffic);
  }

  /** Takes over two connected sockets. Any thread may call it. */
  void addLink(SocketChannel client, SocketChannel server) {
    newLinks.add(new Link(client, server));
    selector.wakeup();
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
        for (Link link; (link = newLinks.poll()) != null; ) {
          Endpoint client = new Endpoint(link.client());
          client.peer = new Endpoint(link.server());
          client.peer.peer = client;
        }
        boolean idle = inTransit.isEmpty() && System.nanoTime() - lastEventNanos > POLL_NANOS;
        if ((idle ? selector.select(this::handleKey) : selector.selectNow(this::handleKey)) > 0) {
          lastEventNanos = System.nanoTime();
        }
        deliverDueSegments();
      }
      for (SelectionKey key : selector.keys()) {
        key.channel().close();
      }
    } catch (IOException failure) {
      throw new UncheckedIOException("A delay relay failed", failure);
    }
  }

  private void handleKey(SelectionKey key) {
    if (key.isValid()) {
      ((Endpoint) key.attachment()).transferBytes(key.isReadable());
    }
  }

  private void deliverDueSegments() {
    while (!inTransit.isEmpty() && System.nanoTime() - inTransit.element().dueNanos() >= 0) {
      Segment segment = inTransit.remove();
      segment.receiver().output.add(segment.bytes());
      segment.receiver().transferBytes(false);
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
