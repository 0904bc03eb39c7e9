package dev.tidemark.operations.member;

import dev.tidemark.replication.ClusterKind;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.OfflineLog;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.directory.DataDirectory;
import dev.tidemark.server.directory.DirectoryUpgrade;
import dev.tidemark.server.directory.NewClusterOptions;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.transport.Addresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "convert",
    description =
        "Retire a stopped standalone server, and make a replicated cluster of its data at other addresses.")
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
final class ConvertCommand extends OfflineCommand {
  @Mixin private NewClusterOptions cluster;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Where to create server-0, server-1 and so on.")
  private Path targetDirectory;

  @Override
  boolean isBlockedBy(ServerStatus peer) {
    return true;
  }

  @Override
  String execute(ServerConfig config, DataDirectory directory) throws IOException {
    if (!SuccessorCluster.formatInterruptionReason(targetDirectory)
        .equals(directory.getIdentity().retirementReason())) {
      directory.getIdentity().checkNotRetired(directory.getPath());
    }
    checkNewMembers(config.getSelf());
    try (OfflineLog log = directory.openOfflineLog(config)) {
      checkSource(config, directory, log);
      return new SuccessorCluster(targetDirectory, cluster, /* dataLossAccepted= */ false)
          .createFrom(getConfigFile(), config, directory, log, () -> {});
    }
  }

  private void checkNewMembers(Member retired) {
    List<Member> members = cluster.createMembers();
    if (!ClusterKind.REPLICATED.allowsMembers(members)) {
      throw new CommandException(
          ExitCode.USAGE,
          "--servers: a replicated cluster needs 3 to 5 servers, not " + members.size());
    }
    InetSocketAddress retiredAddress = Addresses.resolve(retired.clientAddress());
    // An old disk of the retired server would serve the clients that are given only this address.
    if (members.stream()
        .anyMatch(member -> Addresses.resolve(member.clientAddress()).equals(retiredAddress))) {
      throw new CommandException(
          ExitCode.USAGE,
          "--servers: %s is the address of the retired server; use another host or port"
              .formatted(retired.clientAddress()));
    }
  }

  /** Accepts only a server that holds every saved commit of its cluster. */
  private static void checkSource(ServerConfig config, DataDirectory directory, OfflineLog log)
      throws IOException {
    ClusterKind kind = directory.getIdentity().kind();
    if (kind == ClusterKind.REPLICATED || ClusterKind.REPLICATED.allowsMembers(log.getMembers())) {
      throw new CommandException(
          ExitCode.USAGE, directory.getPath() + " already belongs to a replicated cluster");
    }
    if (!log.isComplete()) {
      throw new CommandException(
          ExitCode.CORRUPTION,
          "The log in %s is empty, missing or damaged, or a copy; use 'tidemark restore' or 'tidemark member recover'"
              .formatted(directory.getLogDirectory()));
    }
    if (kind == null) {
      // Of the one or two voters that release 0.1 allowed, each holds every commit.
      DirectoryUpgrade.checkHasLastMembership(config, log);
      if (log.getMembers().stream()
          .noneMatch(member -> member.id() == config.getSelf().id() && member.voter())) {
        throw new CommandException(
            ExitCode.USAGE,
            "Server %s is no voter and may lack commits; convert the last primary"
                .formatted(config.getSelf().id()));
      }
    }
  }
}
