package dev.tidemark.server.copy;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Version;
import dev.tidemark.replication.Member;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.transport.control.ControlException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/**
 * Fetches versions over control connections. A version that may be large has a timeout for its
 * size, but only while the peer answers probes. That timeout also applies while bytes arrive,
 * because another peer may be faster. Thread-safe.
 */
public final class RemoteRepairSource implements RepairSource, AutoCloseable {
  private static final Duration BASE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(250);

  /** The slowest link over which every record can be repaired. */
  private static final int MIN_BYTES_PER_SECOND = 512 << 10;

  private final Function<Duration, PeerConnections> connectionFactory;
  private final PeerConnections sharedConnections;

  /** {@code connectionFactory} takes the timeout of one request. */
  public RemoteRepairSource(Function<Duration, PeerConnections> connectionFactory) {
    this.connectionFactory = connectionFactory;
    sharedConnections = connectionFactory.apply(BASE_TIMEOUT);
  }

  @Override
  public Version fetchVersion(Member peer, RepairRequest request, long expectedBytes) {
    if (expectedBytes < MIN_BYTES_PER_SECOND) {
      return sendRequest(sharedConnections, peer, request);
    }
    Duration timeout = BASE_TIMEOUT.plusSeconds(expectedBytes / MIN_BYTES_PER_SECOND);
    FutureTask<Version> transfer =
        new FutureTask<>(
            () -> {
              try (PeerConnections connections = connectionFactory.apply(timeout)) {
                return sendRequest(connections, peer, request);
              }
            });
    Thread.startVirtualThread(transfer);
    try {
      // PeerConnections makes two attempts.
      return waitForTransfer(transfer, peer, timeout.multipliedBy(2));
    } finally {
      transfer.cancel(/* mayInterruptIfRunning= */ true);
    }
  }

  /** Fails as soon as {@code peer} misses the base timeout for a request with a small reply. */
  private Version waitForTransfer(Future<Version> transfer, Member peer, Duration timeout) {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < timeout.toNanos()) {
      try {
        return transfer.get(PROBE_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
      } catch (TimeoutException _) {
        var _ = sharedConnections.runCommand(peer, ServerStatus.COMMAND, new byte[0]);
      } catch (ExecutionException failure) {
        if (failure.getCause() instanceof Error error) {
          throw error;
        }
        throw (RuntimeException) failure.getCause();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new ControlException(ErrorCode.UNAVAILABLE, peer.clientAddress() + ": interrupted");
      }
    }
    throw new ControlException(
        ErrorCode.UNAVAILABLE,
        "%s: no complete reply within %s ms".formatted(peer.clientAddress(), timeout.toMillis()));
  }

  private static Version sendRequest(
      PeerConnections connections, Member peer, RepairRequest request) {
    return request.decodeReply(
        connections.runCommand(peer, RepairRequest.COMMAND, request.encodeRequest()));
  }

  @Override
  public void close() {
    sharedConnections.close();
  }
}
