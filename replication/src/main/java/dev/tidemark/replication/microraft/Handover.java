package dev.tidemark.replication.microraft;

import dev.tidemark.replication.LogListener;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.microraft.peer.PeerMessage.Health;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a leader that is alive but sick, which no election would do. Each rule compares it with
 * its followers, so what slows all servers alike finds no successor. It belongs to the Raft thread.
 */
final class Handover {
  private static final Logger LOG = LoggerFactory.getLogger(Handover.class);

  /** A disk is slow if its writes take this long, and this many times as long as a follower's. */
  private static final int SLOW_WRITE_MICROS = 20_000;

  private static final int SLOW_WRITE_FACTOR = 8;

  /** Health reports arrive late, so a difference counts once this many checks in a row show it. */
  private static final int CONFIRMING_CHECK_COUNT = 2;

  /** Outlasts the time for which a server still counts as current after its last request. */
  private static final int PROBATION_CHECK_COUNT = 25;

  private static final Comparator<Health> BEST_FIRST =
      Comparator.comparing(Health::lacksDiskSpace).thenComparingInt(Health::writeMicros);

  private record Decision(FollowerStream successor, String reason) {}

  private final RaftContext context;
  private final Applier applier;
  private final LogListener listener;
  private final LogSettings settings;
  private Health health = Health.GOOD;
  private long lastCommitIndex;

  /** The commit index at the check before the last. */
  private long overdueIndex;

  private int unusableCheckCount;
  private int slowDiskCheckCount;

  /**
   * The checks in a row that must still find a leader usable before this server reports one as
   * unusable, after it has handed over as unusable itself. Otherwise servers that all block each
   * other would pass the role around forever.
   */
  private int probationCheckCount;

  Handover(RaftContext context, Applier applier, LogListener listener, LogSettings settings) {
    this.context = context;
    this.applier = applier;
    this.listener = listener;
    this.settings = settings;
  }

  Health getHealth() {
    return health;
  }

  /** Runs once per election timeout, on every server. */
  void checkHealth(@Nullable Leadership leadership) {
    updateHealth();
    if (leadership == null) {
      unusableCheckCount = 0;
      slowDiskCheckCount = 0;
    } else if (!context.getConsensus().isTransferringLeadership()) {
      findDecision(leadership).ifPresent(this::transferLeadership);
    }
    overdueIndex = lastCommitIndex;
    lastCommitIndex = context.getConsensus().getCommitIndex();
  }

  private void updateHealth() {
    boolean usable = listener.canUseLeader();
    if (probationCheckCount > 0) {
      probationCheckCount = usable ? probationCheckCount - 1 : PROBATION_CHECK_COUNT;
    }
    health =
        new Health(
            !usable && probationCheckCount == 0,
            !listener.hasDiskSpace(),
            context.getLog().getRecentWriteMicros());
  }

  private Optional<Decision> findDecision(Leadership leadership) {
    List<FollowerStream> responsive =
        leadership.listCaughtUpVoters().stream()
            .filter(voter -> voter.hasRepliedWithin(settings.electionTimeout().toNanos() / 2))
            .sorted(Comparator.comparing(FollowerStream::getHealth, BEST_FIRST))
            .toList();
    if (applier.isStateOutdated()) {
      long baseIndex = context.getLog().getBaseIndex();
      return chooseSuccessor(
          responsive,
          voter -> voter.getAppliedIndex() >= baseIndex,
          "it needs a copy of the store");
    }
    List<FollowerStream> current =
        responsive.stream().filter(voter -> voter.getAppliedIndex() >= overdueIndex).toList();
    unusableCheckCount = isUnusable(current) ? unusableCheckCount + 1 : 0;
    slowDiskCheckCount =
        current.stream().anyMatch(this::hasFasterDisk) ? slowDiskCheckCount + 1 : 0;
    if (context.getLog().getDurableIndex() < overdueIndex) {
      return chooseSuccessor(current, _ -> true, "its disk is too slow");
    } else if (applier.getAppliedIndex() < overdueIndex) {
      return chooseSuccessor(current, _ -> true, "it applies entries too slowly");
    } else if (unusableCheckCount >= CONFIRMING_CHECK_COUNT) {
      probationCheckCount = PROBATION_CHECK_COUNT;
      return chooseSuccessor(
          current,
          voter -> voter.getHealth().cannotUsePrimary(),
          "a majority cannot use its client port");
    } else if (slowDiskCheckCount >= CONFIRMING_CHECK_COUNT) {
      return chooseSuccessor(current, this::hasFasterDisk, "its disk is too slow");
    } else if (health.lacksDiskSpace()) {
      return chooseSuccessor(current, this::hasWorkingDisk, "its disk is nearly full");
    }
    return Optional.empty();
  }

  /** Followers that apply promptly and yet complete no request lack only a path to this server. */
  private boolean isUnusable(List<FollowerStream> current) {
    return listener.canUseLeader()
        && current.stream().filter(voter -> voter.getHealth().cannotUsePrimary()).count()
            > context.getConsensus().listVoterIds().size() / 2;
  }

  private boolean hasFasterDisk(FollowerStream voter) {
    return hasWorkingDisk(voter)
        && health.writeMicros() >= SLOW_WRITE_MICROS
        && health.writeMicros() / SLOW_WRITE_FACTOR > voter.getHealth().writeMicros();
  }

  private boolean hasWorkingDisk(FollowerStream voter) {
    return !voter.getHealth().lacksDiskSpace() && voter.getAcknowledgedIndex() >= overdueIndex;
  }

  private static Optional<Decision> chooseSuccessor(
      List<FollowerStream> voters, Predicate<FollowerStream> isSuitable, String reason) {
    return voters.stream().filter(isSuitable).findFirst().map(voter -> new Decision(voter, reason));
  }

  private void transferLeadership(Decision decision) {
    int successorId = decision.successor().getFollower().id();
    LOG.warn(
        "Member {} hands over to member {}, because {}",
        settings.memberId(),
        successorId,
        decision.reason());
    var _ = context.getConsensus().transferLeadership(successorId);
  }
}
