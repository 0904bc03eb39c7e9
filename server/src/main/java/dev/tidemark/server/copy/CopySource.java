package dev.tidemark.server.copy;

import dev.tidemark.replication.LogPosition;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What a server offers to a member that copies its state. Calls block. */
public interface CopySource {
  String CREATE_EXPORT_COMMAND = "copy.export";
  String READ_CHUNK_COMMAND = "copy.read";
  String RELEASE_EXPORT_COMMAND = "copy.release";
  int CHUNK_BYTES = 2 << 20;

  /** One file of an export; {@code path} is relative and uses slashes. */
  record ExportedFile(String path, long sizeBytes) {}

  /** Immutable files that open as the state at {@code position}. */
  record Export(UUID id, LogPosition position, List<ExportedFile> files) {}

  /**
   * Asks for an export at or above {@code minimumIndex}. A member that has not released its earlier
   * one gets that again, so that it can resume. Other callers use a random negative ID.
   */
  record ExportRequest(int memberId, long minimumIndex) {}

  /**
   * Asks for {@link #CHUNK_BYTES} of a file, or for the rest of it.
   *
   * @param presentDigest the SHA-256 digest of what the member already has there, if anything
   * @param zeroFill whether unreadable blocks are sent as zeros, for a receiver that verifies the
   *     records
   */
  record ChunkRequest(
      UUID exportId,
      int fileIndex,
      long offset,
      byte @Nullable [] presentDigest,
      boolean zeroFill) {}

  Export createExport(ExportRequest request);

  /** Returns the chunk's SHA-256 digest, followed by its bytes unless the member has them. */
  byte[] readChunk(ChunkRequest request);

  /** Deletes the export's files, and lets the log purge the entries after it. */
  void releaseExport(UUID exportId);
}
