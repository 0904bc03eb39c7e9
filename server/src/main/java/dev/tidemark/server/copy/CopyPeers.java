package dev.tidemark.server.copy;

import dev.tidemark.replication.Member;
import java.util.List;
import java.util.Set;

/**
 * The servers that can supply a store copy, or a record that is damaged in it.
 *
 * @param members the other members, the primary first
 * @param receiverIsVoter whether the receiver is a voter in the primary's membership
 * @param receiverIsVerified whether the receiver counts toward quorums
 */
public record CopyPeers(List<Member> members, boolean receiverIsVoter, boolean receiverIsVerified) {
  /**
   * Returns whether a copy may keep damage that the members in {@code answeredIds} cannot repair. A
   * silent member may have the last intact record, or be gone for good. So the copy waits for it
   * exactly as long as the cluster cannot commit without a silent member.
   */
  public boolean hasQuorum(Set<Integer> answeredIds) {
    List<Member> voters = members.stream().filter(Member::voter).toList();
    long answerCount = voters.stream().filter(voter -> answeredIds.contains(voter.id())).count();
    int voterCount = voters.size() + (receiverIsVoter ? 1 : 0);
    return answerCount == voters.size()
        || answerCount + (receiverIsVoter && receiverIsVerified ? 1 : 0) > voterCount / 2;
  }
}
