package dev.tidemark.replication.microraft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.replication.Member;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MembershipChangeTest {
  private static final Member LEADER = createMember(0, true);
  private static final Member VOTER = createMember(1, true);
  private static final List<Member> CURRENT = List.of(LEADER, VOTER);

  @Test
  void addsVoterAsReplicaAndPromotesItWhenCaughtUp() {
    List<Member> target = List.of(LEADER, VOTER, createMember(2, true));
    List<Member> withReplica = List.of(LEADER, VOTER, createMember(2, false));
    MembershipChange change = createChange(target);
    assertThat(change.findNextStep(CURRENT, _ -> true)).isEqualTo(withReplica);
    assertThat(change.findNextStep(withReplica, _ -> false)).isNull();
    assertThat(change.tryToComplete(withReplica)).isFalse();
    assertThat(change.findNextStep(withReplica, id -> id == 2)).isEqualTo(target);
    assertThat(change.tryToComplete(target)).isTrue();
  }

  @Test
  void refusesUnsafeChanges() {
    assertThatThrownBy(() -> createChange(List.of(VOTER))).hasMessageContaining("is the primary");
    assertThatThrownBy(() -> createChange(List.of(LEADER, createMember(2, true))))
        .hasMessageContaining("one member");
    assertThatThrownBy(() -> createChange(List.of(LEADER, createMember(1, false))))
        .hasMessageContaining("one member");
    assertThatThrownBy(() -> createChange(List.of(LEADER, VOTER, createMember(1, false))))
        .hasMessageContaining("not distinct");
  }

  @Test
  void refusesRemovalThatLeavesNoMajority() {
    MembershipChange change =
        new MembershipChange(
            List.of(LEADER, VOTER, createMember(2, true)), CURRENT, 0, new CompletableFuture<>());
    change.checkQuorum(id -> id != 2);
    assertThatThrownBy(() -> change.checkQuorum(id -> id != 1)).hasMessageContaining("1 of the 2");
  }

  private static MembershipChange createChange(List<Member> target) {
    return new MembershipChange(CURRENT, target, LEADER.id(), new CompletableFuture<>());
  }

  private static Member createMember(int id, boolean voter) {
    return new Member(id, "client-" + id + ":1", "peer-" + id + ":1", voter);
  }
}
