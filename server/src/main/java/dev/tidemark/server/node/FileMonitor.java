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
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stops a server whose files another process has deleted or replaced. Thread-safe. */
final class FileMonitor implements AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private final FileWatch watch;
  private final Path statePath;
  private final Path logPath;
  private final Consumer<Throwable> failureHandler;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("tidemark-file-monitor").daemon().factory());

  private volatile @Nullable Supplier<ServerCore> core;

  /** Owned by the thread of {@link #timer}. */
  private boolean hasFailed;

  /** Records the files of {@code directory}, none of which may be open yet. */
  FileMonitor(DataDirectory directory, Consumer<Throwable> failureHandler) {
    this.failureHandler = failureHandler;
    logPath = directory.getLogDirectory().toAbsolutePath().normalize();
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
  AutoCloseable startChecks(Supplier<ServerCore> currentCore) {
    core = currentCore;
    long intervalMillis = CHECK_INTERVAL.toMillis();
    var _ =
        timer.scheduleWithFixedDelay(
            () -> checkFiles(null), intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
    return timer;
  }

  /**
   * Passes a fatal error to the failure handler. If the log has missed a file before a check did,
   * the commits are first saved as after that check.
   */
  void reportFailure(Throwable cause) {
    if (core == null || !isMissingLogFile(cause)) {
      failureHandler.accept(cause);
      return;
    }
    try {
      timer.execute(() -> checkFiles(cause));
    } catch (RejectedExecutionException _) {
      // The server is closing.
      failureHandler.accept(cause);
    }
  }

  private boolean isMissingLogFile(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(
            cause ->
                cause instanceof NoSuchFileException missing
                    && Path.of(Objects.toString(missing.getFile()))
                        .toAbsolutePath()
                        .normalize()
                        .startsWith(logPath));
  }

  private void checkFiles(@Nullable Throwable logFailure) {
    List<LostFile> lostFiles = watch.findLostFiles();
    if (hasFailed || (lostFiles.isEmpty() && logFailure == null)) {
      return;
    }
    hasFailed = true;
    if (lostFiles.stream().anyMatch(lost -> lost.path().startsWith(statePath))) {
      // DamageRecovery then has the next start replace the state with a peer's.
      failureHandler.accept(new DamagedRecordException(FileWatch.describeLoss(lostFiles)));
      return;
    }
    Throwable failure =
        lostFiles.isEmpty()
            ? Objects.requireNonNull(logFailure)
            : new CommandException(ExitCode.FAILURE, FileWatch.describeLoss(lostFiles));
    try {
      // The commits since the last checkpoint may now exist only in memory.
      ServerCore currentCore = Objects.requireNonNull(core).get();
      currentCore.close().join();
      currentCore.takeCheckpoint();
    } catch (RuntimeException checkpointFailure) {
      failure.addSuppressed(checkpointFailure);
    } finally {
      failureHandler.accept(failure);
    }
  }

  @Override
  public void close() {
    timer.close();
    watch.close();
  }
}
