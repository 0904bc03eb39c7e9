package dev.tidemark.server.backup;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.server.command.Json;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.zip.CRC32C;

/** The commands with which a backup copies a server's files and reports its success. */
public final class BackupProtocol {
  public static final int CHUNK_BYTES = 2 << 20;

  static final String CREATE_EXPORT = "backup.export";
  static final String READ_CHUNK = "backup.read";
  static final String INSPECT_EXPORT = "backup.inspect";
  static final String RELEASE_EXPORT = "backup.release";
  static final String REPORT_SUCCESS = "backup.report";

  /**
   * One immutable file of an export.
   *
   * @param path relative to the state directory
   * @param recordBytes the size of a segment's records, or 0 for another file
   * @param version equal in two exports only if they link to the same content
   */
  public record ExportedFile(String path, long sizeBytes, long recordBytes, String version) {}

  /**
   * Files that open as a state with every commit up to {@code checkpointTid}.
   *
   * @param storeTid the last commit in the store, which may be a later one
   */
  public record Export(UUID id, long checkpointTid, long storeTid, List<ExportedFile> files) {}

  /**
   * The damage of an export.
   *
   * @param intactTid see {@link StoreVerifier.Report}
   * @param damagedOids at most {@link #MAX_DAMAGED_OIDS} of the objects without a readable version
   */
  public record Inspection(boolean finished, long intactTid, long[] damagedOids) {
    static final int MAX_DAMAGED_OIDS = 1 << 16;
  }

  record ChunkRequest(UUID exportId, int fileIndex, long offset) {}

  record InspectionRequest(UUID exportId, boolean readsSegments) {}

  private BackupProtocol() {}

  public static Export createExport(ControlClient server) {
    return Json.decode(server.runCommand(CREATE_EXPORT, new byte[0]), Export.class);
  }

  /** Returns up to {@link #CHUNK_BYTES} from index 0. An unreadable block arrives as zeros. */
  public static ByteBuffer readChunk(
      ControlClient server, Export export, int fileIndex, long offset) {
    byte[] reply =
        server.runCommand(
            READ_CHUNK, Json.encode(new ChunkRequest(export.id(), fileIndex, offset)));
    ExportedFile file = export.files().get(fileIndex);
    int length = getChunkLength(file, offset);
    if (reply.length != length + Integer.BYTES
        || ByteBuffer.wrap(reply).getInt(length) != computeChecksum(reply, length)) {
      throw new ControlException(
          ErrorCode.UNAVAILABLE,
          "The chunk at offset %s of %s fails its checksum".formatted(offset, file.path()));
    }
    return ByteBuffer.wrap(reply, 0, length);
  }

  /**
   * Waits until {@code server} has verified the export's index, and its segments if {@code
   * readsSegments}.
   *
   * @throws ControlException with {@code DAMAGED_RECORD} if the index or the manifest is damaged
   */
  public static Inspection inspectExport(
      ControlClient server, Export export, boolean readsSegments) {
    byte[] request = Json.encode(new InspectionRequest(export.id(), readsSegments));
    while (true) {
      Inspection inspection =
          Json.decode(server.runCommand(INSPECT_EXPORT, request), Inspection.class);
      if (inspection.finished()) {
        return inspection;
      }
    }
  }

  /** Restarts the export's idle timeout. It also starts the inspection of the index. */
  public static void renewExport(ControlClient server, Export export) {
    try {
      var _ =
          server.runCommand(INSPECT_EXPORT, Json.encode(new InspectionRequest(export.id(), false)));
    } catch (ControlException _) {
      // The copy's own requests report a failure that lasts.
    }
  }

  public static void releaseExport(ControlClient server, Export export) {
    try {
      var _ = server.runCommand(RELEASE_EXPORT, Json.encode(export.id()));
    } catch (ControlException _) {
      // The export expires by itself.
    }
  }

  /** Reports a restorable backup with every commit that was saved {@code age} ago. */
  public static void reportSuccess(ControlClient server, Duration age) {
    var _ = server.runCommand(REPORT_SUCCESS, Json.encode(age.toMillis()));
  }

  static int getChunkLength(ExportedFile file, long offset) {
    return (int) Math.min(CHUNK_BYTES, file.sizeBytes() - offset);
  }

  static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
