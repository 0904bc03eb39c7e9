package dev.tidemark.server.copy;

import dev.tidemark.replication.Member;
import dev.tidemark.server.command.Json;
import dev.tidemark.storage.segment.StoreSnapshot.Chunk;
import dev.tidemark.storage.segment.StoreSnapshot.Range;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The {@link VersionSource} of another server's export. */
final class RemoteVersionSource implements VersionSource, AutoCloseable {
  /** One event loop moves about 500 MB a second with TLS. */
  private static final int CONNECTION_COUNT = 4;

  private final List<PeerConnections> connections;
  private final AtomicInteger requestCount = new AtomicInteger();
  private final Member peer;
  private final UUID exportId;

  RemoteVersionSource(Supplier<PeerConnections> connectionFactory, Member peer, UUID exportId) {
    connections = Stream.generate(connectionFactory).limit(CONNECTION_COUNT).toList();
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
    return VersionChunks.decodeChunk(
        runCommand(CopySource.READ_VERSIONS_COMMAND, new CopySource.Read(exportId, request)));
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
