package dev.tidemark.replication.microraft;

import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.peer.PeerMessage;
import dev.tidemark.replication.microraft.peer.PeerMessage.AppendReply;
import dev.tidemark.replication.microraft.store.CommitPoint;
import dev.tidemark.replication.microraft.store.Entry;
import dev.tidemark.replication.microraft.store.MemberCodec;
import dev.tidemark.replication.microraft.store.RejoinNonces;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One term as the leader: proposals, the streams to the followers, and the filter on which
 * acknowledgments the {@link Consensus} may count. It belongs to the Raft thread.
 */
final class Leadership {
  private static final long UNLOGGED = Long.MAX_VALUE;

  private final RaftContext context;
  private final Consensus consensus;
  private final int selfId;
  private final int term;
  private final Map<Integer, FollowerStream> streams = new HashMap<>();

  /** Commands that cannot be appended yet. The server bounds the entries in flight. */
  private final Deque<byte[]> proposals = new ArrayDeque<>();

  /** The voters that have confirmed this leader since {@link #checkPromotionQuorum} last ran. */
  private final Set<Integer> contactedIds = new HashSet<>();

  private final FourVoterRule fourVoterRule;
  private boolean hasFourVoters;
  private int failedQuorumCheckCount;
  private long streamsMembersIndex = -1;
  private @Nullable MembershipChange change;
  private long changeStartNanos;

  /** The entry that every voter must hold to complete {@link #change}, or 0 if it needs none. */
  private long completionIndex;

  private @Nullable LeadershipTransfer transfer;
  private boolean resigned;

  Leadership(RaftContext context, int selfId) {
    this.context = context;
    this.selfId = selfId;
    consensus = context.getConsensus();
    term = consensus.getTerm();
    fourVoterRule = new FourVoterRule(context);
    updateStreams();
  }

  int getTerm() {
    return term;
  }

  boolean isCurrent() {
    return consensus.getRole() == Consensus.Role.LEADER && consensus.getTerm() == term;
  }

  void proposeCommand(byte[] payload) {
    proposals.addLast(payload);
  }

  void changeMembers(List<Member> members, CompletableFuture<Void> result) {
    CommitPoint committed = context.getLog().getTail().getCommitPoint();
    if (consensus.getMembersIndex() != committed.membersIndex()) {
      throw new IllegalStateException("Another membership change is not yet committed");
    }
    MembershipChange next = new MembershipChange(committed.members(), members, selfId, result);
    next.checkVoters(this::isMemberCurrent);
    if (change != null) {
      change.fail("A later membership change has replaced this one");
    }
    change = next;
    changeStartNanos = context.getNanos();
    completionIndex = PendingPromotion.needsDurableCommitPoint(members) ? UNLOGGED : 0;
    // A voter that has just died or is paused still looks connected.
    streams.values().forEach(FollowerStream::requestAcknowledgment);
  }

  void transferLeadership(int memberId, CompletableFuture<Void> result) {
    if (transfer != null) {
      throw new IllegalStateException("Another transfer is in progress");
    }
    if (!consensus.isVoter(memberId)) {
      throw new IllegalArgumentException("Member " + memberId + " is not a voter");
    }
    if (memberId != selfId && !isCaughtUp(memberId)) {
      throw new IllegalStateException(
          "Member " + memberId + " is unreachable, unverified or still catching up");
    }
    if (memberId == selfId) {
      result.complete(null);
    } else {
      transfer =
          new LeadershipTransfer(context, Objects.requireNonNull(streams.get(memberId)), result);
    }
  }

  /**
   * Falls silent, as if this process had ended. The followers elect a leader without waiting for
   * the entries that they lack, and this server steps down for lack of a majority.
   */
  void resignLeadership() {
    resigned = true;
    context.getNetwork().resetOutboundConnections();
  }

  boolean isTransferring() {
    return transfer != null || resigned;
  }

  private boolean isCaughtUp(int memberId) {
    FollowerStream stream = streams.get(memberId);
    return stream != null && stream.isCaughtUp();
  }

  /** Returns whether the member is verified, caught up and durably holds the last membership. */
  private boolean isMemberCurrent(int memberId) {
    return isCurrentThrough(memberId, consensus.getMembersIndex());
  }

  private boolean isCurrentThrough(int memberId, long index) {
    if (memberId == selfId) {
      return context.getGate().isVerified() && context.getLog().getDurableIndex() >= index;
    }
    FollowerStream stream = streams.get(memberId);
    return stream != null && stream.isCaughtUp() && stream.getAcknowledgedIndex() >= index;
  }

  /** A member that stopped just before the change was requested still looks current. */
  private boolean isMemberStillCurrent(int memberId) {
    FollowerStream stream = streams.get(memberId);
    long elapsedNanos = context.getNanos() - changeStartNanos;
    return isMemberCurrent(memberId)
        && (stream == null || stream.hasRepliedWithin(elapsedNanos - context.getHeartbeatNanos()));
  }

  void onConnected(int memberId) {
    FollowerStream stream = streams.get(memberId);
    if (stream != null) {
      stream.restart();
    }
  }

  /**
   * Of four voters, only acknowledgments that follow a process's start count together with its own.
   * An earlier one may be from a disk that was lost before that process's disk was.
   */
  void onNewProcess(int memberId) {
    if (hasFourVoters && consensus.isVoter(memberId)) {
      consensus.discardMatches();
      listVoterStreams().forEach(FollowerStream::requestAcknowledgment);
    }
  }

  /** Handles a reply of this term. */
  void onReply(Member sender, AppendReply reply) {
    int id = sender.id();
    FollowerStream stream = streams.get(id);
    // Only a server with another history reports more entries; it stops itself when it notices.
    if (stream == null || !consensus.isMember(id) || reply.index() > consensus.getLastIndex()) {
      return;
    }
    stream.onReply(reply);
    RejoinGate gate = context.getGate();
    gate.onFollowerReply(id, reply.nonce());
    // The library would count read replicas, too, when it checks that it still has a quorum.
    if (!consensus.isVoter(id)) {
      return;
    }
    boolean counts = reply.nonce() == PeerMessage.VERIFIED || FourVoterRule.isEnabled(context);
    if (counts && reply.accepted() && !(hasFourVoters && stream.isOutdated(reply))) {
      reportMatch(id, reply.index());
    }
    if (counts || gate.isExempt(id)) {
      consensus.reportContact(id);
      contactedIds.add(id);
    }
  }

  private void reportMatch(int voterId, long index) {
    boolean isExcluded = PendingPromotion.excludesVoter(context, voterId);
    consensus.reportMatch(
        voterId, isExcluded ? Math.min(index, consensus.getMembersIndex() - 1) : index);
  }

  /** Runs once per election timeout. The library's own check counts an excluded voter. */
  void checkPromotionQuorum() {
    Set<Integer> voterIds = consensus.listVoterIds();
    List<Integer> countedIds =
        voterIds.stream().filter(id -> !PendingPromotion.excludesVoter(context, id)).toList();
    long contactCount =
        countedIds.stream().filter(id -> id == selfId || contactedIds.contains(id)).count();
    boolean hasQuorum = countedIds.size() == voterIds.size() || contactCount > voterIds.size() / 2;
    failedQuorumCheckCount = hasQuorum ? 0 : failedQuorumCheckCount + 1;
    contactedIds.clear();
    // The first check may follow the election at once.
    if (failedQuorumCheckCount > 1) {
      consensus.stepDown(term);
    }
  }

  /** Reports the leader's own durable entries and appends the waiting ones. */
  void advanceLog() {
    long durableIndex = context.getLog().getDurableIndex();
    reportMatch(selfId, durableIndex);
    context.getGate().advanceLeaderVerification(term, consensus.getCommitIndex(), durableIndex);
    if (resigned || (transfer != null && transfer.advanceTransfer())) {
      return;
    }
    transfer = null;
    appendBarrier();
    if (hasFourVoters && (change == null || !change.changesVoters())) {
      fourVoterRule.enableIfComplete(this::isMemberCurrent);
    }
    if (change != null) {
      advanceChange(change);
    }
    while (!proposals.isEmpty() && consensus.tryAppend(Entry.Kind.COMMAND, proposals.getFirst())) {
      proposals.removeFirst();
    }
  }

  private void appendBarrier() {
    RejoinGate gate = context.getGate();
    if (!gate.getUnloggedNonces().isEmpty()) {
      byte[] payload = new RejoinNonces(gate.getUnloggedNonces()).encodeNonces();
      if (consensus.tryAppend(Entry.Kind.BARRIER, payload)) {
        gate.onBarrierAppended(consensus.getLastIndex());
      }
    }
  }

  private void advanceChange(MembershipChange pending) {
    CommitPoint committed = context.getLog().getTail().getCommitPoint();
    if (committed.membersIndex() != consensus.getMembersIndex()) {
      return;
    }
    // The record of a later entry stores a commit point that covers the membership.
    if (completionIndex == UNLOGGED
        && pending.isReached(committed.members())
        && consensus.tryAppend(Entry.Kind.BARRIER, RejoinNonces.EMPTY.encodeNonces())) {
      completionIndex = consensus.getLastIndex();
    }
    List<Member> step = pending.findNextStep(committed.members(), this::isMemberStillCurrent);
    IntPredicate holdsSwitch =
        id -> !pending.keepsVoter(id) || isCurrentThrough(id, fourVoterRule.getLastSwitchIndex());
    if (step != null
        && fourVoterRule.prepareStep(step, holdsSwitch)
        && consensus.tryAppend(Entry.Kind.MEMBERS, MemberCodec.encodeMembers(step))) {
      // A read replica's replies are not counted, so the leader could find its enlarged quorum
      // silent, and step down.
      step.stream()
          .filter(member -> member.voter() && !committed.members().contains(member))
          .forEach(member -> consensus.reportContact(member.id()));
    }
  }

  /** Completes a finished membership change, once its result is visible to the caller. */
  void reportChange(List<Member> committedMembers) {
    if (change != null
        && change.tryToComplete(
            committedMembers,
            id -> isMemberStillCurrent(id) && isCurrentThrough(id, completionIndex))) {
      change = null;
    }
  }

  void sendUpdates() throws IOException {
    if (resigned) {
      return;
    }
    updateStreams();
    updateUnanimousIndex();
    long nowNanos = context.getNanos();
    for (FollowerStream stream : streams.values()) {
      stream.sendUpdates(nowNanos);
    }
  }

  /** The index must cover the last membership, so that a follower can tell whose it is. */
  private void updateUnanimousIndex() throws IOException {
    long index = Math.min(context.getLog().getDurableIndex(), consensus.getCommitIndex());
    for (FollowerStream stream : streams.values()) {
      if (consensus.isVoter(stream.getFollower().id())) {
        index = Math.min(index, stream.getAcknowledgedIndex());
      }
    }
    if (index >= consensus.getMembersIndex()) {
      context.getLog().recordUnanimousIndex(index);
    }
  }

  private void updateStreams() {
    long membersIndex = consensus.getMembersIndex();
    if (membersIndex == streamsMembersIndex) {
      return;
    }
    streamsMembersIndex = membersIndex;
    hasFourVoters = consensus.listVoterIds().size() == 4;
    for (int id : List.copyOf(streams.keySet())) {
      if (!consensus.isMember(id)) {
        context.runOnRaftThread(Objects.requireNonNull(streams.remove(id))::close);
      }
    }
    for (Member member : consensus.listPeers()) {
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

  /** Returns a member that has applied {@code minIndex}. Only committed entries are applied. */
  @Nullable Member findCopySource(long minIndex) {
    return streams.values().stream()
        .filter(
            stream ->
                stream.hasRepliedWithin(context.getElectionTimeoutNanos())
                    && stream.getAppliedIndex() >= minIndex)
        .map(FollowerStream::getFollower)
        .findFirst()
        .orElse(null);
  }

  /** Returns the streams of all other members. */
  List<FollowerStream> listStreams() {
    return List.copyOf(streams.values());
  }

  /** Returns the streams of the other voters, by member ID. */
  List<FollowerStream> listVoterStreams() {
    return consensus.listVoterIds().stream()
        .filter(streams::containsKey)
        .map(id -> Objects.requireNonNull(streams.get(id)))
        .toList();
  }

  void close() throws IOException {
    context.getGate().endLeadership();
    if (transfer != null) {
      transfer.onLeadershipEnded();
    }
    if (change != null) {
      change.fail("This server lost its leadership; the membership change may still commit");
    }
    for (FollowerStream stream : streams.values()) {
      stream.close();
    }
  }
}
