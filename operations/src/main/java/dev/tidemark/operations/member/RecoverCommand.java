package dev.tidemark.operations.member;

import dev.tidemark.replication.microraft.OfflineLog;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.node.DataDirectory;
import dev.tidemark.server.node.InPlaceRecovery;
import dev.tidemark.server.node.NewClusterOptions;
import dev.tidemark.server.node.ServerStatus;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "recover",
    description =
        "After the permanent loss of a majority, or damage to a standalone server's log, make a new cluster of one stopped server's data. May lose saved commits.")
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
final class RecoverCommand extends OfflineCommand {
  private static final String RISK =
      "Saved commits that this server had not received, or that follow damage in its log or a write of a damaged map node, are lost."
          + " If the other servers ever start again with their data, they form a second cluster.";

  @Mixin private DataLossOption dataLoss;
  @Mixin private NewClusterOptions cluster;

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description =
          "Where to create the cluster of --servers. Without it, this server becomes standalone.")
  private @Nullable Path targetDirectory;

  @Override
  boolean isBlockedBy(ServerStatus peer) {
    return true;
  }

  @Override
  String execute(ServerConfig config, DataDirectory directory) throws IOException {
    if (targetDirectory == null ? cluster.hasOptions() : !cluster.hasServers()) {
      throw new CommandException(
          ExitCode.USAGE, "A cluster in a new directory needs both --directory and --servers");
    }
    dataLoss.checkAccepted(RISK, config, directory);
    if (targetDirectory == null) {
      Path formerFiles = InPlaceRecovery.recoverServer(getConfigFile(), directory);
      return ("Server %s is now a standalone server; start it, and give clients only its address."
              + " Its former log, state and configuration are in %s.")
          .formatted(config.getSelf().id(), formerFiles);
    }
    try (OfflineLog log = directory.openOfflineLog(config)) {
      return new SuccessorCluster(targetDirectory, cluster, /* dataLossAccepted= */ true)
          .createFrom(getConfigFile(), config, directory, log);
    }
  }
}
