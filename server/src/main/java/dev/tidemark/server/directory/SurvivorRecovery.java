package dev.tidemark.server.directory;

import dev.tidemark.base.io.DurableFiles;
import dev.tidemark.base.io.FileTrees;
import dev.tidemark.protocol.Tids;
import dev.tidemark.replication.ClusterKind;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.OfflineLog;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.CertificateAuthority;
import dev.tidemark.server.config.ConfigFile;
import dev.tidemark.server.config.PrivateFiles;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.state.ClusterFork;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.FileChangeLog;
import dev.tidemark.storage.segment.ExportInspector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves a stopped member of a replicated cluster into a {@link ClusterFork}. It replaces the log
 * and the configuration, and opens no store. Both are staged first. The directory's retirement then
 * commits the change, after which a repeated run only completes the installation.
 */
public final class SurvivorRecovery {
  static final String INTERRUPTION_REASON =
      "'tidemark member recover --servers' was interrupted; run it again";

  private final Path configFile;
  private final DataDirectory directory;
  private final Path staging;
  private final Path stagedLog;
  private final Path stagedConfig;

  public SurvivorRecovery(Path configFile, DataDirectory directory) {
    this.configFile = configFile;
    this.directory = directory;
    staging = directory.getRecoveredDirectory().resolve("fork");
    stagedLog = staging.resolve("new-log");
    stagedConfig = staging.resolve("new-" + ServerConfig.FILE_NAME);
  }

  /** Returns whether an interrupted run has left only {@link #installFork} to do. */
  public boolean isCommitted() {
    return INTERRUPTION_REASON.equals(directory.getIdentity().retirementReason());
  }

  /**
   * Stages the fork with the voters {@code members}, and commits it.
   *
   * @param formerMembers the members of the old cluster, this server included
   * @param authority issues the certificates of members that are not among those
   * @param beforeRetirement runs before the first change to the directory, and may refuse it
   */
  public void commitFork(
      List<Member> members,
      List<Member> formerMembers,
      @Nullable CertificateAuthority authority,
      Runnable beforeRetirement)
      throws IOException {
    ServerConfig config = ServerConfig.read(configFile, Map.of());
    ConfigFile content = createConfigFile(config, members, formerMembers);
    ServerConfig forkConfig = new ServerConfig(configFile, content, Map.of());
    limitStateToLog(config);
    FileTrees.deleteTree(staging);
    try {
      DurableFiles.copyFile(configFile, staging.resolve(ServerConfig.FILE_NAME));
      PrivateFiles.writeText(stagedConfig, content.formatToml());
      for (Member member : members) {
        if (formerMembers.stream().noneMatch(member::isSameServer)) {
          new ClusterDirectory(staging)
              .createEmptyServer(content.settings(), member, members, authority);
        }
      }
      try (OfflineLog log = directory.openOfflineLog(config)) {
        log.writeFork(forkConfig.createLogSettings(stagedLog, ClusterKind.REPLICATED, false, null));
      }
      DurableFiles.syncDirectory(staging);
      beforeRetirement.run();
    } catch (IOException | RuntimeException failure) {
      FileTrees.deleteTree(staging);
      throw failure;
    }
    directory.retire(INTERRUPTION_REASON);
  }

  /**
   * Ensures that neither the store nor the change log has a commit that the intact log lacks: the
   * fork would assign other entries to those indexes. The replay restores the records that this
   * discards, so a later refusal has lost nothing.
   */
  private void limitStateToLog(ServerConfig config) throws IOException {
    long logTid = HistoryEnd.readFrom(config, directory).tid();
    StateDirectory state = directory.getState();
    long storedTid;
    try {
      storedTid =
          Math.max(
              ExportInspector.readLastTid(state.getObjectsDirectory()),
              FileChangeLog.readSyncedTid(state.disk(), state.getChangesDirectory()));
    } catch (DamagedRecordException | NoSuchFileException _) {
      // The server replaces such a state with a copy of another survivor's.
      return;
    }
    if (storedTid > logTid) {
      throw new CommandException(
          ExitCode.USAGE,
          ("Server %s has stored commits up to TID %s, but its log is intact only up to TID %s."
                  + " Leave it out of --servers, or run this command without --servers, which keeps"
                  + " its store's commits. Nothing was changed")
              .formatted(config.getSelf().id(), storedTid, logTid));
    }
    FileChangeLog.discardUnsyncedRecords(state.disk(), state.getChangesDirectory());
  }

  /** Installs the committed fork, and returns the directory with the former files. */
  public Path installFork() throws IOException {
    if (Files.exists(stagedLog)) {
      Path log = directory.getLogDirectory();
      if (Files.exists(log)) {
        DurableFiles.moveAtomically(log, staging.resolve(log.getFileName()));
      }
      DurableFiles.moveAtomically(stagedLog, log);
    }
    if (Files.exists(stagedConfig)) {
      PrivateFiles.writeText(configFile, Files.readString(stagedConfig));
      Files.delete(stagedConfig);
    }
    Path former = directory.getRecoveredDirectory();
    if (Files.exists(staging)) {
      former = former.resolve(Long.toString(Tids.fromInstant(Instant.now())));
      DurableFiles.moveAtomically(staging, former);
    }
    directory.assignToCluster(ServerConfig.read(configFile, Map.of()));
    return former;
  }

  private ConfigFile createConfigFile(
      ServerConfig config, List<Member> members, List<Member> formerMembers) throws IOException {
    // The configured ID may be that of an earlier run with other members, which never started.
    UUID parentId =
        directory.getState().readCheckpoint(config.get(Settings.DATABASE_ID)).findClusterId();
    if (parentId == null) {
      throw new CommandException(
          ExitCode.USAGE,
          "%s holds no data. Recover another server first, and start this one as an empty member"
              .formatted(directory.getPath()));
    }
    UUID clusterId = ClusterFork.deriveClusterId(parentId, members);
    if (clusterId.equals(config.getClusterId())) {
      throw new CommandException(
          ExitCode.USAGE,
          "Server %s already belongs to the recovered cluster %s; start it. Nothing was changed"
              .formatted(config.getSelf().id(), clusterId));
    }
    List<Member> others =
        Stream.concat(formerMembers.stream(), config.getMembers().stream())
            .filter(member -> !member.isSameServer(config.getSelf()))
            .toList();
    Map<String, String> settings = new TreeMap<>(ConfigFile.read(configFile).settings());
    settings.put(Settings.CLUSTER_ID.name(), clusterId.toString());
    config
        .get(Settings.SUPERSEDED_SERVERS)
        .removeCluster(clusterId)
        .addMembers(config.getClusterId(), others)
        .writeSetting(settings::put);
    return ConfigFile.create(settings, members);
  }
}
