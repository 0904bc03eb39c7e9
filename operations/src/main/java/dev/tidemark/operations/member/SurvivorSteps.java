package dev.tidemark.operations.member;

import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.OfflineLog;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.CertificateAuthority;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.directory.ClusterDirectory;
import dev.tidemark.server.directory.DataDirectory;
import dev.tidemark.server.directory.NewClusterOptions;
import dev.tidemark.server.directory.ParentCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The checks and messages of {@code member recover --servers}, which each survivor runs in place.
 */
record SurvivorSteps(Path configFile, DataDirectory directory, NewClusterOptions options) {
  /** Refuses a directory that cannot be forked, and returns the cluster that it was a member of. */
  ParentCluster readParentCluster() throws IOException {
    if (options.hasSettings()) {
      throw new CommandException(
          ExitCode.USAGE,
          "Without --directory, each server keeps its settings; omit --set, --sites, --tls and --insecure");
    }
    ParentCluster parent = ParentCluster.readFrom(configFile, directory);
    if (!parent.replicated()) {
      throw new CommandException(
          ExitCode.USAGE,
          "%s is not known to belong to a replicated cluster; omit --servers, or add --directory"
              .formatted(directory.getPath()));
    }
    return parent;
  }

  /** Refuses a log that cannot found a cluster. Returns a warning if it is damaged, or else "". */
  String inspectLog(ServerConfig config) throws IOException {
    try (OfflineLog log = directory.openOfflineLog(config)) {
      if (log.isJoining()) {
        throw new CommandException(
            ExitCode.USAGE,
            "The log in %s is empty or has never caught up. Leave this server out of --servers"
                .formatted(directory.getLogDirectory()));
      }
      return log.isComplete()
          ? ""
          : "%nThe log of server %s is damaged or incomplete. The commits from the damage on are lost, unless another survivor has them."
              .formatted(config.getSelf().id());
    }
  }

  /** Returns the authority for the certificates of new servers, or null if none are needed. */
  @Nullable CertificateAuthority findAuthority(ServerConfig config, SurvivingVoters voters)
      throws IOException {
    Path certificates = config.findCertificateDirectory().orElse(null);
    if (certificates == null || voters.newMembers().isEmpty()) {
      return null;
    }
    CertificateAuthority authority =
        options
            .findAuthority()
            .orElseThrow(
                () ->
                    new CommandException(
                        ExitCode.USAGE,
                        "This cluster uses TLS, so the new servers %s need --authority with its current authority"
                            .formatted(
                                voters.newMembers().stream().map(Member::clientAddress).toList())));
    authority.checkIsTrustedBy(certificates);
    return authority;
  }

  /** Returns what the operator does next. {@code former} holds the replaced files. */
  String describeResult(Path former) throws IOException {
    ServerConfig config = ServerConfig.read(configFile, Map.of());
    StringBuilder text =
        new StringBuilder(
            "Server %s now belongs to cluster %s. Its former log and configuration are in %s.%n"
                .formatted(config.getSelf().id(), config.getClusterId(), former));
    text.append(
        config.getMembers().size() == 1
            ? "It is a standalone server; start it."
            : "Run this command on the other survivors, which must print the same cluster, and start every server.");
    ClusterDirectory newServers = new ClusterDirectory(former);
    for (int memberId : newServers.listMemberIds()) {
      text.append(
          ("%nServer %s is new: copy %s to its host, from one survivor only. If another survivor names"
                  + " fewer new servers, this one has missed their addition: follow that one's output instead.")
              .formatted(memberId, newServers.getServerDirectory(memberId)));
    }
    return text.toString();
  }
}
