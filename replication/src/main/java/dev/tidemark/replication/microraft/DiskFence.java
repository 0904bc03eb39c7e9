package dev.tidemark.replication.microraft;

import dev.tidemark.replication.microraft.peer.PeerMessage;
import dev.tidemark.replication.microraft.peer.PeerMessage.VoteRequest;
import dev.tidemark.replication.microraft.store.CommitPoint;
import dev.tidemark.replication.microraft.store.DurableLog;
import dev.tidemark.replication.microraft.store.Entry;
import dev.tidemark.replication.microraft.store.RejoinNonces;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences a disk that its member has replaced. The marker proves only that a disk is the last one
 * written on its machine, but the log names the nonce of each member's last rejoin. A verified
 * server that meets another nonce for itself, in an entry, a manifest or a vote request, becomes
 * unverified before it stores or answers anything. So does one whose log lacks an entry that a
 * candidate or a leader knows it to have acknowledged: its marker was restored together with its
 * disk.
 *
 * <p>It belongs to the Raft thread. journal/rejoin.md has the argument.
 */
final class DiskFence {
  private static final Logger LOG = LoggerFactory.getLogger(DiskFence.class);

  private final RaftContext context;
  private final DurableLog log;
  private final int selfId;
  private final long processId;
  private final int initialTerm;

  DiskFence(RaftContext context, int selfId) {
    this.context = context;
    this.selfId = selfId;
    log = context.getLog();
    processId = createNonce();
    initialTerm = log.getStateFile().getTerm();
  }

  /** Returns a random number other than {@link PeerMessage#VERIFIED}. */
  long createNonce() {
    return context.getRandom().nextLong(1, Long.MAX_VALUE);
  }

  long getProcessId() {
    return processId;
  }

  /**
   * Returns the nonce with which a verified voter votes in an election by every voter. A process
   * that started after the pre-vote may run on an old disk, so its vote must not count.
   */
  static long selectVoteNonce(VoteRequest request, long processId, long freshNonce) {
    return request.assigneeProcessId() == processId ? request.assignedNonce() : freshNonce;
  }

  /** A removal drops the nonce, so a member that is added again rejoins with a new one. */
  void checkBeforeAppend(Entry entry) {
    // A leader's barrier may name the leader itself.
    if (entry.kind() != Entry.Kind.COMMAND
        && context.getConsensus().getRole() != Consensus.Role.LEADER) {
      checkNonce(log.getLatestNonces().advanceTo(entry).getNonce(selfId));
    }
  }

  void checkBeforeReset(CommitPoint point) {
    checkNonce(point.nonces().getNonce(selfId));
  }

  /** Raft grants only to a log that is at least as recent, so the request's nonce is too. */
  void checkBeforeGrant(VoteRequest request) {
    if (request.loggedNonce() != RejoinNonces.NO_NONCE) {
      checkNonce(request.loggedNonce());
    }
    // A voter that was promoted after that index need not have acknowledged it.
    if (!request.exemptsReplica() || context.getConsensus().isVoter(selfId)) {
      checkAcknowledgedIndex(request.unanimousIndex(), log.getTail().getLastIndex());
    }
    if (request.assignedNonce() != PeerMessage.VERIFIED && context.getGate().isVerified()) {
      LOG.info("Member {} is unverified until an election by every voter has ended", selfId);
      revokeVerification(selectVoteNonce(request, processId, createNonce()));
    }
  }

  /**
   * Checks a leader's {@code unanimousIndex} against the {@code lastIndex} that the log had before
   * that append, which may refill it.
   */
  void checkAppend(long unanimousIndex, long lastIndex) {
    Consensus consensus = context.getConsensus();
    if (lastIndex < unanimousIndex
        && consensus.getMembersIndex() <= unanimousIndex
        && consensus.isVoter(selfId)) {
      checkAcknowledgedIndex(unanimousIndex, lastIndex);
    }
  }

  private void checkAcknowledgedIndex(long index, long lastIndex) {
    if (context.getGate().isVerified() && lastIndex < index && !isOverridden()) {
      LOG.warn(
          "Member {} has acknowledged index {}, but its log ends at {}. Its machine was restored,"
              + " so it is unverified until it has caught up",
          selfId,
          index,
          lastIndex);
      revokeVerification(createNonce());
    }
  }

  private void checkNonce(long loggedNonce) {
    if (context.getGate().isVerified()
        && loggedNonce != log.getLatestNonces().getNonce(selfId)
        && !isOverridden()) {
      LOG.warn(
          "Member {} was replaced or removed since it last used this disk, so it is unverified"
              + " until it has caught up",
          selfId);
      revokeVerification(createNonce());
    }
  }

  /** An operator's override covers what the log holds up to the next committed term. */
  private boolean isOverridden() {
    return log.isTrustedAtStart() && log.getTail().getCommitPoint().term() <= initialTerm;
  }

  void revokeVerification(long nonce) {
    context.getGate().revokeVerification(nonce);
    context.runOrFail(log::markUnverified);
  }
}
