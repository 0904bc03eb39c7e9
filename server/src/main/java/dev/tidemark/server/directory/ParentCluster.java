package dev.tidemark.server.directory;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.replication.ClusterKind;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.OfflineLog;
import dev.tidemark.server.config.ConfigFile;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.state.ClusterFork;
import dev.tidemark.server.state.ReplicatedState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The cluster from which a {@link SurvivorRecovery} forks. After a recovery whose cluster has not
 * started, it is read from the files which that recovery replaced. So a repetition with other
 * addresses derives the same members as a first run.
 *
 * @param config this server's configuration in that cluster
 * @param lastMembers the last membership in its log, or the configured one if the log has none
 * @param replicated whether it is known to be a replicated cluster
 */
public record ParentCluster(ServerConfig config, List<Member> lastMembers, boolean replicated) {
  public static ParentCluster readFrom(Path configFile, DataDirectory directory)
      throws IOException {
    ServerConfig config = ServerConfig.read(configFile, Map.of());
    ReplicatedState state = directory.getState().readCheckpoint(config.get(Settings.DATABASE_ID));
    if (isPendingFork(config, state) && Files.isDirectory(directory.getRecoveredDirectory())) {
      // The names are times, so the order is from the newest to the oldest.
      List<Path> entries = FileTrees.listEntries(directory.getRecoveredDirectory());
      for (Path former : entries.stream().sorted().toList().reversed()) {
        Path formerConfigFile = former.resolve(ServerConfig.FILE_NAME);
        Path formerLog = former.resolve(directory.getLogDirectory().getFileName());
        if (Files.exists(formerConfigFile) && Files.isDirectory(formerLog)) {
          ServerConfig formerConfig =
              new ServerConfig(configFile, ConfigFile.read(formerConfigFile), Map.of());
          if (!isPendingFork(formerConfig, state)) {
            try (OfflineLog log = DataDirectory.openOfflineLog(formerConfig, formerLog, state)) {
              return createFromLog(formerConfig, log, true);
            }
          }
        }
      }
    }
    try (OfflineLog log = directory.openOfflineLog(config)) {
      return createFromLog(config, log, directory.getIdentity().kind() == ClusterKind.REPLICATED);
    }
  }

  private static boolean isPendingFork(ServerConfig config, ReplicatedState state) {
    return ClusterFork.isPending(config.getClusterId(), state);
  }

  private static ParentCluster createFromLog(
      ServerConfig config, OfflineLog log, boolean replicated) {
    return new ParentCluster(
        config, log.getMembers().isEmpty() ? config.getMembers() : log.getMembers(), replicated);
  }

  /** The log's addresses come first, because the configuration may be outdated. */
  public List<Member> listKnownMembers() {
    return Stream.concat(lastMembers.stream(), config.getMembers().stream()).distinct().toList();
  }
}
