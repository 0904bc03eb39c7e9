package dev.tidemark.transport.socket;

import dev.tidemark.base.concurrent.DaemonThreads;
import dev.tidemark.transport.Addresses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A listening socket with a thread that accepts, however busy the event loops are. Closing it
 * leaves the accepted connections open. Thread-safe.
 */
public final class SocketListener implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SocketListener.class);
  private static final int BACKLOG = 4096;
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  private final ServerSocketChannel channel;
  private final Thread thread;

  SocketListener(String address, String threadName, Consumer<SocketChannel> receiver) {
    try {
      channel = bindChannel(address);
    } catch (IOException failure) {
      String message =
          "Cannot listen on " + address + ": " + SocketConnection.describeFailure(failure);
      throw new UncheckedIOException(message, new BindException(message));
    }
    thread = DaemonThreads.createThread(threadName, () -> acceptConnections(address, receiver));
    thread.start();
  }

  public int getPort() {
    return channel.socket().getLocalPort();
  }

  /** Returns once the port is free. */
  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    DaemonThreads.joinThreads(List.of(thread), CLOSE_TIMEOUT);
  }

  private static ServerSocketChannel bindChannel(String address) throws IOException {
    ServerSocketChannel opened = ServerSocketChannel.open();
    try {
      opened.setOption(StandardSocketOptions.SO_REUSEADDR, true);
      opened.socket().bind(Addresses.resolve(address), BACKLOG);
      return opened;
    } catch (IOException | RuntimeException failure) {
      opened.close();
      throw failure;
    }
  }

  private void acceptConnections(String address, Consumer<SocketChannel> receiver) {
    boolean failing = false;
    while (channel.isOpen()) {
      try {
        receiver.accept(channel.accept());
        failing = false;
      } catch (IOException failure) {
        // A shortage of descriptors passes. Meanwhile the connections wait in the backlog.
        if (channel.isOpen()) {
          if (!failing) {
            LOGGER.warn("Cannot accept on {}, and will retry: {}", address, failure.getMessage());
          }
          failing = true;
          LockSupport.parkNanos(RETRY_DELAY.toNanos());
        }
      }
    }
  }
}
