package dev.tidemark.replication.microraft;

import dev.tidemark.replication.LogListener;
import dev.tidemark.replication.microraft.peer.PeerMessage.Health;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a leader that is alive but sick, which no election would do. The rules for disks compare
 * it with its followers, so what slows all servers alike finds no successor. Links cannot be
 * compared, so a leader that the others reach badly hands over on trial, and is a suspect
 * afterwards. At most a minority becomes suspects: beyond that, the trouble is not one server's. It
 * belongs to the Raft thread.
 */
final class Handover {
  private static final Logger LOG = LoggerFactory.getLogger(Handover.class);

  /** A disk is slow if its writes take this long, and this many times as long as a follower's. */
  private static final int SLOW_WRITE_MICROS = 20_000;

  private static final int SLOW_WRITE_FACTOR = 8;

  /** A link is bad if it delays a message by this part of the election timeout. */
  private static final double MAX_LINK_DELAY_TIMEOUTS = 0.4;

  /** A symptom counts once this many checks in a row show it, so one stall is none. */
  private static final int CONFIRMING_CHECK_COUNT = 3;

  /** A minute, with the default election timeout. */
  private static final int SUSPECT_CHECK_COUNT = 150;

  private static final Comparator<Health> BEST_FIRST =
      Comparator.comparing(Health::lacksDiskSpace)
          .thenComparing(Health::suspect)
          .thenComparingInt(Health::writeMicros);

  private final RaftContext context;
  private final Applier applier;
  private final LogListener listener;
  private final int selfId;
  private Health health = Health.GOOD;
  private long lastCommitIndex;

  /** The commit index at the check before the last. */
  private long overdueIndex;

  // The checks in a row that have shown each symptom.
  private int unusableCheckCount;
  private int badLinkCheckCount;
  private int slowDiskCheckCount;

  // The checks for which this server remains a suspect, or leads although it is badly reached.
  private int suspectCheckCount;
  private int excusedCheckCount;

  Handover(RaftContext context, Applier applier, LogListener listener, int selfId) {
    this.context = context;
    this.applier = applier;
    this.listener = listener;
    this.selfId = selfId;
  }

  Health getHealth() {
    return health;
  }

  /** Runs once per election timeout, on every server. */
  void checkHealth(@Nullable Leadership leadership) {
    suspectCheckCount = Math.max(0, suspectCheckCount - 1);
    excusedCheckCount = Math.max(0, excusedCheckCount - 1);
    health =
        new Health(
            !listener.canUseLeader(),
            !listener.hasDiskSpace(),
            suspectCheckCount > 0,
            context.getLog().getRecentWriteMicros());
    if (leadership == null) {
      unusableCheckCount = 0;
      badLinkCheckCount = 0;
      slowDiskCheckCount = 0;
    } else if (!leadership.isTransferring()) {
      checkLeader(leadership);
    }
    overdueIndex = lastCommitIndex;
    lastCommitIndex = context.getConsensus().getCommitIndex();
  }

  private void checkLeader(Leadership leadership) {
    List<FollowerStream> responsive =
        leadership.listVoterStreams().stream()
            .filter(
                voter ->
                    voter.isCaughtUp() && voter.hasRepliedWithin(context.getElectionTimeoutNanos()))
            .sorted(Comparator.comparing(FollowerStream::getHealth, BEST_FIRST))
            .toList();
    if (applier.isStateOutdated()) {
      long baseIndex = context.getLog().getBaseIndex();
      handOver(
          leadership,
          responsive,
          voter -> voter.getAppliedIndex() >= baseIndex,
          "it needs a copy of the store");
      return;
    }
    List<FollowerStream> current =
        responsive.stream().filter(voter -> voter.getAppliedIndex() >= overdueIndex).toList();
    countSymptoms(responsive, current);
    if (context.getLog().getDurableIndex() < overdueIndex) {
      handOver(leadership, current, this::hasWorkingDisk, "its disk is too slow");
    } else if (applier.getAppliedIndex() < overdueIndex) {
      handOver(leadership, current, this::hasWorkingDisk, "it applies entries too slowly");
    } else if (unusableCheckCount >= CONFIRMING_CHECK_COUNT) {
      handOverOnTrial(leadership, current, "a majority cannot use its client port");
    } else if (badLinkCheckCount >= CONFIRMING_CHECK_COUNT) {
      handOverOnTrial(leadership, responsive, "its links to a majority are slow");
    } else if (slowDiskCheckCount >= CONFIRMING_CHECK_COUNT) {
      handOver(leadership, current, this::hasFasterDisk, "its disk is too slow");
    } else if (health.lacksDiskSpace()) {
      handOver(
          leadership,
          current,
          voter -> hasWorkingDisk(voter) && !voter.getHealth().lacksDiskSpace(),
          "its disk is nearly full");
    }
  }

  private void countSymptoms(List<FollowerStream> responsive, List<FollowerStream> current) {
    // Followers that apply promptly and yet complete no request lack only a path to this server.
    boolean unusable =
        !health.cannotUsePrimary()
            && isMajority(
                current.stream().filter(voter -> voter.getHealth().cannotUsePrimary()).count());
    long maxDelayNanos = (long) (MAX_LINK_DELAY_TIMEOUTS * context.getElectionTimeoutNanos());
    int badLinkCount = 0;
    for (FollowerStream voter : responsive) {
      badLinkCount += voter.takeMaxDelayNanos() > maxDelayNanos ? 1 : 0;
    }
    unusableCheckCount = unusable ? unusableCheckCount + 1 : 0;
    badLinkCheckCount = isMajority(badLinkCount) ? badLinkCheckCount + 1 : 0;
    slowDiskCheckCount =
        current.stream().anyMatch(this::hasFasterDisk) ? slowDiskCheckCount + 1 : 0;
  }

  private boolean isMajority(long voterCount) {
    return voterCount > context.getConsensus().listVoterIds().size() / 2;
  }

  private boolean hasFasterDisk(FollowerStream voter) {
    return hasWorkingDisk(voter)
        && !voter.getHealth().lacksDiskSpace()
        && health.writeMicros() >= SLOW_WRITE_MICROS
        && health.writeMicros() / SLOW_WRITE_FACTOR > voter.getHealth().writeMicros();
  }

  private boolean hasWorkingDisk(FollowerStream voter) {
    return voter.getAcknowledgedIndex() >= overdueIndex;
  }

  private void handOverOnTrial(
      Leadership leadership, List<FollowerStream> successors, String reason) {
    long suspectCount =
        leadership.listVoterStreams().stream().filter(voter -> voter.getHealth().suspect()).count();
    if (excusedCheckCount > 0 || isMajority(suspectCount + 1)) {
      excusedCheckCount = SUSPECT_CHECK_COUNT;
    } else {
      suspectCheckCount = SUSPECT_CHECK_COUNT;
      handOver(leadership, successors, voter -> !voter.getHealth().suspect(), reason);
    }
  }

  private void handOver(
      Leadership leadership,
      List<FollowerStream> successors,
      Predicate<FollowerStream> isSuitable,
      String reason) {
    successors.stream()
        .filter(isSuitable)
        .findFirst()
        .map(voter -> voter.getFollower().id())
        .ifPresent(
            successorId -> {
              LOG.warn(
                  "Member {} hands over to member {}, because {}", selfId, successorId, reason);
              leadership.transferLeadership(successorId, new CompletableFuture<>());
            });
  }
}
