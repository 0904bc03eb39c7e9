package dev.tidemark.client.blocking;

import dev.tidemark.transport.socket.SocketTransport;
import org.jspecify.annotations.Nullable;

/** The event loops that all clients in this JVM share. They run while any is open. Thread-safe. */
public final class SharedTransport {
  /** Under load most callers park, and their replies saturate fewer loops than there are CPUs. */
  private static final int MAX_LOOP_COUNT = 32;

  private static @Nullable SocketTransport transport;
  private static int userCount;

  private SharedTransport() {}

  public static synchronized SocketTransport acquire() {
    if (transport == null) {
      int cpuCount = Runtime.getRuntime().availableProcessors();
      transport = new SocketTransport("tidemark-client", Math.min(cpuCount, MAX_LOOP_COUNT));
    }
    userCount++;
    return transport;
  }

  public static synchronized void release() {
    if (--userCount == 0 && transport != null) {
      transport.close();
      transport = null;
    }
  }
}
