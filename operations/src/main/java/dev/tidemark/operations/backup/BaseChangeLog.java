package dev.tidemark.operations.backup;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.backup.Base.BaseFile;
import dev.tidemark.operations.repository.Repository;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.directory.StateDirectory;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.storage.ChangeLogFiles;
import dev.tidemark.storage.DamagedRecordException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The change log of a base. Only the file that is being read has a local, temporary copy. If its
 * list of files or its state is damaged, so is every record.
 */
final class BaseChangeLog implements AutoCloseable {
  private final Repository repository;
  private final Map<Path, ArchiveFile> filesByPath = new HashMap<>();
  private final Path directory;
  private final @Nullable ChangeLogFiles files;
  private @Nullable Path loadedFile;

  BaseChangeLog(Repository repository, Base base) throws IOException {
    this.repository = repository;
    directory = Files.createTempDirectory("tidemark-restore-");
    try {
      files = openFiles(base);
    } catch (IOException | RuntimeException failure) {
      close();
      throw failure;
    }
  }

  private @Nullable ChangeLogFiles openFiles(Base base) throws IOException {
    Path changes = Files.createDirectory(new StateDirectory(directory).getChangesDirectory());
    try {
      for (BaseFile file : base.readFiles(repository)) {
        if (directory.resolve(file.path()).startsWith(changes)) {
          filesByPath.put(directory.resolve(file.path()), file.file());
        }
      }
      List<String> names =
          filesByPath.keySet().stream().map(path -> changes.relativize(path).toString()).toList();
      return new ChangeLogFiles(changes, names, this::loadFile);
    } catch (RuntimeException failure) {
      if (!BackupChecker.isDamage(failure)) {
        throw failure;
      }
      return null;
    }
  }

  /** Returns whether the log is known to begin with the database's first commit. */
  boolean hasFirstCommit() {
    return files != null && files.getFloorTid() == 0;
  }

  boolean reachesTid(long tid) {
    return files != null && files.getLastTid() >= tid;
  }

  /** See {@link ChangeLogFiles#visitCommits}. */
  boolean visitCommits(long afterTid, long maxTid, Predicate<ChangeLog.Commit> visitor) {
    return files != null && files.visitCommits(afterTid, maxTid, visitor);
  }

  private void loadFile(Path path) throws IOException {
    ArchiveFile file = filesByPath.get(path);
    if (file == null || path.equals(loadedFile)) {
      return;
    }
    if (loadedFile != null) {
      Files.delete(loadedFile);
      loadedFile = null;
    }
    try {
      Files.write(path, repository.readFile(file));
    } catch (CommandException failure) {
      throw failure.getExitCode() == ExitCode.CORRUPTION
          ? new DamagedRecordException(String.valueOf(failure.getMessage()))
          : failure;
    }
    loadedFile = path;
  }

  @Override
  public void close() {
    FileTrees.deleteTree(directory);
  }
}
