package dev.tidemark.server.copy;

import dev.tidemark.replication.Member;
import dev.tidemark.server.command.Json;
import dev.tidemark.storage.segment.StoreSnapshot.Chunk;
import dev.tidemark.storage.segment.StoreSnapshot.Range;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;

/** The {@link VersionSource} of another server's export. */
final class RemoteVersionSource implements VersionSource, AutoCloseable {
  /** Spreads the framing and the encryption over that many event loops on each side. */
  private static final int CONNECTION_COUNT = 4;

  /** Covers the bytes in flight at the lowest {@code replication.copy_rate}. */
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private static final int MAX_SHARED_REQUEST_BYTES = 8 << 20;
  private static final int MIN_BYTES_PER_SECOND = 512 << 10;

  private final Function<Duration, PeerConnections> connectionFactory;
  private final List<PeerConnections> connections;
  private final AtomicInteger requestCount = new AtomicInteger();
  private final Member peer;
  private final UUID exportId;

  RemoteVersionSource(
      Function<Duration, PeerConnections> connectionFactory, Member peer, UUID exportId) {
    this.connectionFactory = connectionFactory;
    connections =
        Stream.generate(() -> connectionFactory.apply(TIMEOUT)).limit(CONNECTION_COUNT).toList();
    this.peer = peer;
    this.exportId = exportId;
  }

  @Override
  public List<Range> planRanges(PlanRequest request) {
    byte[] reply = runCommand(CopySource.PLAN_COMMAND, new CopySource.Plan(exportId, request));
    return List.of(Json.decode(reply, Range[].class));
  }

  @Override
  public Chunk readVersions(ReadRequest request) {
    CopySource.Read read = new CopySource.Read(exportId, request);
    if (request.maxBytes() <= MAX_SHARED_REQUEST_BYTES) {
      return VersionChunks.decodeChunk(runCommand(CopySource.READ_VERSIONS_COMMAND, read));
    }
    try (PeerConnections own =
        connectionFactory.apply(TIMEOUT.plusSeconds(request.maxBytes() / MIN_BYTES_PER_SECOND))) {
      return VersionChunks.decodeChunk(
          own.runCommand(peer, CopySource.READ_VERSIONS_COMMAND, Json.encode(read)));
    }
  }

  private byte[] runCommand(String command, Object request) {
    return connections
        .get(Math.floorMod(requestCount.getAndIncrement(), CONNECTION_COUNT))
        .runCommand(peer, command, Json.encode(request));
  }

  @Override
  public void close() {
    connections.forEach(PeerConnections::close);
  }
}
