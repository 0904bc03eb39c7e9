package dev.tidemark.operations.backup;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.archive.CborRecords;
import dev.tidemark.operations.backup.StoredCommit.Version3Commit;
import dev.tidemark.operations.repository.Repository;
import dev.tidemark.server.command.CommandException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The commits in {@code (afterTid, lastTid]}.
 *
 * @param exact false if the versions that were already reclaimed are missing, so that only {@code
 *     lastTid} can be restored
 * @param datedEnds the first and the last commit, if all times are undisputed and never decrease;
 *     otherwise empty. A restore to a time outside them need not read the file
 */
record Increment(
    long afterTid, long lastTid, boolean exact, List<DatedCommit> datedEnds, ArchiveFile file) {
  record DatedCommit(long commitTid, long micros) {}

  boolean hasCurrentFormat() {
    return file.name().endsWith(FileNames.COMPRESSED_SUFFIX);
  }

  /** Passes on the commits, after it has verified the file. */
  void forEachCommit(Repository repository, Consumer<StoredCommit> action) throws IOException {
    Increment present = this;
    while (true) {
      InputStream input;
      try {
        input = repository.openVerifiedFile(present.file);
      } catch (CommandException failure) {
        present = present.findExtension(repository).orElseThrow(() -> failure);
        continue;
      }
      try (input) {
        present.parseCommits(
            repository,
            input,
            commit -> {
              if (commit.tid() <= lastTid) {
                action.accept(commit);
              }
            });
        return;
      }
    }
  }

  /** A backup that is still running replaces its last increment with a longer one. */
  private Optional<Increment> findExtension(Repository repository) throws IOException {
    BackupManifest manifest = BackupManifest.readFrom(repository);
    Predicate<Increment> isExtension =
        later -> later.afterTid == afterTid && later.lastTid > lastTid;
    // One that is still being replaced is in the tail, and reading the pages may take too long.
    return manifest.increments().tail().stream()
        .filter(isExtension)
        .findFirst()
        .or(
            () ->
                manifest.readIncrements(repository, afterTid).stream()
                    .filter(isExtension)
                    .findFirst());
  }

  private void parseCommits(Repository repository, InputStream input, Consumer<StoredCommit> action)
      throws IOException {
    Function<String, CommandException> damageErrors =
        reason -> repository.createDamageError(file, reason);
    if (!hasCurrentFormat()) {
      CborRecords.readRecords(
          input,
          Version3Commit.class,
          commits -> commits.forEachRemaining(commit -> action.accept(commit.convertCommit())),
          damageErrors);
      return;
    }
    try (InputStream expanded = new ZstdInputStreamNoFinalizer(input)) {
      CborRecords.readRecords(
          expanded, StoredCommit.class, commits -> commits.forEachRemaining(action), damageErrors);
    }
  }
}
