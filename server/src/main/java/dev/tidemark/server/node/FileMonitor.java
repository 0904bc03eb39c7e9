package dev.tidemark.server.node;

import dev.tidemark.base.io.FileWatch;
import dev.tidemark.base.io.FileWatch.LostFile;
import dev.tidemark.server.ServerCore;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.directory.DataDirectory;
import dev.tidemark.server.directory.StateDirectory;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.FileChangeLog;
import dev.tidemark.storage.MirroredFiles;
import dev.tidemark.storage.segment.SegmentObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Stops a server whose files another process has deleted or replaced. Thread-safe. */
final class FileMonitor implements AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private final FileWatch watch;
  private final Path statePath;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("tidemark-file-monitor").daemon().factory());

  /** Records the files of {@code directory}, none of which may be open yet. */
  FileMonitor(DataDirectory directory) {
    StateDirectory state = directory.getState();
    statePath = state.path().toAbsolutePath().normalize();
    Path identityFile = directory.getPath().resolve("identity.toml");
    Path manifestFile = SegmentObjectStore.getManifestFile(state.getObjectsDirectory());
    Path nodeMirrorManifestFile =
        SegmentObjectStore.getManifestFile(state.getNodeMirrorDirectory());
    watch =
        FileWatch.watchPaths(
            List.of(
                identityFile,
                directory.getLogDirectory(),
                state.path(),
                state.getObjectsDirectory(),
                state.getNodeMirrorDirectory(),
                state.getChangesDirectory()),
            List.of(
                identityFile,
                state.getCheckpointFile(),
                MirroredFiles.getMirror(state.getCheckpointFile()),
                manifestFile,
                MirroredFiles.getMirror(manifestFile),
                nodeMirrorManifestFile,
                MirroredFiles.getMirror(nodeMirrorManifestFile),
                FileChangeLog.getStateFile(state.getChangesDirectory())));
  }

  /** Checks the files periodically. Closing the result waits for a running check. */
  AutoCloseable startChecks(Supplier<ServerCore> core, Consumer<Throwable> failureHandler) {
    long intervalMillis = CHECK_INTERVAL.toMillis();
    var _ =
        timer.scheduleWithFixedDelay(
            () -> checkFiles(core.get(), failureHandler),
            intervalMillis,
            intervalMillis,
            TimeUnit.MILLISECONDS);
    return timer;
  }

  private void checkFiles(ServerCore core, Consumer<Throwable> failureHandler) {
    List<LostFile> lostFiles = watch.findLostFiles();
    if (lostFiles.isEmpty()) {
      return;
    }
    timer.shutdown();
    String message = FileWatch.describeLoss(lostFiles);
    if (lostFiles.stream().anyMatch(lost -> lost.path().startsWith(statePath))) {
      // DamageRecovery then has the next start replace the state with a peer's.
      failureHandler.accept(new DamagedRecordException(message));
      return;
    }
    CommandException failure = new CommandException(ExitCode.FAILURE, message);
    try {
      // The commits since the last checkpoint may now exist only in memory.
      core.close().join();
      core.takeCheckpoint();
    } catch (RuntimeException checkpointFailure) {
      failure.addSuppressed(checkpointFailure);
    }
    failureHandler.accept(failure);
  }

  @Override
  public void close() {
    timer.close();
    watch.close();
  }
}
