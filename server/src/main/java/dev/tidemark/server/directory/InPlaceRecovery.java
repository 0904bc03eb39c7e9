package dev.tidemark.server.directory;

import dev.tidemark.base.io.DurableFiles;
import dev.tidemark.base.io.FileTrees;
import dev.tidemark.protocol.Tids;
import dev.tidemark.replication.microraft.OfflineLog;
import dev.tidemark.server.config.ConfigFile;
import dev.tidemark.server.config.PrivateFiles;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.config.SupersededServers;
import dev.tidemark.server.state.ReplicatedState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Turns a stopped server into a new standalone cluster of its data, and keeps its former log, state
 * and configuration under {@code recovered/}. The directory is retired while its parts do not
 * match, so an interrupted recovery cannot be served, and running it again completes it.
 */
public final class InPlaceRecovery {
  private InPlaceRecovery() {}

  /**
   * Recovers {@code directory}, and returns where its former files are.
   *
   * @param beforeRetirement runs before the first change to {@code directory}, and may refuse it
   */
  public static Path recoverServer(
      Path configFile,
      DataDirectory directory,
      SupersededServers superseded,
      Runnable beforeRetirement)
      throws IOException {
    ServerConfig config = ServerConfig.read(configFile, Map.of());
    Path recovered = directory.getRecoveredDirectory();
    StateDirectory finished = directory.getFinishedRecoveryState();
    if (!Files.exists(finished.path())) {
      StateDirectory unfinished = new StateDirectory(recovered.resolve("unfinished-state"));
      try {
        try (OfflineLog log = directory.openOfflineLog(config)) {
          SuccessorState.build(config, directory, log, unfinished, /* dataLossAccepted= */ true);
        }
        beforeRetirement.run();
        directory.retire("'tidemark member recover' was interrupted; run it again");
        DurableFiles.moveAtomically(unfinished.path(), finished.path());
      } finally {
        FileTrees.deleteTree(unfinished.path());
      }
    }
    Path former = recovered.resolve(Long.toString(Tids.fromInstant(Instant.now())));
    DurableFiles.copyFile(configFile, former.resolve(ServerConfig.FILE_NAME));
    for (Path part : List.of(directory.getLogDirectory(), directory.getState().path())) {
      if (Files.exists(part)) {
        DurableFiles.moveAtomically(part, former.resolve(part.getFileName()));
      }
    }
    rewriteConfig(
        configFile, config, finished.readCheckpoint(config.get(Settings.DATABASE_ID)), superseded);
    DurableFiles.moveAtomically(finished.path(), directory.getState().path());
    DataDirectory.createForBootstrap(ServerConfig.read(configFile, Map.of()));
    return former;
  }

  private static void rewriteConfig(
      Path configFile, ServerConfig config, ReplicatedState state, SupersededServers superseded)
      throws IOException {
    Map<String, String> settings = new TreeMap<>(ConfigFile.read(configFile).settings());
    settings.put(Settings.CLUSTER_ID.name(), state.getClusterIdentity().clusterId().toString());
    superseded.writeSetting(settings::put);
    PrivateFiles.writeText(
        configFile, ConfigFile.create(settings, List.of(config.getSelf().toVoter())).formatToml());
  }
}
