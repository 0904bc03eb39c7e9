package dev.tidemark.replication.microraft;

import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.store.MemberCodec;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A requested change of one member, as safe steps. A new voter first joins as a read replica and is
 * promoted when it is verified and caught up, so that no quorum ever waits for it.
 */
final class MembershipChange {
  private final List<Member> target;
  private final @Nullable Member newVoter;
  private final boolean removesVoter;
  private final CompletableFuture<Void> result;

  /** Throws {@link IllegalArgumentException} for a change that is not safe. */
  MembershipChange(
      List<Member> current, List<Member> target, int leaderId, CompletableFuture<Void> result) {
    this.target = target;
    this.result = result;
    List<Member> removed = current.stream().filter(member -> !target.contains(member)).toList();
    List<Member> added = target.stream().filter(member -> !current.contains(member)).toList();
    boolean isPromotion =
        removed.size() == 1
            && added.size() == 1
            && removed.getFirst().equals(toReplica(added.getFirst()));
    if (target.stream().map(Member::id).distinct().count() < target.size()) {
      throw new IllegalArgumentException("The member IDs in " + target + " are not distinct");
    }
    if (removed.size() + added.size() > 1 && !isPromotion) {
      throw new IllegalArgumentException(
          "A change must add, remove or promote one member, but this one removes %s and adds %s"
              .formatted(removed, added));
    }
    if (removed.stream().anyMatch(member -> member.id() == leaderId)) {
      throw new IllegalArgumentException(
          "Member " + leaderId + " is the primary; transfer that role before removing it");
    }
    if (MemberCodec.getStoredBytes(target) > MemberCodec.MAX_MEMBERS_BYTES) {
      throw new IllegalArgumentException(
          "The members' addresses exceed " + MemberCodec.MAX_MEMBERS_BYTES + " bytes in total");
    }
    removesVoter = removed.stream().anyMatch(Member::voter);
    newVoter = added.stream().filter(Member::voter).findFirst().orElse(null);
  }

  /** Refuses to remove a voter without which the others could commit nothing. */
  void checkQuorum(IntPredicate isCaughtUp) {
    List<Member> voters = target.stream().filter(Member::voter).toList();
    long readyCount = voters.stream().filter(voter -> isCaughtUp.test(voter.id())).count();
    if (removesVoter && readyCount <= voters.size() / 2) {
      throw new IllegalStateException(
          "Only %s of the %s remaining voters are verified and caught up, which is no majority"
              .formatted(readyCount, voters.size()));
    }
  }

  private static Member toReplica(Member member) {
    return new Member(member.id(), member.clientAddress(), member.peerAddress(), false);
  }

  /** Returns the membership to log after {@code committed}, or null if there is none yet. */
  @Nullable List<Member> findNextStep(List<Member> committed, IntPredicate isCaughtUp) {
    if (isReached(committed)) {
      return null;
    }
    if (newVoter == null) {
      return target;
    }
    if (!committed.contains(toReplica(newVoter))) {
      return target.stream()
          .map(member -> member.equals(newVoter) ? toReplica(member) : member)
          .toList();
    }
    return isCaughtUp.test(newVoter.id()) ? target : null;
  }

  boolean tryToComplete(List<Member> committed) {
    if (isReached(committed)) {
      result.complete(null);
    }
    return result.isDone();
  }

  private boolean isReached(List<Member> committed) {
    return Set.copyOf(committed).equals(Set.copyOf(target));
  }

  void fail(String reason) {
    result.completeExceptionally(new IllegalStateException(reason));
  }
}
