package dev.tidemark.server.copy;

import dev.tidemark.replication.Member;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The servers that can supply a store copy, or a record that is damaged in it.
 *
 * @param members the other members, in the order in which they are tried
 * @param receiverIsVoter whether the receiver is a voter in the primary's membership
 * @param receiverIsVerified whether the receiver counts toward quorums
 * @param isPeerVerified tests whether another member counts toward quorums now; it may block
 */
public record CopyPeers(
    List<Member> members,
    boolean receiverIsVoter,
    boolean receiverIsVerified,
    Predicate<Member> isPeerVerified) {
  /**
   * Returns whether a copy may keep damage that the members in {@code answeredIds} cannot repair. A
   * silent member may have the last intact record, or be gone for good. So the copy waits for it
   * exactly as long as the cluster cannot commit without a silent member.
   */
  public boolean hasQuorum(Set<Integer> answeredIds) {
    List<Member> voters = members.stream().filter(Member::voter).toList();
    List<Member> answered =
        voters.stream().filter(voter -> answeredIds.contains(voter.id())).toList();
    if (answered.size() == voters.size()) {
      return true;
    }
    long verifiedCount = answered.stream().filter(isPeerVerified).count();
    int voterCount = voters.size() + (receiverIsVoter ? 1 : 0);
    return verifiedCount + (receiverIsVoter && receiverIsVerified ? 1 : 0) > voterCount / 2;
  }
}
