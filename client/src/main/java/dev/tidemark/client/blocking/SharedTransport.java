package dev.tidemark.client.blocking;

import dev.tidemark.transport.socket.SocketTransport;
import org.jspecify.annotations.Nullable;

/** The event loops that all clients in this JVM share. They run while any is open. Thread-safe. */
public final class SharedTransport {
  /** A busier loop handles more replies for each wake-up (journal/cpu-scheduling.md). */
  private static final int CPUS_PER_LOOP = 2;

  private static final int MIN_LOOP_COUNT = 4;
  private static final int MAX_LOOP_COUNT = 32;

  private static @Nullable SocketTransport transport;
  private static int userCount;

  private SharedTransport() {}

  public static synchronized SocketTransport acquire() {
    if (transport == null) {
      int cpuCount = Runtime.getRuntime().availableProcessors();
      int loopCount =
          Math.clamp(cpuCount / CPUS_PER_LOOP, Math.min(cpuCount, MIN_LOOP_COUNT), MAX_LOOP_COUNT);
      transport = new SocketTransport("tidemark-client", loopCount);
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
