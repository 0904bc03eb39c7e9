package dev.tidemark.operations.member;

import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.OfflineLog;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.CertificateAuthority;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.config.SupersededServers;
import dev.tidemark.server.directory.DataDirectory;
import dev.tidemark.server.directory.InPlaceRecovery;
import dev.tidemark.server.directory.NewClusterOptions;
import dev.tidemark.server.directory.ParentCluster;
import dev.tidemark.server.directory.SurvivorRecovery;
import dev.tidemark.server.status.ServerStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "recover",
    description =
        "After the permanent loss of a majority, or damage to a standalone server's log, make a new cluster of stopped servers' data. May lose saved commits.")
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
final class RecoverCommand extends OfflineCommand {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoverCommand.class);
  private static final String SECOND_CLUSTER_RISK =
      " The other servers must stay down until this command ends. If they are only unreachable, they remain a second cluster until the new one reaches and retires them.";
  private static final String RISK =
      "Saved commits that this server had not received, or that follow damage in its log or a write of a damaged map node, are lost."
          + SECOND_CLUSTER_RISK;
  private static final String SURVIVORS_RISK =
      " Saved commits that no survivor had received are lost." + SECOND_CLUSTER_RISK;

  /** Shortens the wait to the survivor's {@link Settings#MARKER_EXPIRY}. Only tests can set it. */
  private final boolean usesShortWait;

  @Mixin private DataLossOption dataLoss;
  @Mixin private NewClusterOptions cluster;
  @Mixin private DiscardedVotersOption discardedVoters;

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description =
          "Where to create the cluster of --servers from this server's data. Without it, the survivors in --servers keep their stores, and each runs this command. Without both, this server becomes standalone.")
  private @Nullable Path targetDirectory;

  RecoverCommand() {
    this(/* usesShortWait= */ false);
  }

  RecoverCommand(boolean usesShortWait) {
    this.usesShortWait = usesShortWait;
  }

  @Override
  boolean isBlockedBy(ServerStatus peer) {
    return true;
  }

  @Override
  boolean isBlockedByRefusal() {
    return true;
  }

  @Override
  String execute(ServerConfig config, DataDirectory directory) throws IOException {
    if (targetDirectory == null && cluster.hasServers()) {
      return recoverSurvivor(config, directory);
    }
    if (targetDirectory == null ? cluster.hasOptions() : !cluster.hasServers()) {
      throw new CommandException(
          ExitCode.USAGE, "A cluster in a new directory needs both --directory and --servers");
    }
    dataLoss.checkAccepted(RISK, config, directory);
    List<Member> lostMembers = listLostMembers(config, directory);
    if (lostMembers.isEmpty()) {
      return createSuccessor(config, directory, lostMembers, () -> {});
    }
    if (!directory.hasInterruptedRecovery()) {
      discardedVoters.checkRemainingVoters(
          ParentCluster.readFrom(getConfigFile(), directory).lastMembers(),
          Set.of(config.getSelf().id()));
    }
    checkAuthority(config);
    try (MarkerExpiryWait wait = startExpiryWait(config, lostMembers)) {
      return createSuccessor(config, directory, lostMembers, wait::waitForExpiry);
    }
  }

  private String recoverSurvivor(ServerConfig config, DataDirectory directory) throws IOException {
    SurvivorRecovery recovery = new SurvivorRecovery(getConfigFile(), directory);
    SurvivorSteps steps = new SurvivorSteps(getConfigFile(), directory, cluster);
    String damageWarning = "";
    if (!recovery.isCommitted()) {
      ParentCluster parent = steps.readParentCluster();
      damageWarning = steps.inspectLog(config);
      List<Member> formerMembers = parent.listKnownMembers();
      SurvivingVoters voters =
          SurvivingVoters.selectVoters(cluster.createMembers(), formerMembers, config.getSelf());
      CertificateAuthority authority = steps.findAuthority(config, voters);
      dataLoss.checkAccepted(
          voters.describeMembers() + SURVIVORS_RISK + damageWarning, config, directory);
      discardedVoters.checkRemainingVoters(parent.lastMembers(), voters.listSurvivorIds());
      try (MarkerExpiryWait wait = startExpiryWait(parent.config(), formerMembers)) {
        recovery.commitFork(voters.members(), formerMembers, authority, wait::waitForExpiry);
      }
    }
    return steps.describeResult(recovery.installFork()) + damageWarning;
  }

  private MarkerExpiryWait startExpiryWait(ServerConfig config, List<Member> members) {
    // The members that are down may have any expiry up to the default.
    Duration expiry =
        usesShortWait ? config.get(Settings.MARKER_EXPIRY) : LogSettings.DEFAULT_MARKER_EXPIRY;
    LOGGER.info(
        "Checking for {} s that the other members stay down, so that their disk markers expire",
        expiry.toSeconds());
    return new MarkerExpiryWait(expiry, () -> checkPeers(config, members));
  }

  /** The superseded servers accept the successor's request to retire only from their authority. */
  private void checkAuthority(ServerConfig config) throws IOException {
    Path certificates = config.findCertificateDirectory().orElse(null);
    if (targetDirectory == null || certificates == null) {
      return;
    }
    cluster
        .findAuthority()
        .orElseThrow(
            () ->
                new CommandException(
                    ExitCode.USAGE,
                    "This cluster uses TLS, so --directory needs --authority with its current"
                        + " authority; otherwise the new servers could not retire the old ones. If"
                        + " the authority's key is lost, recover without --directory, and then run"
                        + " 'tidemark member convert'. Nothing was changed"))
        .checkIsTrustedBy(certificates);
  }

  /** {@code beforeRetirement} may refuse the recovery, which then changes nothing. */
  private String createSuccessor(
      ServerConfig config,
      DataDirectory directory,
      List<Member> lostMembers,
      Runnable beforeRetirement)
      throws IOException {
    SupersededServers superseded =
        config.get(Settings.SUPERSEDED_SERVERS).addMembers(config.getClusterId(), lostMembers);
    if (targetDirectory == null) {
      Path formerFiles =
          InPlaceRecovery.recoverServer(getConfigFile(), directory, superseded, beforeRetirement);
      return ("Server %s is now a standalone server; start it, and give clients only its address."
              + " Its former log, state and configuration are in %s.")
          .formatted(config.getSelf().id(), formerFiles);
    }
    cluster.setSupersededServers(superseded);
    try (OfflineLog log = directory.openOfflineLog(config)) {
      return new SuccessorCluster(targetDirectory, cluster, /* dataLossAccepted= */ true)
          .createFrom(getConfigFile(), config, directory, log, beforeRetirement);
    }
  }

  /**
   * Returns the other members in {@code config} and in the log. A configuration without other
   * members, or with addresses that differ from the log's, belongs to a copy that is read beside
   * its running cluster, and the result is empty.
   */
  private static List<Member> listLostMembers(ServerConfig config, DataDirectory directory)
      throws IOException {
    if (config.getMembers().size() == 1) {
      return List.of();
    }
    List<Member> members = new ArrayList<>(config.getMembers());
    if (!directory.hasInterruptedRecovery()) {
      try (OfflineLog log = directory.openOfflineLog(config)) {
        members.addAll(log.getMembers());
      }
    }
    Member self = config.getSelf();
    members.removeIf(self::isSameServer);
    return members.stream().anyMatch(member -> member.id() == self.id()) ? List.of() : members;
  }
}
