package dev.tidemark.replication.microraft;

import dev.tidemark.replication.ClusterKind;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.store.CommitPoint;
import java.util.List;

/**
 * A promotion commits only on a majority of the old voters too. A majority of the new voters
 * implies that unless their number is odd; then the promoted voter does not count toward it.
 * Elections and the leader's quorum check use the same count: a leader that cannot commit verifies
 * nobody, and would prevent the election by every voter that can.
 */
final class PendingPromotion {
  private PendingPromotion() {}

  /** Returns whether a restart could otherwise exclude one of the committed {@code members}. */
  static boolean needsDurableCommitPoint(List<Member> members) {
    long voterCount = members.stream().filter(Member::voter).count();
    return voterCount > ClusterKind.MIN_VOTER_COUNT && voterCount % 2 == 1;
  }

  /** Returns whether {@code voterId} counts toward no majority until its promotion is committed. */
  static boolean excludesVoter(RaftContext context, int voterId) {
    Consensus consensus = context.getConsensus();
    CommitPoint committed = context.getLog().getTail().getCommitPoint();
    return consensus.getMembersIndex() > committed.index()
        && consensus.listVoterIds().size() % 2 == 1
        && consensus.isVoter(voterId)
        && committed.members().stream()
            .anyMatch(member -> member.id() == voterId && !member.voter());
  }
}
