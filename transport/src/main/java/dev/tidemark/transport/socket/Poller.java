package dev.tidemark.transport.socket;

import java.io.IOException;
import java.net.InetSocketAddress;

/**
 * Opens sockets and waits for their readiness. One thread polls and closes; any may do the rest.
 */
interface Poller extends AutoCloseable {
  /** Opens the best poller for this platform. */
  static Poller open() throws IOException {
    return Libc.isSupported() ? new EpollPoller() : new SelectorPoller();
  }

  /** Starts to connect. {@code readinessHandler} runs inside {@link #poll}. */
  PolledSocket connect(InetSocketAddress address, Runnable readinessHandler) throws IOException;

  /** Waits for readiness events, for at most {@code timeoutMillis}, and runs their handlers. */
  void poll(int timeoutMillis) throws IOException;

  /** Makes the current or the next {@link #poll} return. */
  void wakeUp();

  /** Closes the poller and all of its sockets. */
  @Override
  void close() throws IOException;
}
