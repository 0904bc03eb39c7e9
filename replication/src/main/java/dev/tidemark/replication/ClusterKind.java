package dev.tidemark.replication;

import java.util.List;

/**
 * Whether a cluster has peers, which is fixed when it is created. No membership of a replicated
 * cluster makes one server a majority, so neither does a disk of any age.
 */
public enum ClusterKind {
  /** One server, without peers or read replicas. */
  STANDALONE,
  /** At least {@link #MIN_VOTER_COUNT} voters, and any number of read replicas. */
  REPLICATED;

  public static final int MIN_VOTER_COUNT = 3;

  /** Returns whether {@code members} have four voters, of which any three elect without markers. */
  public static boolean hasFourVoters(List<Member> members) {
    return members.stream().filter(Member::voter).count() == 4;
  }

  /** Returns the kind of a cluster that is created with {@code members}. */
  public static ClusterKind forFoundingMembers(List<Member> members) {
    return members.size() == 1 ? STANDALONE : REPLICATED;
  }

  /** Returns whether a cluster of this kind may have {@code members}. */
  public boolean allowsMembers(List<Member> members) {
    long voterCount = members.stream().filter(Member::voter).count();
    return this == STANDALONE
        ? members.size() == 1 && voterCount == 1
        : voterCount >= MIN_VOTER_COUNT;
  }
}
