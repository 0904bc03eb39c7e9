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
import dev.tidemark.server.node.SuccessorState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** A new cluster directory that is made from a stopped server's files, and retires that server. */
record SuccessorCluster(Path path, NewClusterOptions options, boolean dataLossAccepted) {
  private static final String STAGING_DIRECTORY = ".converting";

  /** Creates the cluster with the settings of {@code configFile}, and returns what to do next. */
  String createFrom(Path configFile, ServerConfig config, DataDirectory source, OfflineLog log)
      throws IOException {
    ClusterDirectory layout = new ClusterDirectory(path);
    ClusterDirectory staging = new ClusterDirectory(layout.path().resolve(STAGING_DIRECTORY));
    options.inheritSettings(configFile);
    PrivateFiles.createDirectoryIfMissing(layout.path());
    try (DirectoryLock _ = DirectoryLock.acquire(layout.path())) {
      layout.checkNoUnfinishedRestore();
      if (!layout.listMemberIds().isEmpty()
          || Files.exists(layout.getRestoredState().path())
          || Files.exists(layout.getAuthorityDirectory())) {
        throw new CommandException(
            ExitCode.IN_USE, layout.path() + " already holds a cluster; nothing was changed");
      }
      long lastTid;
      try {
        FileTrees.deleteTree(staging.path());
        PrivateFiles.createDirectory(staging.path());
        lastTid =
            SuccessorState.build(config, source, log, staging.getRestoredState(), dataLossAccepted);
        options.initialize(staging, config.get(Settings.DATABASE_ID));
        try (Stream<Path> entries = Files.list(staging.path())) {
          for (Path entry : entries.toList()) {
            DurableFiles.moveAtomically(entry, layout.path().resolve(entry.getFileName()));
          }
        }
      } finally {
        FileTrees.deleteTree(staging.path());
      }
      source.retire("the cluster in " + layout.path() + " was made from it");
      return ("Created a cluster with the commits through TID %s in %s, and retired %s. Copy each"
              + " server-N to its host and run: tidemark server --config server-N")
          .formatted(lastTid, layout.path(), source.getPath());
    }
  }
}
