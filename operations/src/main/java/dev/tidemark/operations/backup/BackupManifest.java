package dev.tidemark.operations.backup;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.operations.archive.Archive;
import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.archive.ArchivedObject;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
  public static final String FORMAT = "tidemark-backup/3";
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
        fields ->
            fields.putIfAbsent(
                "updateTimeMicros",
                fields.numberNode(fields.path("position").path("tid").asLong(0))));
  }

  void checkBaseIsComplete() {
    if (baseFiles.isEmpty()) {
      throw new CommandException(
          ExitCode.USAGE, "The backup is incomplete; run 'tidemark backup' again to finish it");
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
  public record Increment(long afterTid, long lastTid, boolean exact, ArchiveFile file) {
    /**
     * Passes on the commits. A backup that is still running replaces its last increment with a
     * longer one, so {@code action} may get earlier commits again, and later ones.
     */
    void forEachCommit(Archive archive, Consumer<ArchivedCommit> action) throws IOException {
      Increment increment = this;
      while (true) {
        try {
          archive.forEachRecord(increment.file(), ArchivedCommit.class, action);
          return;
        } catch (RuntimeException failure) {
          long failedTid = increment.lastTid();
          increment =
              readFrom(archive).increments().stream()
                  .filter(later -> later.afterTid() == afterTid && later.lastTid() > failedTid)
                  .findFirst()
                  .orElseThrow(() -> failure);
        }
      }
    }
  }

  /**
   * The objects that one commit wrote.
   *
   * @param record the encoded {@link CommitRecord}; null in version 1
   */
  public record ArchivedCommit(
      @JsonProperty(required = true) long tid,
      List<ArchivedObject> objects,
      @JsonSetter(nulls = Nulls.SET) byte @Nullable [] record) {
    CommitRecord decodeRecord() {
      return record == null ? CommitRecord.EMPTY : CommitRecord.wrapBytes(record);
    }
  }
}
