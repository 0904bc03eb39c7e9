package dev.tidemark.operations.transfer;

import dev.tidemark.operations.archive.Archive;
import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.protocol.HistoryPosition;
import java.io.IOException;
import java.util.List;

/**
 * The manifest of an export. It is complete when its parts cover the OIDs below {@code nextOid},
 * all at the TID of {@code position}.
 */
public record ExportManifest(
    String format, HistoryPosition position, long nextOid, List<Part> parts) {
  public static final String FORMAT = "tidemark-export/2";
  static final int OIDS_PER_PART = 32_768;

  /** The existing objects among the OIDs of one part, in ascending order; parts are in order. */
  public record Part(long snapshotTid, long objectCount, ArchiveFile file) {}

  public static ExportManifest readFrom(Archive archive) throws IOException {
    return archive.readManifest(ExportManifest.class, FORMAT, _ -> {});
  }

  int getExpectedPartCount() {
    return Math.toIntExact(Math.ceilDiv(nextOid, OIDS_PER_PART));
  }

  boolean isComplete() {
    return parts.size() == getExpectedPartCount()
        && parts.stream().allMatch(part -> part.snapshotTid() == position.tid());
  }
}
