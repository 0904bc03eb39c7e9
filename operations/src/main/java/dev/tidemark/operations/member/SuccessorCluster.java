package dev.tidemark.operations.member;

import dev.tidemark.replication.microraft.OfflineLog;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.PrivateFiles;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.directory.ClusterDirectory;
import dev.tidemark.server.directory.DataDirectory;
import dev.tidemark.server.directory.DirectoryLock;
import dev.tidemark.server.directory.NewClusterOptions;
import dev.tidemark.server.directory.StagedCluster;
import dev.tidemark.server.directory.SuccessorState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A new cluster directory that is made from a stopped server's files, and retires that server. */
record SuccessorCluster(Path path, NewClusterOptions options, boolean dataLossAccepted) {
  private static final String STAGING_DIRECTORY = ".converting";

  /** Returns the source's retirement reason until the cluster in {@code target} is installed. */
  static String formatInterruptionReason(Path target) {
    return "the creation of a cluster in %s from it was interrupted; run that command again"
        .formatted(new ClusterDirectory(target).path());
  }

  /**
   * Creates the cluster with the settings of {@code configFile}, and returns what to do next.
   *
   * @param beforeRetirement runs before the first change to {@code source}, and may refuse it
   */
  String createFrom(
      Path configFile,
      ServerConfig config,
      DataDirectory source,
      OfflineLog log,
      Runnable beforeRetirement)
      throws IOException {
    ClusterDirectory layout = new ClusterDirectory(path);
    options.inheritSettings(configFile);
    StagedCluster staged =
        new StagedCluster(layout, layout.path().resolve(STAGING_DIRECTORY), options);
    PrivateFiles.createDirectoryIfMissing(layout.path());
    try (DirectoryLock _ = DirectoryLock.acquire(layout.path())) {
      layout.checkNoUnfinishedRestore();
      // The source may have committed since an interrupted run, so nothing of that run is used.
      List<Path> interruptedEntries = staged.listInterruptedEntries();
      if (interruptedEntries.isEmpty()
          && (!layout.listMemberIds().isEmpty()
              || Files.exists(layout.getRestoredState().path())
              || Files.exists(layout.getAuthorityDirectory()))) {
        throw new CommandException(
            ExitCode.IN_USE, layout.path() + " already holds a cluster; nothing was changed");
      }
      long lastTid;
      List<Path> stagedEntries;
      staged.beginStaging(/* keepMarker= */ false);
      try {
        lastTid = SuccessorState.build(config, source, log, staged.getState(), dataLossAccepted);
        beforeRetirement.run();
        staged.createServers(config.get(Settings.DATABASE_ID));
        stagedEntries = staged.listStagedEntries(interruptedEntries);
      } catch (IOException | RuntimeException failure) {
        staged.discardStaging(failure);
        throw failure;
      }
      // The source is retired first, so that no crash leaves both clusters able to start.
      source.retire(formatInterruptionReason(path));
      staged.installEntries(stagedEntries, interruptedEntries);
      source.retire("the cluster in " + layout.path() + " was made from it");
      staged.completeStaging();
      return ("Created a cluster with the commits through TID %s in %s, and retired %s. Copy each"
              + " server-N to its host and run: tidemark server --config server-N")
          .formatted(lastTid, layout.path(), source.getPath());
    }
  }
}
