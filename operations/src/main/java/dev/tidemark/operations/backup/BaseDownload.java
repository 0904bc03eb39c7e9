package dev.tidemark.operations.backup;

import dev.tidemark.base.io.DurableFiles;
import dev.tidemark.operations.Progress;
import dev.tidemark.operations.backup.Base.BaseFile;
import dev.tidemark.operations.repository.Repository;
import dev.tidemark.operations.repository.SyncedFiles;
import dev.tidemark.server.directory.StateDirectory;
import dev.tidemark.storage.MirroredFiles;
import dev.tidemark.storage.segment.ExportInspector;
import dev.tidemark.storage.segment.SegmentChecker;
import dev.tidemark.storage.segment.SegmentObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Copies the store and the checkpoint of a base, and verifies the records as they pass. */
final class BaseDownload {
  private final Repository repository;
  private final StateDirectory state;

  BaseDownload(Repository repository, StateDirectory state) {
    this.repository = repository;
    this.state = state;
  }

  /** Returns whether every record of the copied segments is intact. */
  boolean copyFiles(Base base) throws IOException {
    List<BaseFile> files =
        base.readFiles(repository).stream()
            .filter(this::isNeeded)
            .sorted(Comparator.comparingLong(file -> -file.file().sizeBytes()))
            .toList();
    DurableFiles.createDirectories(state.getObjectsDirectory());
    Progress progress =
        new Progress("Restoring", files.stream().mapToLong(file -> file.file().sizeBytes()).sum());
    // The store's manifest says where the records of each segment end.
    Path manifestFile = SegmentObjectStore.getManifestFile(state.getObjectsDirectory());
    Map<Boolean, List<BaseFile>> filesByIsManifest =
        files.stream().collect(Collectors.partitioningBy(file -> isCopyOf(file, manifestFile)));
    for (BaseFile file : filesByIsManifest.getOrDefault(true, List.of())) {
      var _ = copyFile(file, 0, progress);
    }
    Map<Path, Long> recordSizes = ExportInspector.readRecordSizes(state.getObjectsDirectory());
    return !Workers.mapItems(
            filesByIsManifest.getOrDefault(false, List.of()),
            file -> copyFile(file, recordSizes.getOrDefault(resolvePath(file), 0L), progress))
        .contains(false);
  }

  private boolean copyFile(BaseFile file, long recordBytes, Progress progress) throws IOException {
    SegmentChecker checker = new SegmentChecker(recordBytes);
    SyncedFiles.writeFile(
        resolvePath(file),
        output -> repository.copyFile(file.file(), checker.wrapOutput(output), progress::advance));
    return checker.isIntact();
  }

  private boolean isNeeded(BaseFile file) {
    return resolvePath(file).startsWith(state.getObjectsDirectory())
        || isCopyOf(file, state.getCheckpointFile());
  }

  private boolean isCopyOf(BaseFile file, Path mirroredFile) {
    return List.of(mirroredFile, MirroredFiles.getMirror(mirroredFile)).contains(resolvePath(file));
  }

  private Path resolvePath(BaseFile file) {
    return state.path().resolve(file.path());
  }
}
