package dev.tidemark.replication.microraft;

import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.peer.PeerMessage;
import dev.tidemark.replication.microraft.peer.PeerMessage.VoteReply;
import dev.tidemark.replication.microraft.peer.PeerMessage.VoteRequest;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Passes votes between the network and MicroRaft, through the {@link RejoinGate}. It only ever
 * withholds messages or moves to a higher term, and Raft is safe under both. It belongs to the Raft
 * thread.
 */
final class Elections {
  private static final int MAX_BACKOFF_DOUBLINGS = 3;

  /**
   * The election timeouts that the target of a leadership transfer has to itself. It has no
   * competitor, so an earlier retry could only elect another server (journal/steady-state.md).
   */
  private static final int TRANSFER_TIMEOUTS = 3;

  private final RaftContext context;
  private final long baseTimeoutNanos;
  private final long transferTimeoutNanos;
  private final DiskFence fence;

  /** The process of each voter that granted its latest pre-vote, and so precedes the candidacy. */
  private final Map<Integer, Long> processIdsByVoter = new HashMap<>();

  private @Nullable VoteRequest handledRequest;
  private int candidacyTerm;
  private int undecidedElectionCount;
  private long quietUntilNanos = System.nanoTime();
  private long transferEndNanos = quietUntilNanos;

  Elections(RaftContext context, DiskFence fence, Duration electionTimeout) {
    this.context = context;
    this.fence = fence;
    baseTimeoutNanos = electionTimeout.toNanos() / 2;
    transferTimeoutNanos = electionTimeout.toNanos() * TRANSFER_TIMEOUTS;
  }

  /** Returns the time allowed for an election, which grows so that slow disks finish one too. */
  long getTimeoutNanos() {
    return baseTimeoutNanos << Math.clamp(undecidedElectionCount - 1L, 0, MAX_BACKOFF_DOUBLINGS);
  }

  void onLeaderKnown() {
    undecidedElectionCount = 0;
    quietUntilNanos = System.nanoTime();
    transferEndNanos = quietUntilNanos;
  }

  /** Starts no other election while that of a leadership transfer may still succeed. */
  void awaitTransfer() {
    transferEndNanos = System.nanoTime() + transferTimeoutNanos;
  }

  boolean isAwaitingTransfer() {
    return System.nanoTime() - transferEndNanos < 0;
  }

  /**
   * Returns a candidate to the pre-vote. The library would raise its term again and again, and so
   * depose every leader that the others elect.
   */
  void onCandidacyTimeout(int term) {
    RaftNodeImpl node = context.getNode();
    if (node.state().role() == RaftRole.CANDIDATE && node.state().term() == term) {
      node.toFollower(term);
      quietUntilNanos = System.nanoTime();
      node.runPreVote();
    }
  }

  void sendRequest(Member target, VoteRequest request) {
    if (request.preVote()) {
      context.getGate().startPreVote();
      RaftState state = context.getNode().state();
      // The election in which this server last voted may still succeed.
      if (System.nanoTime() - quietUntilNanos < 0
          || isAwaitingTransfer()
          || !context.hasValidMembership()
          || !state.isVotingMember(state.localEndpoint())) {
        return;
      }
    } else if (request.term() != candidacyTerm) {
      candidacyTerm = request.term();
      context.getGate().startCandidacy(DiskFence.createNonce());
      onVoteCast();
      if (!request.sticky()) {
        awaitTransfer();
      }
    }
    long loggedNonce = context.getLog().getLatestNonces().getNonce(target.id());
    long assignedNonce =
        request.preVote() ? PeerMessage.VERIFIED : context.getGate().getAssignedNonce();
    long processId = processIdsByVoter.getOrDefault(target.id(), 0L);
    context
        .getNetwork()
        .sendMessage(target, request.withNonces(loggedNonce, assignedNonce, processId));
  }

  void sendReply(Member target, int term, boolean preVote, boolean granted) {
    if (granted && !preVote) {
      onVoteCast();
    }
    if (granted) {
      fence.checkBeforeGrant(Objects.requireNonNull(handledRequest));
    }
    long nonce = context.getGate().getNonce();
    context
        .getNetwork()
        .sendMessage(target, new VoteReply(term, preVote, granted, nonce, fence.getProcessId()));
  }

  private void onVoteCast() {
    undecidedElectionCount++;
    quietUntilNanos = System.nanoTime() + getTimeoutNanos();
  }

  void onRequest(Endpoint sender, VoteRequest request) {
    RaftState state = context.getNode().state();
    // A request is sent once. A second one for the same term comes from a candidate that has
    // forgotten the term, and the library would repeat its vote without comparing the logs.
    if (request.preVote() || request.term() != state.term() || state.votedEndpoint() == null) {
      handledRequest = request;
      context.getNode().handle(LibraryModels.convertMessage(sender, request));
      if (!request.sticky()
          && request.term() == state.term()
          && sender.equals(state.votedEndpoint())) {
        awaitTransfer();
      }
    }
  }

  void onReply(Endpoint sender, VoteReply reply) {
    RaftNodeImpl node = context.getNode();
    RaftState state = node.state();
    int requestTerm = reply.preVote() ? state.term() + 1 : state.term();
    if (reply.term() > requestTerm && state.leader() == null) {
      // The library ignores the term of a refused pre-vote, so the server with the best log could
      // stay too many terms behind to ever be elected.
      node.toFollower(reply.term());
      return;
    }
    boolean expected =
        reply.preVote() ? state.preCandidateState() != null : state.role() == RaftRole.CANDIDATE;
    if (!expected || !reply.granted() || reply.term() != requestTerm) {
      return;
    }
    Set<Integer> voterIds =
        state.votingMembers().stream()
            .map(endpoint -> Endpoint.getMember(endpoint).id())
            .collect(Collectors.toSet());
    int id = sender.member().id();
    if (reply.preVote()) {
      processIdsByVoter.put(id, reply.processId());
    }
    Set<Integer> quorum =
        reply.preVote()
            ? context.getGate().onPreVoteGranted(id, reply.nonce(), voterIds)
            : context.getGate().onVoteGranted(id, reply.nonce(), voterIds);
    for (int voterId : quorum) {
      node.handle(LibraryModels.convertMessage(Endpoint.forId(voterId), reply));
    }
  }
}
