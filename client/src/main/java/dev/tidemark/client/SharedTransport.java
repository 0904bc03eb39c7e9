package dev.tidemark.client;

import dev.tidemark.protocol.transport.NettyTransport;
import org.jspecify.annotations.Nullable;

/**
 * The event loops that all clients in this JVM share. They run while any client is open. The system
 * property {@code tidemark.client.threads} sets their number. Thread-safe.
 */
final class SharedTransport {
  private static final int MAX_DEFAULT_THREADS = 16;

  private static @Nullable NettyTransport transport;
  private static int userCount;

  private SharedTransport() {}

  static synchronized NettyTransport acquire() {
    if (transport == null) {
      int defaultCount =
          Math.clamp(Runtime.getRuntime().availableProcessors(), 1, MAX_DEFAULT_THREADS);
      transport =
          new NettyTransport(
              "tidemark-client", Integer.getInteger("tidemark.client.threads", defaultCount));
    }
    userCount++;
    return transport;
  }

  static synchronized void release() {
    if (--userCount == 0 && transport != null) {
      transport.close();
      transport = null;
    }
  }
}
