package dev.tidemark.replication.microraft;

import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.Consensus.Role;
import dev.tidemark.replication.microraft.peer.DepositMessage;
import dev.tidemark.replication.microraft.peer.DepositMessage.WitnessReply;
import dev.tidemark.replication.microraft.peer.DepositMessage.WitnessRequest;
import dev.tidemark.replication.microraft.peer.PeerMessage;
import dev.tidemark.replication.microraft.peer.PeerMessage.VoteReply;
import dev.tidemark.replication.microraft.peer.PeerMessage.VoteRequest;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies a voter whose marker has expired but still proves its disk. The survivor of a forced
 * recovery never runs again, so a reply from every other voter shows that none has run. One reply
 * must come from a verified voter, the witness, since this server's membership may be outdated. A
 * witness alone shows nothing: it may have run behind a partition throughout the recovery.
 *
 * <p>Until then, this server neither votes nor appends, so that it continues like one whose pause
 * was merely longer. It abandons the search, and its marker, when the others can verify it by the
 * {@link RejoinGate}.
 *
 * <p>It belongs to the Raft thread. {@code models/rejoin.pml} checks the rule.
 */
final class WitnessSearch {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessSearch.class);

  /**
   * The election timeouts for which the replies are preferred to a leader or a candidate, whose
   * messages may have waited in a socket throughout the pause.
   */
  private static final int REPLY_TIMEOUTS = 5;

  private final RaftContext context;
  private final int selfId;
  private final Set<Integer> repliedIds = new HashSet<>();
  private boolean hasWitness;
  private boolean pending;

  /** When a leader or a candidate first reached this server during the search. */
  private @Nullable Long firstContactNanos;

  WitnessSearch(RaftContext context, int selfId) {
    this.context = context;
    this.selfId = selfId;
  }

  boolean isPending() {
    return pending;
  }

  /** Makes this server unverified with {@code nonce}, which only a later reply can name. */
  void startSearch(long nonce) throws IOException {
    pending = true;
    repliedIds.clear();
    hasWitness = false;
    firstContactNanos = null;
    context.getGate().revokeVerification(nonce);
    context.getLog().markExpired();
    context.schedule(() -> sendRequests(nonce), 0);
  }

  /** Repeats itself while the search with {@code nonce} is pending. */
  private void sendRequests(long nonce) {
    if (!isPendingWith(nonce)) {
      return;
    }
    for (Member peer : context.getConsensus().listPeers()) {
      if (isVoter(peer.id()) && context.getNetwork().ensureConnection(peer)) {
        context.getNetwork().sendMessage(peer, new WitnessRequest(nonce));
      }
    }
    context.schedule(() -> sendRequests(nonce), context.getHeartbeatNanos());
  }

  private boolean isPendingWith(long nonce) {
    return pending && context.getGate().getNonce() == nonce;
  }

  private boolean isVoter(int memberId) {
    return context.getConsensus().isVoter(memberId);
  }

  void onRequest(Member sender, WitnessRequest request) {
    boolean isVerifiedVoter = context.getGate().isVerified() && isVoter(selfId);
    context.getNetwork().sendMessage(sender, new WitnessReply(request.nonce(), isVerifiedVoter));
  }

  void onReply(Member sender, WitnessReply reply) {
    if (!isPendingWith(reply.nonce())) {
      return;
    }
    repliedIds.add(sender.id());
    hasWitness |= reply.verifiedVoter();
    if (hasWitness
        && context.getConsensus().listVoterIds().stream()
            .allMatch(id -> id == selfId || repliedIds.contains(id))) {
      LOG.info("Every voter has replied, so the marker of member {} counts", selfId);
      pending = false;
      context.getGate().markVerified();
    }
  }

  /** Returns whether this server may handle {@code message}, which can end the search. */
  boolean admitMessage(PeerMessage message) throws IOException {
    if (!pending
        || message instanceof DepositMessage
        || message instanceof VoteReply
        || (message instanceof VoteRequest request && request.preVote())) {
      return true;
    }
    if (firstContactNanos == null) {
      firstContactNanos = context.getNanos();
    }
    if ((message instanceof VoteRequest request && request.assignedNonce() != PeerMessage.VERIFIED)
        || context.getNanos() - firstContactNanos
            >= REPLY_TIMEOUTS * context.getElectionTimeoutNanos()) {
      abandonSearch();
    }
    return !pending;
  }

  /** Follows each message, since a pre-vote may have started an election by every voter. */
  void checkForCandidacy() throws IOException {
    if (pending && context.getConsensus().getRole() == Role.CANDIDATE) {
      abandonSearch();
    }
  }

  void abandonSearch() throws IOException {
    if (pending) {
      pending = false;
      context.getLog().markUnverified();
    }
  }
}
