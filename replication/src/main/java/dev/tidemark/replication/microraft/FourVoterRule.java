package dev.tidemark.replication.microraft;

import dev.tidemark.replication.ClusterKind;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.store.CommitPoint;
import dev.tidemark.replication.microraft.store.Entry;
import dev.tidemark.replication.microraft.store.RejoinNonces;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Two majorities of four voters share two, of which at most one has lost data at any instant. So
 * any three may elect and commit, verified or not, if their processes ran at a common instant:
 *
 * <ul>
 *   <li>{@link Elections} counts only the votes of processes that precede the candidacy.
 *   <li>{@link Leadership} discards its acknowledgments when it meets a new process.
 * </ul>
 *
 * <p>An unverified voter, the leader included, becomes verified when its barrier is committed.
 *
 * <p>The majorities of another membership need not share two voters with these. So the rule is
 * enabled by a barrier once all four hold their membership, and disabled by another before the
 * voters change. An instance appends those for one leader, and belongs to the Raft thread. {@code
 * models/rejoin.pml} checks the rule, and {@code models/membership.pml} the barriers.
 */
final class FourVoterRule {
  private final RaftContext context;
  private final Consensus consensus;

  /** No barrier after this index enables or disables the rule. */
  private long lastSwitchIndex;

  FourVoterRule(RaftContext context) {
    this.context = context;
    consensus = context.getConsensus();
    lastSwitchIndex = consensus.getLastIndex();
  }

  /** Returns whether the rule is enabled at the end of this server's log. */
  static boolean isEnabled(RaftContext context) {
    return context.getLog().getLatestNonces().enablesFourVoterRule();
  }

  /** {@code isCurrent} tests whether a voter is verified and holds the last membership. */
  void enableIfComplete(IntPredicate isCurrent) {
    if (!isEnabled(context)
        && consensus.getMembersIndex() <= consensus.getCommitIndex()
        && consensus.listVoterIds().stream().allMatch(isCurrent::test)) {
      appendSwitch(true);
    }
  }

  /**
   * Disables the rule if {@code step} changes four voters, and returns whether it may be appended.
   *
   * @param holdsSwitch tests whether a voter holds {@link #getLastSwitchIndex}, or need not
   */
  boolean prepareStep(List<Member> step, IntPredicate holdsSwitch) {
    CommitPoint committed = context.getLog().getTail().getCommitPoint();
    if (!ClusterKind.hasFourVoters(committed.members()) || ClusterKind.hasFourVoters(step)) {
      return true;
    }
    if (isEnabled(context)) {
      appendSwitch(false);
      return false;
    }
    return committed.index() >= lastSwitchIndex
        && consensus.listVoterIds().stream().allMatch(holdsSwitch::test);
  }

  long getLastSwitchIndex() {
    return lastSwitchIndex;
  }

  private void appendSwitch(boolean enabled) {
    byte[] payload = RejoinNonces.createFourVoterSwitch(enabled).encodeNonces();
    if (consensus.tryAppend(Entry.Kind.BARRIER, payload)) {
      lastSwitchIndex = consensus.getLastIndex();
    }
  }
}
