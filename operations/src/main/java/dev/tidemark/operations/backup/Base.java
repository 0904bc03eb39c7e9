package dev.tidemark.operations.backup;

import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.repository.Repository;
import java.util.List;

/**
 * A complete copy of a state directory.
 *
 * @param firstTid the earliest TID that its history can restore
 * @param lastTid the TID after which it needs increments. Its store may hold some later commits
 * @param timeMicros the backup's wall clock when the state had reached {@code lastTid}
 */
record Base(long firstTid, long lastTid, long timeMicros, PagedList<BaseFile> files) {
  /**
   * One file of the state directory.
   *
   * @param path relative to that directory
   * @param version that of the server's file if an interrupted copy may keep this one, or empty
   */
  record BaseFile(String path, String version, ArchiveFile file) {
    BaseFile {
      ArchiveFile.checkName(path);
    }
  }

  /** Returns the lowest TID from which this base restores by a replay, without its history. */
  long computeReplayTid() {
    return Math.max(firstTid, lastTid);
  }

  List<BaseFile> readFiles(Repository repository) {
    return files.readItems(repository, BaseFile.class);
  }
}
