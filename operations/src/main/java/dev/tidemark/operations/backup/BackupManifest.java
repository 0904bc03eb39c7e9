package dev.tidemark.operations.backup;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tidemark.operations.archive.Archive;
import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.archive.ArchivedObject;
import dev.tidemark.protocol.HistoryPosition;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The manifest of a backup: a copy of one server's files, and the commits since.
 *
 * @param baseFiles empty until the base is complete
 * @param firstTid the earliest restorable TID: the base's horizon
 * @param position the last backed-up TID
 * @param updateTimeMicros the backup's wall clock when it read {@code position} and {@code nextOid}
 */
public record BackupManifest(
    String format,
    List<ArchiveFile> baseFiles,
    List<Increment> increments,
    long firstTid,
    HistoryPosition position,
    long nextOid,
    long updateTimeMicros) {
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

  /** Reads the manifest. Version 1 has no time of its own, so its last TID stands for it. */
  public static BackupManifest readFrom(Archive archive) throws IOException {
    return archive.readManifest(
        BackupManifest.class,
        FORMAT,
        fields -> fields.put("updateTimeMicros", fields.path("position").path("tid").asLong(0)));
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
  public record ArchivedCommit(
      @JsonProperty(required = true) long tid, List<ArchivedObject> objects) {}
}
