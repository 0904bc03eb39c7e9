package dev.tidemark.replication.microraft;

import dev.tidemark.replication.ClusterKind;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.store.MemberCodec;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A requested membership, reached in steps of one member: at most one addition or promotion, then
 * the removals. A new voter first joins as a read replica, so that no quorum waits for it.
 *
 * <p>An election by every voter asks only the voters that its candidate knows, so a voter that has
 * missed a change can elect a leader without the new ones. Therefore the voters change only while
 * every voter that stays is current, and a change is complete only once they all hold it. {@code
 * models/membership.pml} checks the rules.
 */
final class MembershipChange {
  private final List<Member> target;
  private final @Nullable Member added;
  private final boolean changesVoters;
  private final boolean awaitsEveryVoter;
  private final List<Member> stayingVoters;
  private final CompletableFuture<Void> result;

  /**
   * A {@code target} that equals {@code current} waits for the completion of the last change.
   *
   * @throws IllegalArgumentException if the change is not safe
   */
  MembershipChange(
      List<Member> current, List<Member> target, int leaderId, CompletableFuture<Void> result) {
    this.target = target;
    this.result = result;
    List<Member> additions = target.stream().filter(member -> !current.contains(member)).toList();
    checkTarget(current, additions, leaderId);
    added = additions.isEmpty() ? null : additions.getFirst();
    stayingVoters = listVoters(target).stream().filter(current::contains).toList();
    changesVoters = !Set.copyOf(listVoters(current)).equals(Set.copyOf(listVoters(target)));
    awaitsEveryVoter = changesVoters || isReached(current);
  }

  private void checkTarget(List<Member> current, List<Member> additions, int leaderId) {
    if (target.stream().map(Member::id).distinct().count() < target.size()) {
      throw new IllegalArgumentException("The member IDs in " + target + " are not distinct");
    }
    if (additions.size() > 1) {
      throw new IllegalArgumentException(
          "A change may add or promote one member, but this one has " + additions);
    }
    for (Member addition : additions) {
      if (current.stream()
          .anyMatch(
              member -> member.id() == addition.id() && !member.equals(toReplica(addition)))) {
        throw new IllegalArgumentException(
            "Member " + addition.id() + " can neither change its addresses nor lose its vote");
      }
    }
    if (target.stream().noneMatch(member -> member.id() == leaderId)) {
      throw new IllegalArgumentException(
          "Member " + leaderId + " is the primary; transfer that role before removing it");
    }
    if (!ClusterKind.REPLICATED.allowsMembers(target)) {
      throw new IllegalArgumentException(
          "A replicated cluster needs at least %s voters, but the change would leave %s"
              .formatted(ClusterKind.MIN_VOTER_COUNT, listVoters(target).size()));
    }
    List<Member> largest = Stream.concat(current.stream(), additions.stream()).toList();
    if (MemberCodec.getStoredBytes(
            largest.stream().map(MembershipChange::toReplica).distinct().toList())
        > MemberCodec.MAX_MEMBERS_BYTES) {
      throw new IllegalArgumentException(
          "The members' addresses exceed " + MemberCodec.MAX_MEMBERS_BYTES + " bytes in total");
    }
  }

  /** Refuses to change the voters while one that stays is not current. */
  void checkVoters(IntPredicate isCurrent) {
    List<Integer> laggingIds =
        stayingVoters.stream().map(Member::id).filter(id -> !isCurrent.test(id)).toList();
    if (changesVoters && !laggingIds.isEmpty()) {
      throw new IllegalStateException(
          "The voters cannot change while the voters %s are unreachable, unverified or catching up"
              .formatted(laggingIds));
    }
  }

  /**
   * Returns the membership to log after {@code committed}, or null if there is none yet.
   *
   * @param isCurrent tests whether a member is verified, caught up and holds {@code committed}
   */
  @Nullable List<Member> findNextStep(List<Member> committed, IntPredicate isCurrent) {
    if (isReached(committed)) {
      return null;
    }
    if (added != null && committed.stream().noneMatch(added::isSameServer)) {
      return Stream.concat(committed.stream(), Stream.of(toReplica(added))).toList();
    }
    if (changesVoters && !areVotersCurrent(isCurrent)) {
      return null;
    }
    if (added != null && !committed.contains(added)) {
      return committed.stream().map(member -> member.isSameServer(added) ? added : member).toList();
    }
    Member removed =
        committed.stream().filter(member -> !target.contains(member)).findFirst().orElseThrow();
    return committed.stream().filter(member -> !member.equals(removed)).toList();
  }

  /** Completes the result if the change is complete, and returns whether the result is done. */
  boolean tryToComplete(List<Member> committed, IntPredicate isCurrent) {
    if (isReached(committed) && (!awaitsEveryVoter || areVotersCurrent(isCurrent))) {
      result.complete(null);
    }
    return result.isDone();
  }

  boolean changesVoters() {
    return changesVoters;
  }

  boolean keepsVoter(int memberId) {
    return stayingVoters.stream().anyMatch(voter -> voter.id() == memberId);
  }

  void fail(String reason) {
    result.completeExceptionally(new IllegalStateException(reason));
  }

  private boolean areVotersCurrent(IntPredicate isCurrent) {
    return listVoters(target).stream().mapToInt(Member::id).allMatch(isCurrent);
  }

  boolean isReached(List<Member> committed) {
    return Set.copyOf(committed).equals(Set.copyOf(target));
  }

  private static List<Member> listVoters(List<Member> members) {
    return members.stream().filter(Member::voter).toList();
  }

  private static Member toReplica(Member member) {
    return new Member(member.id(), member.clientAddress(), member.peerAddress(), false);
  }
}
