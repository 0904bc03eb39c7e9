package dev.tidemark.server.directory;

import dev.tidemark.replication.ClusterKind;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.OfflineLog;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.ServerConfig;
import java.io.IOException;
import java.util.List;

/**
 * Decides the cluster kind of a data directory of release 0.1, in which any membership was valid.
 */
public final class DirectoryUpgrade {
  private DirectoryUpgrade() {}

  static ClusterKind selectKind(ServerConfig config, DataDirectory directory) throws IOException {
    try (OfflineLog log = directory.openOfflineLog(config)) {
      // A joining server's log may still be at a membership from before the cluster grew.
      boolean hasMembership = !log.getMembers().isEmpty() && !log.isJoining();
      if (!hasMembership && !directory.isBootstrapPending() && config.getMembers().size() > 1) {
        return ClusterKind.REPLICATED;
      }
      List<Member> members = hasMembership ? log.getMembers() : config.getMembers();
      if (ClusterKind.REPLICATED.allowsMembers(members)) {
        return ClusterKind.REPLICATED;
      }
      // An empty log is no evidence of a rollback; a standalone server refuses it as damaged.
      if (hasMembership) {
        checkHasLastMembership(config, log);
      }
      if (members.size() == 1 && members.getFirst().id() == config.getSelf().id()) {
        return ClusterKind.STANDALONE;
      }
      throw new CommandException(
          ExitCode.USAGE,
          ("The cluster of %s has %s voters among %s members, and a replicated cluster needs at"
                  + " least %s voters. Stop all its servers, and run 'tidemark member convert' on"
                  + " its last primary")
              .formatted(
                  directory.getPath(),
                  members.stream().filter(Member::voter).count(),
                  members.size(),
                  ClusterKind.MIN_VOTER_COUNT));
    }
  }

  /** Refuses a log from before a membership that release 0.1 recorded on this machine. */
  public static void checkHasLastMembership(ServerConfig config, OfflineLog log)
      throws IOException {
    if (log.hasLaterMembership(config.getMembershipFile())) {
      throw new CommandException(
          ExitCode.USAGE,
          ("The data directory %s is older than a membership that this machine has seen. To rejoin"
                  + " the cluster, move it aside, create it empty and list the current [[members]] in"
                  + " the configuration. If the other members are gone for good, run 'tidemark member"
                  + " recover'")
              .formatted(config.getDataDirectory()));
    }
  }
}
