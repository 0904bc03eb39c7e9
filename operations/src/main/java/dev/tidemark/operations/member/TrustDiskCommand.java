package dev.tidemark.operations.member;

import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.microraft.MicroRaftLog;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.node.DataDirectory;
import dev.tidemark.server.node.ServerStatus;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "trust-disk",
    description =
        "Let a stopped server vote at its next start without proof that its disk is current. May lose saved commits.")
final class TrustDiskCommand extends OfflineCommand {
  @Override
  String describeRisk() {
    return "If this disk was restored from a snapshot or an old copy, or lost synced writes, saved commits may be lost."
        + " If it is the disk that this server last wrote, nothing is lost.";
  }

  @Override
  boolean isBlockedBy(ServerStatus peer) {
    return peer.serving();
  }

  @Override
  String execute(
      ServerConfig config, DataDirectory directory, LogSettings log, LogPosition checkpoint)
      throws IOException {
    MicroRaftLog.trustDisk(log);
    return "Server "
        + config.getSelf().id()
        + " counts as verified at its next start. Start it before its host reboots.";
  }
}
