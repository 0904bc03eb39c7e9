package dev.tidemark.server.copy;

import dev.tidemark.replication.Member;
import dev.tidemark.server.command.Json;
import java.util.UUID;

/** The {@link CopySource} of another server. */
record RemoteCopySource(PeerConnections connections, Member peer) implements CopySource {
  @Override
  public Export createExport(ExportRequest request) {
    return Json.decode(
        connections.runCommand(peer, CREATE_EXPORT_COMMAND, Json.encode(request)), Export.class);
  }

  @Override
  public byte[] readChunk(ChunkRequest request) {
    return connections.runCommand(peer, READ_CHUNK_COMMAND, Json.encode(request));
  }

  @Override
  public void releaseExport(UUID exportId) {
    var _ = connections.runCommand(peer, RELEASE_EXPORT_COMMAND, Json.encode(exportId));
  }
}
