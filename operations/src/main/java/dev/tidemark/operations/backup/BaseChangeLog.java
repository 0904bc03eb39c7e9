package dev.tidemark.operations.backup;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.backup.Base.BaseFile;
import dev.tidemark.operations.repository.Repository;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.directory.StateDirectory;
import dev.tidemark.storage.ChangeLogFiles;
import dev.tidemark.storage.DamagedRecordException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The change log of a base. Only the file that is being read has a local, temporary copy. */
final class BaseChangeLog implements AutoCloseable {
  private final Repository repository;
  private final Map<Path, ArchiveFile> filesByPath = new HashMap<>();
  private final Path directory;
  private final ChangeLogFiles files;
  private @Nullable Path loadedFile;

  BaseChangeLog(Repository repository, Base base) throws IOException {
    this.repository = repository;
    List<BaseFile> baseFiles = base.readFiles(repository);
    directory = Files.createTempDirectory("tidemark-restore-");
    Path changes = new StateDirectory(directory).getChangesDirectory();
    try {
      Files.createDirectory(changes);
      for (BaseFile file : baseFiles) {
        if (directory.resolve(file.path()).startsWith(changes)) {
          filesByPath.put(directory.resolve(file.path()), file.file());
        }
      }
      List<String> names =
          filesByPath.keySet().stream().map(path -> changes.relativize(path).toString()).toList();
      files = new ChangeLogFiles(changes, names, this::loadFile);
    } catch (IOException | RuntimeException failure) {
      close();
      throw failure;
    }
  }

  ChangeLogFiles getFiles() {
    return files;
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
