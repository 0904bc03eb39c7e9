package dev.tidemark.server.copy;

import dev.tidemark.protocol.transport.ControlClient;
import dev.tidemark.server.command.Json;

/** A {@link CopySource} behind a control connection. */
record RemoteCopySource(ControlClient client) implements CopySource {
  static final String CREATE_EXPORT = "copy.export";
  static final String READ_CHUNK = "copy.read";
  static final String REPORT_CATCH_UP = "copy.catch-up";

  @Override
  public Export createExport(ExportRequest request) {
    return Json.decode(client.runCommand(CREATE_EXPORT, Json.encode(request)), Export.class);
  }

  @Override
  public byte[] readChunk(ChunkRequest request) {
    return client.runCommand(READ_CHUNK, Json.encode(request));
  }

  @Override
  public void reportCatchUp(CatchUpReport report) {
    client.runCommand(REPORT_CATCH_UP, Json.encode(report));
  }
}
