package dev.tidemark.transport.socket;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import org.jspecify.annotations.Nullable;

/**
 * The poller of servers, and of clients on platforms without epoll. A selector applies a change of
 * interest only when its thread runs, so each cache miss of such a client also wakes that thread.
 */
final class SelectorPoller implements Poller {
  /** The JDK copies a heap buffer through a native one of its size, which each thread keeps. */
  private static final int MAX_TRANSFER_BYTES = 64 << 10;

  private final Selector selector = Selector.open();
  private volatile @Nullable Thread pollingThread;

  SelectorPoller() throws IOException {}

  @Override
  public PolledSocket connect(InetSocketAddress address, Runnable readinessHandler)
      throws IOException {
    SocketChannel channel = SocketChannel.open();
    PolledSocket socket = adopt(channel, readinessHandler);
    try {
      channel.connect(address);
    } catch (IOException failure) {
      socket.close();
      throw failure;
    }
    return socket;
  }

  /** Takes over {@code channel}, and closes it if that fails. */
  synchronized PolledSocket adopt(SocketChannel channel, Runnable readinessHandler)
      throws IOException {
    try {
      channel.configureBlocking(false);
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      channel.setOption(StandardSocketOptions.SO_KEEPALIVE, true);
      return new SelectedSocket(channel, channel.register(selector, 0, readinessHandler));
    } catch (IOException | ClosedSelectorException failure) {
      channel.close();
      throw new IOException(failure.getMessage(), failure);
    }
  }

  @Override
  public void poll(int timeoutMillis) throws IOException {
    pollingThread = Thread.currentThread();
    if (timeoutMillis == 0) {
      selector.selectNow(SelectorPoller::reportReadiness);
    } else {
      selector.select(SelectorPoller::reportReadiness, timeoutMillis);
    }
  }

  @Override
  public void wakeUp() {
    selector.wakeup();
  }

  @Override
  public synchronized void close() throws IOException {
    try (selector) {
      for (SelectionKey key : selector.keys()) {
        key.channel().close();
      }
    }
  }

  private static void reportReadiness(SelectionKey key) {
    try {
      key.interestOps(0);
    } catch (CancelledKeyException _) {
      return;
    }
    ((Runnable) key.attachment()).run();
  }

  private final class SelectedSocket implements PolledSocket {
    private final SocketChannel channel;
    private final SelectionKey key;

    SelectedSocket(SocketChannel channel, SelectionKey key) {
      this.channel = channel;
      this.key = key;
    }

    @Override
    public boolean finishConnect() throws IOException {
      return channel.finishConnect();
    }

    @Override
    public void setInterest(boolean readable, boolean writable) throws IOException {
      int writeOperation =
          channel.isConnectionPending() ? SelectionKey.OP_CONNECT : SelectionKey.OP_WRITE;
      try {
        key.interestOps((readable ? SelectionKey.OP_READ : 0) | (writable ? writeOperation : 0));
      } catch (CancelledKeyException _) {
        throw new ClosedChannelException();
      }
      if (readable || writable) {
        wakeUpIfOtherThread();
      }
    }

    @Override
    public int read(ByteBuffer destination) throws IOException {
      return transferInParts(destination, false);
    }

    @Override
    public int write(ByteBuffer source) throws IOException {
      return transferInParts(source, true);
    }

    @Override
    public boolean isOpen() {
      return channel.isOpen();
    }

    @Override
    public void close() throws IOException {
      channel.close();
      // A registered channel keeps its descriptor until the next selection.
      wakeUpIfOtherThread();
    }

    private int transferInParts(ByteBuffer buffer, boolean writing) throws IOException {
      int startPosition = buffer.position();
      int endPosition = buffer.limit();
      try {
        do {
          buffer.limit(Math.min(endPosition, buffer.position() + MAX_TRANSFER_BYTES));
          if ((writing ? channel.write(buffer) : channel.read(buffer)) < 0
              && buffer.position() == startPosition) {
            return -1;
          }
        } while (!buffer.hasRemaining() && buffer.position() < endPosition);
        return buffer.position() - startPosition;
      } finally {
        buffer.limit(endPosition);
      }
    }

    private void wakeUpIfOtherThread() {
      if (!Thread.currentThread().equals(pollingThread)) {
        selector.wakeup();
      }
    }
  }
}
