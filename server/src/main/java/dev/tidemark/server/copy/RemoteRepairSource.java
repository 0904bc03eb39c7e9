package dev.tidemark.server.copy;

import dev.tidemark.protocol.Version;
import dev.tidemark.replication.Member;
import dev.tidemark.server.status.ServerStatus;
import java.time.Duration;
import java.util.function.Function;

/** Fetches versions over control connections, with a timeout for their size. Thread-safe. */
public final class RemoteRepairSource implements RepairSource, AutoCloseable {
  private static final Duration BASE_TIMEOUT = Duration.ofSeconds(1);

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
    // A request with a small reply goes first, so that a silent peer costs only the base timeout.
    var _ = sharedConnections.runCommand(peer, ServerStatus.COMMAND, new byte[0]);
    Duration timeout = BASE_TIMEOUT.plusSeconds(expectedBytes / MIN_BYTES_PER_SECOND);
    try (PeerConnections connections = connectionFactory.apply(timeout)) {
      return sendRequest(connections, peer, request);
    }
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
