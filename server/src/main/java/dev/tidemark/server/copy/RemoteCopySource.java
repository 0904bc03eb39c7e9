package dev.tidemark.server.copy;

import dev.tidemark.replication.Member;
import dev.tidemark.server.command.Json;
import java.util.UUID;
import java.util.function.BiFunction;

/** The {@link CopySource} of another server. */
record RemoteCopySource(BiFunction<String, byte[], byte[]> commandRunner) implements CopySource {
  RemoteCopySource(PeerConnections connections, Member peer) {
    this((command, body) -> connections.runCommand(peer, command, body));
  }

  @Override
  public Export createExport(ExportRequest request) {
    return Json.decode(
        commandRunner.apply(CREATE_EXPORT_COMMAND, Json.encode(request)), Export.class);
  }

  @Override
  public byte[] readChunk(ChunkRequest request) {
    return commandRunner.apply(READ_CHUNK_COMMAND, Json.encode(request));
  }

  @Override
  public void releaseExport(UUID exportId) {
    var _ = commandRunner.apply(RELEASE_EXPORT_COMMAND, Json.encode(exportId));
  }
}
