package dev.tidemark.replication.microraft;

import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.peer.PeerMessage.VoteRequest;
import dev.tidemark.replication.microraft.store.DurableLog;
import dev.tidemark.replication.microraft.store.MembershipRecord;
import dev.tidemark.replication.microraft.store.StateFile;
import java.io.IOException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a server from leading alone on a disk from before its cluster grew. Such a disk equals that
 * of a single server after a reboot, so the evidence of a later membership must come from
 * elsewhere: the disk marker, the {@link MembershipRecord}, or the hello of another member or a
 * client. A sole voter that cannot prove its disk therefore listens for the others before it
 * verifies itself. With evidence it rejoins like any unverified server, or stops for good if it has
 * already led. Without evidence it leads, and records that it had no proof, for which clients with
 * other configured addresses refuse it.
 *
 * <p>It belongs to the Raft thread. journal/rejoin.md has the alternatives.
 */
final class SoleVoterGuard {
  private static final Logger LOG = LoggerFactory.getLogger(SoleVoterGuard.class);

  /** A peer replaces a silent connection after four election timeouts. */
  private static final int LISTENING_TIMEOUTS = 5;

  private final RaftContext context;
  private final LogSettings settings;
  private final DurableLog log;
  private final @Nullable MembershipRecord record;
  private boolean listening;
  private long recordedIndex;

  SoleVoterGuard(RaftContext context, LogSettings settings, @Nullable MembershipRecord record) {
    this.context = context;
    this.settings = settings;
    this.record = record;
    log = context.getLog();
  }

  void start(RaftThread thread) throws IOException {
    listening = log.isUnprovenSoleVoter();
    if (!listening) {
      if (log.getStateFile().getDiskStatus() == StateFile.DiskStatus.OUTDATED) {
        reportOutdated("this machine has seen a later membership");
      }
    } else if (record != null && record.readIndex() > getEffectiveMembersIndex()) {
      markOutdated("the record beside its configuration names a later membership");
    } else if (settings.bootstrap() && settings.listenAddress().getAddress().isLoopbackAddress()) {
      // A new database that no other machine can reach, as in tests, starts without a delay.
      listening = false;
      context.getGate().verifySoleVoter();
    } else {
      Stream.concat(
              settings.initialMembers().stream(), log.getTail().getCommitPoint().members().stream())
          .filter(member -> member.id() != settings.memberId())
          .forEach(context.getNetwork()::ensureConnection);
      int term = getTerm();
      thread.schedule(
          () -> endListening(term), settings.electionTimeout().toNanos() * LISTENING_TIMEOUTS);
    }
  }

  /** Every membership after a sole voter's own needs its log, so a later one proves a rollback. */
  void onMembershipReported(String source, long membersIndex) throws IOException {
    if (context.isSoleVoter() && membersIndex > getEffectiveMembersIndex()) {
      if (context.getGate().isVerified()) {
        throw log.markDiverged();
      }
      markOutdated(source + " knows a later membership");
    }
  }

  /** Covers a voter that has not learned that its promotion was committed. */
  void onVoteRequest(Member sender, VoteRequest request) throws IOException {
    if (request.lastIndex() > log.getTail().getLastIndex()) {
      markOutdated("member " + sender.id() + " is a voter with a longer log");
    }
  }

  /** Leaves the evidence for later starts, before any entry of a new membership is applied. */
  void recordMembership() throws IOException {
    long membersIndex = log.getTail().getCommitPoint().membersIndex();
    if (membersIndex != recordedIndex && context.getGate().isVerified()) {
      recordedIndex = membersIndex;
      log.recordMembersIndex(membersIndex);
      if (record != null) {
        record.writeIndex(membersIndex);
      }
    }
  }

  private void endListening(int initialTerm) throws IOException {
    if (getTerm() != initialTerm) {
      markOutdated("another member has started term " + getTerm());
    } else if (listening) {
      listening = false;
      // The clients of a new database may already list the servers that will join it.
      if (!settings.bootstrap()) {
        log.getStateFile().saveSelfVerified(true);
      }
      context.getGate().verifySoleVoter();
    }
  }

  private void markOutdated(String evidence) throws IOException {
    if (listening && !context.getGate().isVerified()) {
      listening = false;
      log.markOutdated();
      reportOutdated(evidence);
    }
  }

  private void reportOutdated(String evidence) {
    LOG.warn(
        "The log in {} makes this server the only voter, but {}. It waits for the other members."
            + " If they are gone for good, use 'tidemark member trust-disk'",
        settings.directory(),
        evidence);
  }

  private long getEffectiveMembersIndex() {
    return context.getNode().state().effectiveGroupMembers().getLogIndex();
  }

  private int getTerm() {
    return context.getNode().state().term();
  }
}
