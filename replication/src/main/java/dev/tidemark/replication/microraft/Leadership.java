package dev.tidemark.replication.microraft;

import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.peer.PeerMessage;
import dev.tidemark.replication.microraft.peer.PeerMessage.AppendReply;
import dev.tidemark.replication.microraft.store.CommitPoint;
import dev.tidemark.replication.microraft.store.Entry;
import dev.tidemark.replication.microraft.store.RejoinNonces;
import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One term as the leader: proposals, the streams to the followers, and the filter on which
 * acknowledgments MicroRaft may count. It belongs to the Raft thread.
 */
final class Leadership {
  private final RaftContext context;
  private final RaftNodeImpl node;
  private final RaftState state;
  private final LeaderState leaderState;
  private final int term;
  private final Map<Integer, FollowerStream> streams = new HashMap<>();

  /** The highest index that each voter has acknowledged while it was verified. */
  private final Map<Integer, Long> matchIndexes = new HashMap<>();

  /** Proposals that the library cannot take yet. The server bounds the entries in flight. */
  private final Deque<Object> proposals = new ArrayDeque<>();

  private long streamsMembersIndex = -1;
  private @Nullable MembershipChange change;

  Leadership(RaftContext context) {
    this.context = context;
    node = context.getNode();
    state = node.state();
    leaderState = state.leaderState();
    term = state.term();
    updateStreams();
  }

  int getTerm() {
    return term;
  }

  boolean isCurrent() {
    return leaderState.equals(state.leaderState());
  }

  void proposeCommand(byte[] payload) {
    proposals.addLast(new LibraryModels.Operation(Entry.Kind.COMMAND, payload));
  }

  void changeMembers(List<Member> members, CompletableFuture<Void> result) {
    List<Member> current = context.getLog().getTail().getCommitPoint().members();
    if (state.effectiveGroupMembers().getLogIndex()
        != state.committedGroupMembers().getLogIndex()) {
      throw new IllegalStateException("Another membership change is not yet committed");
    }
    MembershipChange next = new MembershipChange(current, members, getSelfId(), result);
    next.checkVoters(this::isMemberCurrent);
    if (change != null) {
      change.fail("A later membership change has replaced this one");
    }
    change = next;
  }

  void checkTransferTarget(int memberId) {
    if (!state.isVotingMember(Endpoint.forId(memberId))) {
      throw new IllegalArgumentException("Member " + memberId + " is not a voter");
    }
    if (memberId != getSelfId() && !isCaughtUp(memberId)) {
      throw new IllegalStateException(
          "Member " + memberId + " is unreachable, unverified or still catching up");
    }
  }

  private int getSelfId() {
    return Endpoint.getMember(state.localEndpoint()).id();
  }

  private boolean isCaughtUp(int memberId) {
    FollowerStream stream = streams.get(memberId);
    return stream != null && stream.isCaughtUp();
  }

  /** Returns whether the member is verified, caught up and durably holds the last membership. */
  private boolean isMemberCurrent(int memberId) {
    long membersIndex = state.effectiveGroupMembers().getLogIndex();
    if (memberId == getSelfId()) {
      return context.getLog().getDurableIndex() >= membersIndex;
    }
    FollowerStream stream = streams.get(memberId);
    return stream != null && stream.isCaughtUp() && stream.getAcknowledgedIndex() >= membersIndex;
  }

  void onConnected(int memberId) {
    FollowerStream stream = streams.get(memberId);
    if (stream != null) {
      stream.restart();
    }
  }

  /** Handles a reply of this term. */
  void onReply(Endpoint sender, AppendReply reply) {
    int id = sender.member().id();
    FollowerStream stream = streams.get(id);
    // Only a server with another history reports more entries; it stops itself when it notices.
    if (stream == null
        || !state.isKnownMember(sender)
        || reply.index() > state.log().lastLogOrSnapshotIndex()) {
      return;
    }
    stream.onReply(reply);
    RejoinGate gate = context.getGate();
    gate.onFollowerReply(id, reply.nonce());
    // The library would count read replicas, too, when it checks that it still has a quorum.
    if (!state.isVotingMember(sender)) {
      return;
    }
    boolean verified = reply.nonce() == PeerMessage.VERIFIED;
    if (verified && reply.accepted() && reply.index() > state.commitIndex()) {
      matchIndexes.merge(id, reply.index(), Math::max);
      reportMatches();
    }
    if (verified || gate.isExempt(id)) {
      recordResponse(sender);
    }
  }

  /**
   * Passes on the acknowledgments, as far as a majority has made them. Of an even number of voters,
   * the library would commit on half, which need not overlap the electors of a server that holds an
   * uncommitted membership change (journal/assumptions.md).
   */
  private void reportMatches() {
    long maxIndex = state.votingMemberCount() % 2 == 0 ? findMajorityIndex() : Long.MAX_VALUE;
    for (RaftEndpoint voter : state.remoteVotingMembers()) {
      long index = Math.min(getMatchIndex(voter), maxIndex);
      if (index > Math.max(state.commitIndex(), leaderState.getFollowerState(voter).matchIndex())) {
        AppendReply match = new AppendReply(term, 0, true, index, 0, 0, PeerMessage.VERIFIED);
        node.handle(LibraryModels.convertMessage((Endpoint) voter, match));
      }
    }
  }

  private long findMajorityIndex() {
    long[] indexes =
        state.votingMembers().stream().mapToLong(this::getMatchIndex).sorted().toArray();
    return indexes[indexes.length - state.leaderElectionQuorumSize()];
  }

  private long getMatchIndex(RaftEndpoint voter) {
    return voter.equals(state.localEndpoint())
        ? leaderState.flushedLogIndex()
        : matchIndexes.getOrDefault(Endpoint.getMember(voter).id(), 0L);
  }

  /** Reports the leader's own durable entries and passes waiting proposals to the library. */
  void advanceLog() {
    long durableIndex = context.getLog().getDurableIndex();
    if (durableIndex > leaderState.flushedLogIndex()) {
      leaderState.flushedLogIndex(durableIndex);
      reportMatches();
      node.tryAdvanceCommitIndex();
    }
    appendBarrier();
    if (change != null) {
      advanceChange(change);
    }
    while (!proposals.isEmpty() && tryToAppend(proposals.getFirst())) {
      proposals.removeFirst();
    }
  }

  private void appendBarrier() {
    RejoinGate gate = context.getGate();
    if (!gate.getUnloggedNonces().isEmpty()) {
      byte[] payload = new RejoinNonces(gate.getUnloggedNonces()).encodeNonces();
      if (tryToAppend(new LibraryModels.Operation(Entry.Kind.BARRIER, payload))) {
        gate.onBarrierAppended(state.log().lastLogOrSnapshotIndex());
      }
    }
  }

  private void advanceChange(MembershipChange pending) {
    CommitPoint committed = context.getLog().getTail().getCommitPoint();
    if (committed.membersIndex() != state.effectiveGroupMembers().getLogIndex()) {
      return;
    }
    List<Member> step = pending.findNextStep(committed.members(), this::isMemberCurrent);
    if (step != null && tryToAppend(LibraryModels.createMembersOperation(step))) {
      step.stream()
          .filter(member -> member.voter() && !committed.members().contains(member))
          .forEach(member -> recordResponse(Endpoint.forId(member.id())));
    }
  }

  /**
   * Counts {@code voter} as reachable now. A read replica's replies are not counted, so a promoted
   * one starts with this; otherwise the leader could find its enlarged quorum silent, and step
   * down.
   */
  private void recordResponse(RaftEndpoint voter) {
    leaderState.getFollowerState(voter).responseReceived(0, node.getClock().millis());
  }

  /** Completes a finished membership change, once its result is visible to the caller. */
  void reportChange(List<Member> committedMembers) {
    if (change != null && change.tryToComplete(committedMembers, this::isMemberCurrent)) {
      change = null;
    }
  }

  private boolean tryToAppend(Object operation) {
    if (state.leadershipTransferState() != null
        || !state.log().checkAvailableCapacity(1)
        || !node.canReplicateNewOperation(operation)) {
      return false;
    }
    CompletableFuture<?> result = node.replicate(operation);
    if (result.isCompletedExceptionally()) {
      throw new IllegalStateException("MicroRaft refused an entry", result.exceptionNow());
    }
    return true;
  }

  void sendUpdates() {
    updateStreams();
    long nowNanos = System.nanoTime();
    for (FollowerStream stream : streams.values()) {
      stream.sendUpdates(nowNanos);
    }
  }

  private void updateStreams() {
    long membersIndex = state.effectiveGroupMembers().getLogIndex();
    if (membersIndex == streamsMembersIndex) {
      return;
    }
    streamsMembersIndex = membersIndex;
    for (int id : List.copyOf(streams.keySet())) {
      if (!state.isKnownMember(Endpoint.forId(id))) {
        matchIndexes.remove(id);
        context.runOnRaftThread(Objects.requireNonNull(streams.remove(id))::close);
      }
    }
    for (RaftEndpoint endpoint : state.remoteMembers()) {
      Member member = Endpoint.getMember(endpoint);
      streams.computeIfAbsent(member.id(), _ -> new FollowerStream(context, member, term));
    }
  }

  long getConsumedIndex() {
    long index = Long.MAX_VALUE;
    for (FollowerStream stream : streams.values()) {
      index = Math.min(index, stream.getConsumedIndex());
    }
    return index;
  }

  /** Returns the index that every follower is known to have. */
  long getReplicatedIndex() {
    return streams.values().stream()
        .mapToLong(FollowerStream::getAcknowledgedIndex)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns a voter that could take over and has applied {@code minAppliedIndex}, or null. */
  @Nullable RaftEndpoint findSuccessor(long minAppliedIndex) {
    return state.remoteVotingMembers().stream()
        .filter(
            endpoint -> {
              FollowerStream stream = streams.get(Endpoint.getMember(endpoint).id());
              return stream != null
                  && stream.isCaughtUp()
                  && stream.getAppliedIndex() >= minAppliedIndex;
            })
        .findFirst()
        .orElse(null);
  }

  void close() throws IOException {
    context.getGate().endLeadership();
    if (change != null) {
      change.fail("This server lost its leadership; the membership change may still commit");
    }
    for (FollowerStream stream : streams.values()) {
      stream.close();
    }
  }
}
