package dev.tidemark.operations;

import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A control connection for the repeatable calls of a long job, which outlasts a restart.
 * Thread-safe.
 */
public final class ServerChannel implements AutoCloseable {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Supplier<ControlClient> connector;
  private final Duration retryTimeout;
  private @Nullable ControlClient connection;
  private boolean closed;

  ServerChannel(Supplier<ControlClient> connector, Duration retryTimeout) {
    this.connector = connector;
    this.retryTimeout = retryTimeout;
  }

  /**
   * Runs {@code call}, and repeats it on new connections for the timeout after a transient failure.
   */
  public <T> T callServer(Function<ControlClient, T> call) {
    long deadlineNanos = 0;
    for (int attempt = 0; ; attempt++) {
      ControlClient server = null;
      try {
        server = getConnection();
        return call.apply(server);
      } catch (ControlException failure) {
        deadlineNanos = attempt == 0 ? System.nanoTime() + retryTimeout.toNanos() : deadlineNanos;
        if (!Cluster.isTransient(failure.getCode())
            || System.nanoTime() - deadlineNanos > 0
            || Thread.currentThread().isInterrupted()) {
          throw failure;
        }
        discardConnection(server);
        LockSupport.parkNanos(RETRY_DELAY_NANOS);
      }
    }
  }

  private synchronized ControlClient getConnection() {
    if (closed) {
      throw new IllegalStateException("The channel is closed");
    }
    if (connection == null) {
      connection = connector.get();
    }
    return connection;
  }

  private synchronized void discardConnection(@Nullable ControlClient failed) {
    if (failed != null && failed.equals(connection)) {
      connection = null;
      failed.close();
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    discardConnection(connection);
  }
}
