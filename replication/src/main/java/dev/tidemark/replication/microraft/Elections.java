package dev.tidemark.replication.microraft;

import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.Consensus.Role;
import dev.tidemark.replication.microraft.peer.PeerMessage;
import dev.tidemark.replication.microraft.peer.PeerMessage.TimeoutNow;
import dev.tidemark.replication.microraft.peer.PeerMessage.VoteReply;
import dev.tidemark.replication.microraft.peer.PeerMessage.VoteRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes votes between the network and the {@link Consensus}, through the {@link RejoinGate}. It
 * only ever withholds messages or moves to a higher term, and Raft is safe under both. It belongs
 * to the Raft thread.
 */
final class Elections {
  private static final Logger LOG = LoggerFactory.getLogger(Elections.class);
  private static final int MAX_BACKOFF_DOUBLINGS = 6;

  /**
   * The election timeouts that the target of a leadership transfer has to itself. It has no
   * competitor, so an earlier retry could only elect another server (journal/steady-state.md).
   */
  private static final int TRANSFER_TIMEOUTS = 3;

  /** Ten seconds, with the default election timeout. */
  private static final int SHORT_LOG_TIMEOUTS = 25;

  private final RaftContext context;
  private final int selfId;
  private final long baseTimeoutNanos;
  private final long transferTimeoutNanos;
  private final DiskFence fence;
  private final Supplier<LogPosition> statePosition;

  /** The process of each voter that granted its latest pre-vote, and so precedes the candidacy. */
  private final Map<Integer, Long> processIdsByVoter = new HashMap<>();

  private Map<Integer, Long> processIdsBeforeCandidacy = Map.of();
  private @Nullable VoteRequest handledRequest;
  private int candidacyTerm;
  private int undecidedElectionCount;
  private long quietUntilNanos;
  private long transferEndNanos;
  private boolean reportedShortLog;
  private boolean reportedEmptyLogs;

  /** When a candidate's log first ended before the state, since this server last knew a leader. */
  private @Nullable Long shortLogStartNanos;

  /** Whether this server, being degraded, has delayed its pre-vote since it last knew a leader. */
  private boolean deferredCandidacy;

  Elections(
      RaftContext context,
      int selfId,
      DiskFence fence,
      Supplier<LogPosition> statePosition,
      Duration electionTimeout) {
    this.statePosition = statePosition;
    this.selfId = selfId;
    quietUntilNanos = context.getNanos();
    transferEndNanos = quietUntilNanos;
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
    deferredCandidacy = false;
    shortLogStartNanos = null;
    reportedShortLog = false;
    quietUntilNanos = context.getNanos();
    transferEndNanos = quietUntilNanos;
  }

  /** Starts no other election while that of a leadership transfer may still succeed. */
  void awaitTransfer() {
    transferEndNanos = context.getNanos() + transferTimeoutNanos;
  }

  boolean isAwaitingTransfer() {
    return context.getNanos() - transferEndNanos < 0;
  }

  /**
   * Returns a candidate to the pre-vote. The library would raise its term again and again, and so
   * depose every leader that the others elect.
   */
  void onCandidacyTimeout(int term) {
    Consensus consensus = context.getConsensus();
    if (consensus.getRole() == Role.CANDIDATE && consensus.getTerm() == term) {
      consensus.stepDown(term);
      quietUntilNanos = context.getNanos();
      consensus.startPreVote();
    }
  }

  void sendRequest(Member target, VoteRequest request) {
    if (request.preVote()) {
      context.getGate().startPreVote();
      if (context.getHealth().degraded() && !deferredCandidacy && undecidedElectionCount == 0) {
        deferredCandidacy = true;
        quietUntilNanos = context.getNanos() + baseTimeoutNanos / 2;
      }
      // The election in which this server last voted may still succeed.
      if (context.getNanos() - quietUntilNanos < 0
          || isAwaitingTransfer()
          || !context.hasValidMembership()
          || !context.getConsensus().isVoter(selfId)) {
        return;
      }
    } else if (request.term() != candidacyTerm) {
      candidacyTerm = request.term();
      processIdsBeforeCandidacy = Map.copyOf(processIdsByVoter);
      context.getGate().startCandidacy(fence.createNonce());
      onVoteCast(request);
      if (!request.sticky()) {
        awaitTransfer();
      }
    }
    if (endsBeforeState(request)) {
      return;
    }
    long loggedNonce = context.getLog().getLatestNonces().getNonce(target.id());
    long assignedNonce =
        request.preVote() ? PeerMessage.VERIFIED : context.getGate().getAssignedNonce();
    long processId = processIdsByVoter.getOrDefault(target.id(), 0L);
    VoteRequest identified = request.withNonces(loggedNonce, assignedNonce, processId);
    long unanimousIndex = context.getLog().getUnanimousIndex();
    boolean exempt = needsReplicaExemption(target, unanimousIndex);
    context.getNetwork().sendMessage(target, identified.withUnanimousIndex(unanimousIndex, exempt));
  }

  /**
   * A voter that was promoted after {@code unanimousIndex} may lack both that entry and its
   * promotion, exactly like one that was restored to before its promotion. With an odd number of
   * voters both are fenced: the others tolerate as many failures as before the promotion. With an
   * even number they would tolerate one less, but any two majorities share a second voter.
   */
  private boolean needsReplicaExemption(Member target, long unanimousIndex) {
    Consensus consensus = context.getConsensus();
    return consensus.getMembersIndex() > unanimousIndex
        && (!consensus.isVoter(target.id()) || consensus.listVoterIds().size() % 2 == 0);
  }

  /**
   * Returns whether the candidate's log lacks the committed entry at which this server's state
   * began. Raft compares only logs, and this server's may end before that entry. Such a leader
   * would reuse indexes that the state covers.
   */
  private boolean endsBeforeState(VoteRequest request) {
    LogPosition position = statePosition.get();
    boolean isShort =
        request.lastTerm() < position.term()
            || (request.lastTerm() == position.term() && request.lastIndex() < position.index());
    if (isShort && context.getConsensus().findLeader() == null) {
      reportShortLog(position);
    }
    return isShort;
  }

  /** Waits for {@link #SHORT_LOG_TIMEOUTS}, since an ordinary failover elects a longer log. */
  private void reportShortLog(LogPosition position) {
    if (shortLogStartNanos == null) {
      shortLogStartNanos = context.getNanos();
    }
    long elapsedNanos = context.getNanos() - shortLogStartNanos;
    if (!reportedShortLog
        && elapsedNanos >= SHORT_LOG_TIMEOUTS * context.getElectionTimeoutNanos()) {
      reportedShortLog = true;
      LOG.warn(
          "Member {} has applied index {}, and has waited {} s for a candidate whose log has it."
              + " Start the other voters. Only if a majority of the disks is lost for good, run"
              + " 'tidemark member recover' on this server, which can lose commits",
          selfId,
          position.index(),
          TimeUnit.NANOSECONDS.toSeconds(elapsedNanos));
    }
  }

  void sendReply(Member target, int term, boolean preVote, boolean granted) {
    VoteRequest request = Objects.requireNonNull(handledRequest);
    if (granted && endsBeforeState(request)) {
      return;
    }
    // The requester would stand in this candidate's own term, and split the vote.
    Consensus consensus = context.getConsensus();
    if (granted
        && preVote
        && consensus.getRole() == Role.CANDIDATE
        && term == consensus.getTerm()) {
      return;
    }
    if (granted && !preVote) {
      onVoteCast(request);
    }
    if (granted) {
      fence.checkBeforeGrant(request);
    }
    long nonce = context.getGate().getNonce();
    boolean emptyLog = context.getLog().isEmptyFor(request.lastTerm());
    long unanimousIndex = context.getLog().getUnanimousIndex();
    VoteReply reply =
        new VoteReply(
            term, preVote, granted, nonce, fence.getProcessId(), emptyLog, unanimousIndex);
    context.getNetwork().sendMessage(target, reply);
  }

  private void onVoteCast(VoteRequest request) {
    context.runOrFail(() -> context.getLog().recordFoundingVote(request.lastTerm()));
    undecidedElectionCount++;
    quietUntilNanos = context.getNanos() + getTimeoutNanos();
  }

  void onRequest(Member sender, VoteRequest request) {
    Consensus consensus = context.getConsensus();
    // A request is sent once. A second one for the same term comes from a candidate that has
    // forgotten the term, and the library would repeat its vote without comparing the logs.
    if (request.preVote()
        || request.term() != consensus.getTerm()
        || consensus.findVotedId() == null) {
      handledRequest = request;
      consensus.handleMessage(sender, request);
      if (!request.sticky()
          && request.term() == consensus.getTerm()
          && Objects.equals(sender.id(), consensus.findVotedId())) {
        awaitTransfer();
      }
    }
  }

  /** The election of a leadership transfer has no pre-vote, so the leader names the processes. */
  void onTimeoutNow(Member sender, TimeoutNow request) {
    processIdsByVoter.putAll(request.processIdsByMember());
    context.getConsensus().handleMessage(sender, request);
  }

  private void recordEmptyLog(int voterId, Set<Integer> voterIds) {
    context.getGate().recordEmptyLog(voterId);
    if (!context.getGate().hasMajorityOfLogs(voterIds) && !reportedEmptyLogs) {
      reportedEmptyLogs = true;
      LOG.warn(
          "Member {} cannot be elected: at least half of the voters {} have empty logs, or data"
              + " directories that were deployed a second time. If this server was removed, stop it."
              + " If their data is lost, run 'tidemark member recover'",
          selfId,
          voterIds);
    }
  }

  void onReply(Member sender, VoteReply reply) throws IOException {
    Consensus consensus = context.getConsensus();
    int requestTerm = reply.preVote() ? consensus.getTerm() + 1 : consensus.getTerm();
    if (reply.term() > requestTerm && consensus.findLeader() == null) {
      // The library ignores the term of a refused pre-vote, so the server with the best log could
      // stay too many terms behind to ever be elected.
      consensus.stepDown(reply.term());
      return;
    }
    boolean expected =
        consensus.getRole() == (reply.preVote() ? Role.PRE_CANDIDATE : Role.CANDIDATE);
    if (!expected || !reply.granted() || reply.term() != requestTerm) {
      return;
    }
    Set<Integer> voterIds = consensus.listVoterIds();
    int id = sender.id();
    if (reply.preVote()) {
      processIdsByVoter.put(id, reply.processId());
      // The vote requests then carry it to a restored machine that has granted this pre-vote.
      if (reply.unanimousIndex() <= consensus.getLastIndex()) {
        context.getLog().recordUnanimousIndex(reply.unanimousIndex());
      }
      if (reply.emptyLog()) {
        recordEmptyLog(id, voterIds);
      }
    }
    for (int voterId : findQuorum(id, reply, voterIds)) {
      consensus.countVote(voterId, reply);
    }
  }

  private Set<Integer> findQuorum(int voterId, VoteReply reply, Set<Integer> voterIds) {
    // Another candidate may have the four-voter rule enabled although this one has not.
    if (!reply.preVote()
        && voterIds.size() == 4
        && !Objects.equals(processIdsBeforeCandidacy.get(voterId), reply.processId())) {
      return Set.of();
    }
    RejoinGate gate = context.getGate();
    if (FourVoterRule.isEnabled(context)) {
      return gate.onFourVoterGrant(voterId, reply, voterIds);
    }
    return reply.preVote()
        ? gate.onPreVoteGranted(voterId, reply.nonce(), voterIds)
        : gate.onVoteGranted(voterId, reply.nonce(), voterIds);
  }
}
