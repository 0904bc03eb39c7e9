package dev.tidemark.operations.backup;

import java.util.stream.Stream;
import com.fasterxml.jackson.annotation.JsonProperty;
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
  public static final String FORMAT = "tidemark-backup/2";
  static final String BASE_DIRECTORY = "base";

  /** Rejects increments that do not lead to {@code position} without a gap. */
  public BackupManifest {
    long expectedTid = position.tid();
    for (Increment increment : increments.reversed()) {
      if (increment.lastTid() != expectedTid) {
        throw new IllegalArgumentException(
            "%s ends at TID %s; expected %s"
                .formatted(increment.file().name(), increment.lastTid(), expectedTid));
      }
      expectedTid = increment.afterTid();
    }
  }

  /** Returns every file that a restore may need. */
  List<ArchiveFile> listFiles() {
    return Stream.concat(baseFiles.stream(), increments.stream().map(Increment::file)).toList();
  }

  /**
   * The {@link ArchivedCommit}s in {@code (afterTid, lastTid]}.
   *
   * @param exact false if the versions that were already reclaimed are missing, so that only {@code
   *     lastTid} can be restored
   */
  public record Increment(long afterTid, long lastTid, boolean exact, ArchiveFile file) {}

  /** The objects that one commit wrote. */
  public record ArchivedCommit(@JsonProperty(required = true) long tid, List<ArchivedObject> objects) {}
}
