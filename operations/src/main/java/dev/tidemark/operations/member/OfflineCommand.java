package dev.tidemark.operations.member;

import dev.tidemark.protocol.transport.ControlClient;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.microraft.MicroRaftLog;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.node.DataDirectory;
import dev.tidemark.server.node.ServerStatus;
import dev.tidemark.server.state.ReplicatedState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that overrides a safety rule on a stopped server, and so may lose saved commits. */
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
abstract class OfflineCommand implements Callable<Integer> {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

  record Result(String message) {}

  @Mixin private OutputOptions output;

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The stopped server's tidemark.toml, or its directory.")
  private Path configPath;

  @Option(
      names = "--accept-data-loss",
      description = "Proceed. Without it, the command only states the risk.")
  private boolean riskAccepted;

  abstract String describeRisk();

  /** Changes the locked directory, and returns what the operator does next. */
  abstract String execute(
      ServerConfig config, DataDirectory directory, LogSettings log, LogPosition checkpoint)
      throws IOException;

  /** Returns whether the command must not run while a member is in this state. */
  abstract boolean isBlockedBy(ServerStatus peer);

  @Override
  public final Integer call() throws IOException {
    ServerConfig config =
        ServerConfig.read(
            Files.isDirectory(configPath) ? configPath.resolve(ServerConfig.FILE_NAME) : configPath,
            Map.of());
    try (DataDirectory directory = DataDirectory.open(config)) {
      checkPeers(config);
      ReplicatedState checkpoint =
          directory.getState().readCheckpoint(config.get(Settings.DATABASE_ID));
      LogSettings log = config.createLogSettings(directory.getLogDirectory(), false, null);
      // A founder may diverge before its first checkpoint, and its log then holds every commit.
      if (!Files.isDirectory(directory.getLogDirectory())
          || (checkpoint.getLastTid() == 0 && !MicroRaftLog.isDiverged(log))) {
        throw new CommandException(
            ExitCode.USAGE,
            directory.getPath()
                + " has no checkpoint or no log; use another server or 'tidemark restore'");
      }
      if (!riskAccepted) {
        throw new CommandException(
            ExitCode.USAGE,
            "%s%nThis server's checkpoint is at TID %s, and its log may hold more. Nothing was changed; to proceed, add --accept-data-loss."
                .formatted(describeRisk(), checkpoint.getLastTid()));
      }
      String message = execute(config, directory, log, checkpoint.getPosition());
      output.printResult(new Result(message), () -> message);
      return ExitCode.SUCCESS.getCode();
    }
  }

  private void checkPeers(ServerConfig config) {
    var credentials =
        ConnectionOptions.loadCredentials(config.findCertificateDirectory().orElse(null));
    for (ServerStatus peer :
        ServerStatus.fetchAll(
                config.getMembers(),
                config.get(Settings.DATABASE_ID),
                address -> ControlClient.connect(address, credentials, STATUS_TIMEOUT))
            .values()) {
      if (isBlockedBy(peer)) {
        throw new CommandException(
            ExitCode.IN_USE,
            peer.serving()
                ? "Server "
                    + peer.memberId()
                    + " is serving, so the cluster has a majority; start this server normally"
                : "Server "
                    + peer.memberId()
                    + " is running, at TID "
                    + peer.lastTid()
                    + "; stop every server first");
      }
    }
  }
}
