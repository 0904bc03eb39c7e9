package dev.tidemark.replication.microraft;

import dev.tidemark.replication.microraft.peer.PeerMessage.Append;
import dev.tidemark.replication.microraft.store.CommitPoint;

/**
 * The leader and any follower are a majority of three voters. So a follower that learns which
 * entries are durable on its leader commits those that are durable on itself too, one round trip
 * before the leader's commit index would arrive (journal/hot-node.md).
 *
 * <p>It commits only what its own acknowledgment would commit on the leader. {@code
 * models/rejoin.pml} and {@code models/membership.pml} check that this holds although the leader
 * may never get that acknowledgment. An instance is the follower's side, and belongs to the Raft
 * thread.
 */
final class FollowerCommit {
  private static final int VOTER_COUNT = 3;

  private final RaftContext context;
  private int term;
  private long leaderDurableIndex;

  FollowerCommit(RaftContext context) {
    this.context = context;
  }

  /**
   * On the leader, returns the index through which the copy of {@code followerId} completes a
   * majority, or 0. Every entry after the commit point then has the leader's term and these voters.
   */
  static long getLeaderDurableIndex(RaftContext context, int followerId) {
    Consensus consensus = context.getConsensus();
    CommitPoint committed = context.getLog().getTail().getCommitPoint();
    boolean completesMajority =
        consensus.getVoterCount() == VOTER_COUNT
            && consensus.isVoter(followerId)
            && consensus.getMembersIndex() <= committed.index()
            && committed.term() == consensus.getTerm()
            && context.getGate().isVerified();
    return completesMajority ? context.getLog().getDurableIndex() : 0;
  }

  /** Follows the handling of {@code append} by the {@link Consensus}. */
  void recordAppend(Append append) {
    if (append.term() == context.getConsensus().getTerm()) {
      term = append.term();
      leaderDurableIndex = append.leaderDurableIndex();
    }
  }

  /** {@code durableMatch} is the index that this server may acknowledge in its current term. */
  void commitThrough(long durableMatch) {
    Consensus consensus = context.getConsensus();
    long index = Math.min(leaderDurableIndex, durableMatch);
    if (index > consensus.getCommitIndex()
        && term == consensus.getTerm()
        && context.getGate().isVerified()) {
      consensus.advanceCommitIndex(index);
      context.getLog().commitThrough(index);
    }
  }
}
