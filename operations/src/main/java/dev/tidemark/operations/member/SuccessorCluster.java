package dev.tidemark.operations.member;

import dev.tidemark.protocol.io.DurableFiles;
import dev.tidemark.protocol.io.FileTrees;
import dev.tidemark.replication.microraft.OfflineLog;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.PrivateFiles;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.node.ClusterDirectory;
import dev.tidemark.server.node.DataDirectory;
import dev.tidemark.server.node.DirectoryLock;
import dev.tidemark.server.node.NewClusterOptions;
import dev.tidemark.server.node.StateDirectory;
import dev.tidemark.server.node.SuccessorState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A new cluster directory that is made from a stopped server's files, and retires that server. */
record SuccessorCluster(Path path, NewClusterOptions options, boolean dataLossAccepted) {
  private static final String STAGING_DIRECTORY = ".converting";

  /** Creates the cluster with the settings of {@code configFile}, and returns what to do next. */
  String createFrom(Path configFile, ServerConfig config, DataDirectory source, OfflineLog log)
      throws IOException {
    ClusterDirectory layout = new ClusterDirectory(path);
    StateDirectory staging = new StateDirectory(layout.path().resolve(STAGING_DIRECTORY));
    options.inheritSettings(configFile);
    PrivateFiles.createDirectoryIfMissing(layout.path());
    try (DirectoryLock _ = DirectoryLock.acquire(layout.path())) {
      if (!layout.listMemberIds().isEmpty() || Files.exists(layout.getRestoredState().path())) {
        throw new CommandException(
            ExitCode.IN_USE, layout.path() + " already holds a cluster; nothing was changed");
      }
      long lastTid;
      try {
        lastTid = SuccessorState.build(config, source, log, staging, dataLossAccepted);
        DurableFiles.moveAtomically(staging.path(), layout.getRestoredState().path());
        options.initialize(layout, config.get(Settings.DATABASE_ID));
      } finally {
        FileTrees.deleteTree(staging.path());
        FileTrees.deleteTree(layout.getRestoredState().path());
      }
      source.retire("the cluster in " + layout.path() + " was made from it");
      return ("Created a cluster with the commits through TID %s in %s, and retired %s. Copy each"
              + " server-N to its host and run: tidemark server --config server-N")
          .formatted(lastTid, layout.path(), source.getPath());
    }
  }
}
