package dev.tidemark.replication.microraft;

import static dev.tidemark.replication.microraft.peer.PeerMessage.VERIFIED;

import dev.tidemark.replication.microraft.peer.PeerMessage.Admission;
import dev.tidemark.replication.microraft.peer.PeerMessage.VoteReply;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * The rejoin rule, as a filter on Raft's votes and acknowledgments. Raft assumes that a server
 * remembers what it has acknowledged and whom it has voted for; one that returns with an old or
 * empty disk does not. So a server that cannot prove its disk starts unverified, with a random
 * nonce that marks its replies, and:
 *
 * <ol>
 *   <li>Its acknowledgments count toward no commit.
 *   <li>An election needs a majority of verified voters that includes the candidate, or else every
 *       voter. In the second case each nonce must have reached the candidate before its candidacy
 *       began, so that no vote predates another voter's loss. A verified voter becomes unverified
 *       with such a vote. A majority must also have a log: servers with empty disks may have been
 *       removed, like the candidate.
 *   <li>It becomes verified once it durably holds a leader's barrier that names its nonce, if that
 *       entry is committed (therefore without it), or if every voter elected that leader and the
 *       leader holds it durably.
 * </ol>
 *
 * <p>So every quorum of verified voters includes one that holds the barrier, which {@link
 * DiskFence} relies on. The {@link FourVoterRule} replaces the first two conditions.
 *
 * <p>{@code models/rejoin.pml} checks the rule. This class has no I/O and belongs to the Raft
 * thread.
 */
final class RejoinGate {
  private static final long UNLOGGED = Long.MAX_VALUE;

  private final int selfId;
  private final IntPredicate isExcluded;
  private long nonce;

  // As a candidate: the nonce of each grant, by voter.
  private final Map<Integer, Long> preVotes = new HashMap<>();
  private final Map<Integer, Long> votes = new HashMap<>();
  private Map<Integer, Long> noncesBeforeCandidacy = Map.of();
  private final Set<Integer> emptyLogVoterIds = new TreeSet<>();
  private boolean needsEveryVoter;
  private long assignedNonce;

  // As a leader. An admission's index is UNLOGGED until its barrier is appended.
  private record Verification(Admission admission, boolean exempt) {}

  private final Map<Integer, Verification> verifications = new HashMap<>();
  private final Map<Integer, Long> unloggedNonces = new HashMap<>();

  // As a follower.
  private int admissionTerm;
  private long admissionIndex;

  /** {@code isExcluded} tests whether a voter counts toward no majority at present. */
  RejoinGate(int selfId, long nonce, IntPredicate isExcluded) {
    this.isExcluded = isExcluded;
    this.selfId = selfId;
    this.nonce = nonce;
  }

  long getNonce() {
    return nonce;
  }

  boolean isVerified() {
    return nonce == VERIFIED;
  }

  /** Makes a verified server start the rule again, with {@code newNonce}. */
  void revokeVerification(long newNonce) {
    nonce = newNonce;
    admissionIndex = 0;
  }

  /** Verifies a server that has taken no part in Raft since a peer proved its disk. */
  void markVerified() {
    nonce = VERIFIED;
  }

  void startPreVote() {
    preVotes.clear();
    emptyLogVoterIds.clear();
    needsEveryVoter = false;
  }

  /** Precedes {@link #onPreVoteGranted} if the log of {@code voterId} is empty. */
  void recordEmptyLog(int voterId) {
    emptyLogVoterIds.add(voterId);
  }

  /** Returns whether less than half of {@code voterIds} reported an empty log in this pre-vote. */
  boolean hasMajorityOfLogs(Set<Integer> voterIds) {
    return 2 * voterIds.stream().filter(emptyLogVoterIds::contains).count() < voterIds.size();
  }

  /** Returns the voters whose pre-votes Raft may now count: a quorum, or none. */
  Set<Integer> onPreVoteGranted(int voterId, long voterNonce, Set<Integer> voterIds) {
    preVotes.put(voterId, voterNonce);
    boolean hasMajority = hasVerifiedMajority(preVotes, voterIds);
    needsEveryVoter =
        !hasMajority && hasEveryVoter(preVotes, voterIds) && hasMajorityOfLogs(voterIds);
    return hasMajority || needsEveryVoter ? new TreeSet<>(preVotes.keySet()) : Set.of();
  }

  /** Starts the election that the last pre-vote allows. {@code freshNonce} is random. */
  void startCandidacy(long freshNonce) {
    noncesBeforeCandidacy = Map.copyOf(preVotes);
    assignedNonce = needsEveryVoter ? freshNonce : VERIFIED;
    // The election of a leadership transfer has no pre-vote, and must not reuse this one.
    startPreVote();
    votes.clear();
    endLeadership();
  }

  /** Returns the nonce that verified voters take with their vote, or {@code VERIFIED} for none. */
  long getAssignedNonce() {
    return assignedNonce;
  }

  /** Returns the voters whose votes Raft may now count: a quorum, or none. */
  Set<Integer> onVoteGranted(int voterId, long voterNonce, Set<Integer> voterIds) {
    if (voterNonce == VERIFIED
        || voterNonce == assignedNonce
        || noncesBeforeCandidacy.getOrDefault(voterId, VERIFIED) == voterNonce) {
      votes.put(voterId, voterNonce);
    }
    if (assignedNonce != VERIFIED && hasEveryVoter(votes, voterIds)) {
      unloggedNonces.put(selfId, assignedNonce);
      nonce = VERIFIED;
      votes.forEach((id, granted) -> startVerification(id, granted, true));
    } else if (!hasVerifiedMajority(votes, voterIds)) {
      return Set.of();
    }
    return new TreeSet<>(votes.keySet());
  }

  /** Returns the voters that Raft may now count under the {@link FourVoterRule}. */
  Set<Integer> onFourVoterGrant(int voterId, VoteReply reply, Set<Integer> voterIds) {
    Map<Integer, Long> grants = reply.preVote() ? preVotes : votes;
    if (!reply.emptyLog()) {
      grants.put(voterId, reply.nonce());
    }
    long grantCount =
        voterIds.stream().filter(id -> id == selfId || grants.containsKey(id)).count();
    return grantCount > voterIds.size() / 2 ? new TreeSet<>(grants.keySet()) : Set.of();
  }

  private boolean hasVerifiedMajority(Map<Integer, Long> grants, Set<Integer> voterIds) {
    long voteCount =
        voterIds.stream()
            .filter(id -> id == selfId || Long.valueOf(VERIFIED).equals(grants.get(id)))
            .filter(id -> !isExcluded.test(id))
            .count();
    return isVerified() && voterIds.contains(selfId) && voteCount > voterIds.size() / 2;
  }

  private boolean hasEveryVoter(Map<Integer, Long> grants, Set<Integer> voterIds) {
    return voterIds.contains(selfId)
        && voterIds.stream().allMatch(id -> id == selfId || grants.containsKey(id));
  }

  /** Notes a follower's reply on the leader. */
  void onFollowerReply(int followerId, long followerNonce) {
    Verification known = verifications.get(followerId);
    if (followerNonce == VERIFIED) {
      verifications.remove(followerId);
    } else if (known == null || known.admission().nonce() != followerNonce) {
      startVerification(followerId, followerNonce, false);
    }
  }

  /** Lets a leader that the {@link FourVoterRule} has elected rejoin as its followers do. */
  void advanceLeaderVerification(int term, long commitIndex, long durableIndex) {
    if (!isVerified()) {
      onFollowerReply(selfId, nonce);
      onAdmission(term, getAdmission(selfId, commitIndex, durableIndex));
      onDurableMatch(term, durableIndex);
    }
  }

  private void startVerification(int followerId, long followerNonce, boolean exempt) {
    if (followerNonce != VERIFIED) {
      verifications.put(
          followerId, new Verification(new Admission(followerNonce, UNLOGGED), exempt));
      unloggedNonces.put(followerId, followerNonce);
    }
  }

  /** Returns the nonces, by member, that the leader must append in a barrier. */
  Map<Integer, Long> getUnloggedNonces() {
    return unloggedNonces;
  }

  /** Reports that the barrier at {@code index} names all of {@link #getUnloggedNonces}. */
  void onBarrierAppended(long index) {
    unloggedNonces.forEach(
        (id, logged) ->
            verifications.computeIfPresent(
                id, (_, known) -> new Verification(new Admission(logged, index), known.exempt())));
    unloggedNonces.clear();
  }

  /** Returns whether the follower becomes verified without the help of the other voters. */
  boolean isExempt(int followerId) {
    Verification verification = verifications.get(followerId);
    return verification != null && verification.exempt();
  }

  /** Returns what the leader, whose own log is durable through {@code durableIndex}, may send. */
  Admission getAdmission(int followerId, long commitIndex, long durableIndex) {
    Verification verification = verifications.get(followerId);
    return verification != null
            && verification.admission().index()
                <= (verification.exempt() ? durableIndex : commitIndex)
        ? verification.admission()
        : Admission.NONE;
  }

  void endLeadership() {
    verifications.clear();
    unloggedNonces.clear();
  }

  /** Every append repeats the admission, unless another nonce of this member has replaced it. */
  void onAdmission(int term, Admission admission) {
    admissionTerm = term;
    admissionIndex = !isVerified() && admission.nonce() == nonce ? admission.index() : 0;
  }

  /** Returns whether this unverified server's barrier is committed. */
  boolean isAdmissionCommitted(long commitIndex) {
    return !isVerified() && admissionIndex > 0 && admissionIndex <= commitIndex;
  }

  /**
   * Reports that the durable log matches that of the leader of {@code term} up to {@code index}.
   */
  void onDurableMatch(int term, long index) {
    if (admissionIndex > 0 && term == admissionTerm && index >= admissionIndex) {
      nonce = VERIFIED;
    }
  }
}
