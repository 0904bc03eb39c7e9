package dev.tidemark.operations.backup;

import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.archive.ArchivedObject;
import dev.tidemark.protocol.HistoryPosition;
import java.util.List;

/**
 * The manifest of a backup: a copy of one server's files, and the commits since.
 *
 * @param baseFiles empty until the base is complete
 * @param firstTid the earliest restorable TID: the base's horizon
 * @param position the last backed-up TID
 */
public record BackupManifest(
    String format,
    List<ArchiveFile> baseFiles,
    List<Increment> increments,
    long firstTid,
    HistoryPosition position,
    long nextOid) {
  public static final String FORMAT = "tidemark-backup/1";
  static final String BASE_DIRECTORY = "base";

  /**
   * The {@link ArchivedCommit}s in {@code (afterTid, lastTid]}.
   *
   * @param exact false if the versions that were already reclaimed are missing, so that only {@code
   *     lastTid} can be restored
   */
  public record Increment(long afterTid, long lastTid, boolean exact, ArchiveFile file) {}

  /** The objects that one commit wrote. */
  public record ArchivedCommit(long tid, List<ArchivedObject> objects) {}
}
