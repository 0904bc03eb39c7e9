package dev.tidemark.server.backup;

import dev.tidemark.base.io.Disk;
import dev.tidemark.server.backup.BackupProtocol.ChunkRequest;
import dev.tidemark.server.backup.BackupProtocol.Export;
import dev.tidemark.server.backup.BackupProtocol.InspectionRequest;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.directory.StateDirectory;
import dev.tidemark.server.replica.AdminCommands;
import dev.tidemark.server.replica.NodeResources;
import dev.tidemark.server.replica.Replica;
import dev.tidemark.transport.tls.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the {@link BackupProtocol}. Unlike a store copy's, an export holds no log entries,
 * because a backup continues from the store. Thread-safe.
 */
public final class BackupService implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupService.class);
  private static final Duration EXPORT_IDLE_TIMEOUT = Duration.ofMinutes(5);

  private final NodeResources node;
  private final Supplier<Replica> replica;
  private final Path exportsDirectory;
  private final BackupAge age;
  private final Map<UUID, BaseExport> exports = new ConcurrentHashMap<>();
  private final ScheduledExecutorService timer;

  /** Deletes the exports of an earlier process, and registers the commands. */
  public BackupService(NodeResources node, Supplier<Replica> replica) throws IOException {
    this.node = node;
    this.replica = replica;
    exportsDirectory = node.directory().getPath().resolve("backup-exports");
    Disk.SYSTEM.deleteTree(exportsDirectory);
    age = new BackupAge(node.directory().getPath().resolve("last-backup"), node.clock());
    registerCommands(node.adminCommands());
    timer =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("tidemark-backup-timer").daemon().factory());
    var _ = timer.scheduleWithFixedDelay(this::releaseExpiredExports, 1, 1, TimeUnit.SECONDS);
  }

  /** See {@link BackupAge#getSeconds}. */
  public double getAgeSeconds() {
    return age.getSeconds();
  }

  @Override
  public void close() {
    timer.close();
  }

  private void registerCommands(AdminCommands commands) {
    commands.register(BackupProtocol.CREATE_EXPORT, Role.ADMIN, _ -> Json.encode(createExport()));
    commands.register(
        BackupProtocol.READ_CHUNK,
        Role.ADMIN,
        BackupProtocol.CHUNK_BYTES,
        body -> {
          ChunkRequest request = Json.decode(body, ChunkRequest.class);
          return callExport(
              request.exportId(),
              export -> {
                byte[] chunk = export.readChunk(request.fileIndex(), request.offset());
                replica.get().getJobThrottle().acquireBytes(chunk.length);
                return chunk;
              });
        });
    commands.register(
        BackupProtocol.INSPECT_EXPORT,
        Role.ADMIN,
        body -> {
          InspectionRequest request = Json.decode(body, InspectionRequest.class);
          return callExport(
              request.exportId(),
              export -> Json.encode(export.pollInspection(request.readsSegments())));
        });
    commands.register(
        BackupProtocol.RELEASE_EXPORT,
        Role.ADMIN,
        body -> {
          releaseExport(Json.decode(body, UUID.class));
          return new byte[0];
        });
    commands.register(
        BackupProtocol.REPORT_SUCCESS,
        Role.ADMIN,
        body -> {
          age.recordBackup(Duration.ofMillis(Math.max(0, Json.decode(body, Long.class))));
          return new byte[0];
        });
  }

  private Export createExport() throws IOException {
    UUID id = UUID.randomUUID();
    Path directory = exportsDirectory.resolve(id.toString());
    Disk.SYSTEM.createDirectories(directory);
    try {
      BaseExport export = new BaseExport(id, replica.get(), new StateDirectory(directory));
      exports.put(id, export);
      LOGGER.info("A backup copies the state at TID {}", export.getListing().checkpointTid());
      return export.getListing();
    } catch (IOException | RuntimeException failure) {
      Disk.SYSTEM.deleteTree(directory);
      throw failure;
    }
  }

  private interface ExportCall {
    byte[] run(BaseExport export) throws Exception;
  }

  /** A release during {@code call} replaces its result or failure. */
  private byte[] callExport(UUID exportId, ExportCall call) throws Exception {
    BaseExport export = exports.get(exportId);
    if (export == null) {
      throw BaseExport.createExpiryError(exportId);
    }
    try {
      return call.run(export);
    } finally {
      export.checkNotReleased();
    }
  }

  private void releaseExport(UUID exportId) throws IOException {
    BaseExport export = exports.remove(exportId);
    if (export != null) {
      export.deleteFiles();
    }
  }

  /** An export holds files that would otherwise be deleted. */
  private void releaseExpiredExports() {
    if (exports.isEmpty()) {
      return;
    }
    boolean diskFull =
        node.diskSpace().get().freeBytes()
            < replica.get().getCore().getSpaceLimits().getCommitLimitBytes();
    for (BaseExport export : exports.values()) {
      if (diskFull || export.getIdleTime().compareTo(EXPORT_IDLE_TIMEOUT) >= 0) {
        try {
          releaseExport(export.getListing().id());
        } catch (IOException failure) {
          LOGGER.warn("The files of a backup's export cannot be deleted", failure);
        }
      }
    }
  }
}
