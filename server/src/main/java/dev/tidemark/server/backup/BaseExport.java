package dev.tidemark.server.backup;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.server.backup.BackupProtocol.Export;
import dev.tidemark.server.backup.BackupProtocol.ExportedFile;
import dev.tidemark.server.backup.BackupProtocol.Inspection;
import dev.tidemark.server.directory.StateDirectory;
import dev.tidemark.server.replica.Replica;
import dev.tidemark.storage.StoreFiles;
import dev.tidemark.storage.segment.ExportInspector;
import dev.tidemark.storage.segment.StoreVerifier;
import dev.tidemark.transport.control.ControlException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Hard links to a server's files, from which a backup copies its base. Thread-safe. */
final class BaseExport {
  /** Well below any timeout of a request. */
  private static final Duration INSPECTION_POLL_TIMEOUT = Duration.ofMillis(200);

  private final StateDirectory directory;
  private final Export listing;
  private final Map<Boolean, FutureTask<StoreVerifier.Report>> inspections =
      new ConcurrentHashMap<>();
  private volatile boolean released;
  private volatile long lastUseNanos = System.nanoTime();

  /** Exports the state of {@code replica} into the new {@code directory}. */
  BaseExport(UUID id, Replica replica, StateDirectory directory) throws IOException {
    this.directory = directory;
    long checkpointTid = replica.exportState(directory).getLastTid();
    Map<Path, Long> recordSizes = ExportInspector.readRecordSizes(directory.getObjectsDirectory());
    List<ExportedFile> files = new ArrayList<>();
    for (Path file : FileTrees.listFiles(directory.path())) {
      BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
      files.add(
          new ExportedFile(
              directory.path().relativize(file).toString(),
              attributes.size(),
              recordSizes.getOrDefault(file, 0L),
              Files.getAttribute(file, "unix:ino") + "@" + attributes.lastModifiedTime()));
    }
    listing =
        new Export(
            id, checkpointTid, ExportInspector.readLastTid(directory.getObjectsDirectory()), files);
  }

  Export getListing() {
    return listing;
  }

  Duration getIdleTime() {
    return Duration.ofNanos(System.nanoTime() - lastUseNanos);
  }

  /** Returns the chunk, followed by its checksum. */
  byte[] readChunk(int fileIndex, long offset) throws IOException {
    lastUseNanos = System.nanoTime();
    List<ExportedFile> files = listing.files();
    if (fileIndex < 0
        || fileIndex >= files.size()
        || offset < 0
        || offset >= files.get(fileIndex).sizeBytes()) {
      throw new ControlException(
          ErrorCode.INVALID_REQUEST,
          "The export has no offset %s in file %s".formatted(offset, fileIndex));
    }
    ExportedFile file = files.get(fileIndex);
    int length = BackupProtocol.getChunkLength(file, offset);
    byte[] chunk =
        StoreFiles.readZeroFilled(
            directory.disk(), directory.path().resolve(file.path()), offset, length);
    return ByteBuffer.allocate(length + Integer.BYTES)
        .put(chunk)
        .putInt(BackupProtocol.computeChecksum(chunk, length))
        .array();
  }

  /** Starts the inspection at the first call, and waits briefly for its result. */
  Inspection pollInspection(boolean readsSegments) throws Exception {
    lastUseNanos = System.nanoTime();
    try {
      StoreVerifier.Report report =
          inspections
              .computeIfAbsent(readsSegments, this::startInspection)
              .get(INSPECTION_POLL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      long[] oids = report.damagedOids();
      return new Inspection(
          true,
          report.intactTid(),
          Arrays.copyOf(oids, Math.min(oids.length, Inspection.MAX_DAMAGED_OIDS)));
    } catch (TimeoutException _) {
      return new Inspection(false, 0, new long[0]);
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof Exception cause ? cause : failure;
    }
  }

  private FutureTask<StoreVerifier.Report> startInspection(boolean readsSegments) {
    Path objects = directory.getObjectsDirectory();
    FutureTask<StoreVerifier.Report> task =
        new FutureTask<>(
            () ->
                readsSegments
                    ? StoreVerifier.inspectStore(objects, this::checkNotReleased)
                    : ExportInspector.inspectIndex(objects, this::checkNotReleased));
    Thread.ofPlatform().name("tidemark-backup-inspector").daemon().start(task);
    return task;
  }

  /** Deleted files must not be reported as damage, or be read as zeros. */
  void checkNotReleased() {
    if (released) {
      throw createExpiryError(listing.id());
    }
  }

  static ControlException createExpiryError(UUID exportId) {
    return new ControlException(
        ErrorCode.UNAVAILABLE,
        "Export %s has expired, or the server has less than storage.min_free_space"
            .formatted(exportId));
  }

  void deleteFiles() throws IOException {
    released = true;
    directory.disk().deleteTree(directory.path());
  }
}
