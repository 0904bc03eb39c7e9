package dev.tidemark.operations.member;

import dev.tidemark.replication.ClusterKind;
import dev.tidemark.replication.microraft.MicroRaftLog;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.directory.DataDirectory;
import dev.tidemark.server.state.FormatLevels;
import dev.tidemark.server.status.ServerStatus;
import java.io.IOException;
import java.nio.file.Files;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "trust-disk",
    description =
        "Let a stopped server vote at its next start without proof that its disk is current. May lose saved commits.")
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
final class TrustDiskCommand extends OfflineCommand {
  private static final String RISK =
      "If this disk was restored from a snapshot or an old copy, or lost synced writes, saved commits may be lost."
          + " If it is the disk that this server last wrote, nothing is lost."
          + " Prefer to start an empty server with the missing voter's configuration at its address, which needs no override.";

  @Mixin private DataLossOption dataLoss;

  @Override
  boolean isBlockedBy(ServerStatus peer) {
    return peer.serving();
  }

  @Override
  String execute(ServerConfig config, DataDirectory directory) throws IOException {
    directory.getIdentity().checkNotRetired(directory.getPath());
    if (directory.getIdentity().kind() == ClusterKind.STANDALONE) {
      throw new CommandException(
          ExitCode.USAGE,
          "A standalone server needs no verification. If it refuses its log, use 'tidemark member recover'");
    }
    if (!Files.isDirectory(directory.getLogDirectory())) {
      throw new CommandException(
          ExitCode.USAGE,
          directory.getPath() + " has no log; use another server or 'tidemark member recover'");
    }
    dataLoss.checkAccepted(RISK, config, directory);
    directory.upgradeIdentity(config);
    directory.getFormatGate().enterLevel(FormatLevels.MIN);
    ClusterKind kind = directory.getClusterKind();
    MicroRaftLog.trustDisk(
        config.createLogSettings(directory.getLogDirectory(), kind, false, null));
    return "Server "
        + config.getSelf().id()
        + " counts as verified at its next start. Start it before its host reboots.";
  }
}
