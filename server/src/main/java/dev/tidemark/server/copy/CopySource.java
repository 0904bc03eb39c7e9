package dev.tidemark.server.copy;

import dev.tidemark.replication.LogPosition;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What a server offers to a member that copies its state. Calls block. */
public interface CopySource {
  String CREATE_EXPORT_COMMAND = "copy.export";
  String READ_CHUNK_COMMAND = "copy.read";
  String PLAN_COMMAND = "copy.plan";
  String READ_VERSIONS_COMMAND = "copy.versions";
  String RELEASE_EXPORT_COMMAND = "copy.release";
  int CHUNK_BYTES = 2 << 20;

  /** One file of an export's change log; {@code path} is relative and uses slashes. */
  record ExportedFile(String path, long sizeBytes) {}

  /**
   * The state at {@code position}: its checkpoint, the immutable files of the change log, and the
   * store's {@link VersionSource}.
   *
   * @param floorTid the oldest snapshot whose versions it has
   */
  record Export(
      UUID id,
      LogPosition position,
      byte[] checkpoint,
      List<ExportedFile> files,
      long floorTid,
      long liveBytes,
      long historyBytes) {
    long estimateBytes() {
      return liveBytes + historyBytes + files.stream().mapToLong(ExportedFile::sizeBytes).sum();
    }
  }

  /**
   * Asks for an export at or above {@code minimumIndex}, with the newest {@code maxHistoryBytes} of
   * superseded versions. A member that has not released its earlier one gets that again.
   */
  record ExportRequest(int memberId, long minimumIndex, long maxHistoryBytes) {}

  /** The body of {@link #PLAN_COMMAND}. */
  record Plan(UUID exportId, VersionSource.PlanRequest request) {}

  /** The body of {@link #READ_VERSIONS_COMMAND}, which answers with {@link VersionChunks}. */
  record Read(UUID exportId, VersionSource.ReadRequest request) {}

  /**
   * Asks for {@link #CHUNK_BYTES} of a file, or for the rest of it. An unreadable block is sent as
   * zeros.
   *
   * @param presentDigest the SHA-256 digest of what the member already has there, if anything
   */
  record ChunkRequest(UUID exportId, int fileIndex, long offset, byte @Nullable [] presentDigest) {}

  Export createExport(ExportRequest request);

  /** Returns the chunk's SHA-256 digest, followed by its bytes unless the member has them. */
  byte[] readChunk(ChunkRequest request);

  /** Deletes the export's files, and lets the store and the log reclaim what it holds. */
  void releaseExport(UUID exportId);
}
