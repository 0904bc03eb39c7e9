package dev.tidemark.replication.microraft;

import static dev.tidemark.replication.microraft.peer.PeerMessage.VERIFIED;

import dev.tidemark.replication.microraft.peer.PeerMessage.Admission;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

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
 *       began, so that no vote predates another voter's loss.
 *   <li>It becomes verified once it durably holds an entry that a leader appended after learning
 *       its nonce, if that entry is committed (therefore without it) or if every voter elected that
 *       leader.
 * </ol>
 *
 * <p>{@code models/rejoin.pml} checks the rule. This class has no I/O and belongs to the Raft
 * thread.
 */
final class RejoinGate {
  private final int selfId;
  private long nonce;

  // As a candidate: the nonce of each grant, by voter.
  private final Map<Integer, Long> preVotes = new HashMap<>();
  private final Map<Integer, Long> votes = new HashMap<>();
  private Map<Integer, Long> noncesBeforeCandidacy = Map.of();

  // As a leader.
  private record Verification(Admission admission, boolean exempt) {}

  private final Map<Integer, Verification> verifications = new HashMap<>();

  // As a follower.
  private int admissionTerm;
  private long admissionIndex;

  RejoinGate(int selfId, long nonce) {
    this.selfId = selfId;
    this.nonce = nonce;
  }

  long getNonce() {
    return nonce;
  }

  boolean isVerified() {
    return nonce == VERIFIED;
  }

  /** Verifies a server that has no other voter to do it; see {@link SoleVoterGuard}. */
  void verifySoleVoter() {
    nonce = VERIFIED;
  }

  void startPreVote() {
    preVotes.clear();
  }

  /** Returns the voters whose pre-votes Raft may now count: a quorum, or none. */
  Set<Integer> onPreVoteGranted(int voterId, long voterNonce, Set<Integer> voterIds) {
    preVotes.put(voterId, voterNonce);
    return hasVerifiedMajority(preVotes, voterIds) || hasEveryVoter(preVotes, voterIds)
        ? Set.copyOf(preVotes.keySet())
        : Set.of();
  }

  void startCandidacy() {
    noncesBeforeCandidacy = Map.copyOf(preVotes);
    votes.clear();
    verifications.clear();
  }

  /**
   * Returns the voters whose votes Raft may now count: a quorum, or none.
   *
   * @param nextIndex the index of the first entry that this server would append as the leader
   */
  Set<Integer> onVoteGranted(int voterId, long voterNonce, Set<Integer> voterIds, long nextIndex) {
    if (voterNonce == VERIFIED
        || noncesBeforeCandidacy.getOrDefault(voterId, VERIFIED) == voterNonce) {
      votes.put(voterId, voterNonce);
    }
    if (hasEveryVoter(votes, voterIds)) {
      nonce = VERIFIED;
      votes.forEach(
          (id, granted) ->
              verifications.put(id, new Verification(new Admission(granted, nextIndex), true)));
    } else if (!hasVerifiedMajority(votes, voterIds)) {
      return Set.of();
    }
    return Set.copyOf(votes.keySet());
  }

  private boolean hasVerifiedMajority(Map<Integer, Long> grants, Set<Integer> voterIds) {
    long otherCount =
        voterIds.stream().filter(id -> Long.valueOf(VERIFIED).equals(grants.get(id))).count();
    return isVerified() && voterIds.contains(selfId) && 1 + otherCount > voterIds.size() / 2;
  }

  private boolean hasEveryVoter(Map<Integer, Long> grants, Set<Integer> voterIds) {
    return voterIds.contains(selfId)
        && voterIds.stream().allMatch(id -> id == selfId || grants.containsKey(id));
  }

  /**
   * Notes a follower's reply on the leader. Returns whether its nonce is new, in which case the
   * leader must append an entry, at {@code nextIndex} or later.
   */
  boolean onFollowerReply(int followerId, long followerNonce, long nextIndex) {
    if (followerNonce == VERIFIED) {
      verifications.remove(followerId);
      return false;
    }
    Verification known = verifications.get(followerId);
    if (known != null && known.admission().nonce() == followerNonce) {
      return false;
    }
    verifications.put(followerId, new Verification(new Admission(followerNonce, nextIndex), false));
    return true;
  }

  /** Returns whether the follower becomes verified without the help of the other voters. */
  boolean isExempt(int followerId) {
    Verification verification = verifications.get(followerId);
    return verification != null && verification.exempt();
  }

  Admission getAdmission(int followerId, long commitIndex) {
    Verification verification = verifications.get(followerId);
    return verification != null
            && (verification.exempt() || verification.admission().index() <= commitIndex)
        ? verification.admission()
        : Admission.NONE;
  }

  void endLeadership() {
    verifications.clear();
  }

  void onAdmission(int term, Admission admission) {
    if (!isVerified() && admission.nonce() == nonce) {
      admissionTerm = term;
      admissionIndex = admission.index();
    }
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
