package dev.tidemark.replication.microraft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.replication.Member;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MembershipChangeTest {
  private static final Member LEADER = createMember(0, true);
  private static final Member FIRST = createMember(1, true);
  private static final Member SECOND = createMember(2, true);
  private static final Member REPLICA = createMember(3, false);
  private static final Member PROMOTED = REPLICA.toVoter();
  private static final List<Member> CURRENT = List.of(LEADER, FIRST, SECOND);
  private static final List<Member> WITH_REPLICA = List.of(LEADER, FIRST, SECOND, REPLICA);
  private static final List<Member> WITH_VOTER = List.of(LEADER, FIRST, SECOND, PROMOTED);

  @Test
  void addsVoterAsReplicaAndPromotesItWhenEveryVoterIsCurrent() {
    MembershipChange change = createChange(WITH_VOTER);
    assertThat(change.findNextStep(CURRENT, _ -> true)).isEqualTo(WITH_REPLICA);
    assertThat(change.findNextStep(WITH_REPLICA, id -> id != REPLICA.id())).isNull();
    assertThat(change.findNextStep(WITH_REPLICA, id -> id != SECOND.id())).isNull();
    assertThat(change.findNextStep(WITH_REPLICA, _ -> true)).isEqualTo(WITH_VOTER);
  }

  @Test
  void completesOnlyOnceEveryVoterHoldsTheMembership() {
    for (List<Member> target : List.of(WITH_VOTER, CURRENT)) {
      MembershipChange change = createChange(target);
      assertThat(change.tryToComplete(WITH_REPLICA, _ -> true)).isFalse();
      assertThat(change.tryToComplete(target, id -> id != SECOND.id())).isFalse();
      assertThat(change.tryToComplete(target, _ -> true)).isTrue();
    }
  }

  @Test
  void addsReplicaWhileVoterIsDown() {
    MembershipChange change = createChange(WITH_REPLICA);
    change.checkVoters(id -> id != SECOND.id());
    assertThat(change.findNextStep(CURRENT, _ -> false)).isEqualTo(WITH_REPLICA);
    assertThat(change.tryToComplete(WITH_REPLICA, _ -> false)).isTrue();
  }

  @Test
  void replacesDeadVoterByPromotingFirst() {
    List<Member> target = List.of(LEADER, FIRST, PROMOTED);
    MembershipChange change = createChange(target);
    change.checkVoters(id -> id != SECOND.id());
    assertThat(change.findNextStep(WITH_REPLICA, id -> id != SECOND.id())).isEqualTo(WITH_VOTER);
    assertThat(change.findNextStep(WITH_VOTER, id -> id != SECOND.id())).isEqualTo(target);
    assertThat(change.tryToComplete(target, id -> id != SECOND.id())).isTrue();
  }

  @Test
  void refusesToChangeVotersWhileOneThatStaysIsDown() {
    for (List<Member> target : List.of(WITH_VOTER, List.of(LEADER, FIRST, PROMOTED))) {
      assertThatThrownBy(() -> createChange(target).checkVoters(id -> id != FIRST.id()))
          .hasMessageContaining("the voters [1]");
    }
  }

  @Test
  void refusesUnsafeChanges() {
    assertRefused("is the primary", FIRST, SECOND, PROMOTED);
    assertRefused("at least 3 voters", LEADER, FIRST);
    assertRefused("at least 3 voters", LEADER, FIRST, REPLICA);
    assertRefused("one member", LEADER, FIRST, SECOND, REPLICA, createMember(4, false));
    assertRefused("lose its vote", LEADER, FIRST, createMember(2, false));
    assertRefused("not distinct", LEADER, FIRST, SECOND, createMember(1, false));
  }

  private static void assertRefused(String expectedMessage, Member... target) {
    assertThatThrownBy(() -> createChange(List.of(target))).hasMessageContaining(expectedMessage);
  }

  private static MembershipChange createChange(List<Member> target) {
    return new MembershipChange(CURRENT, target, LEADER.id(), new CompletableFuture<>());
  }

  private static Member createMember(int id, boolean voter) {
    return new Member(id, "client-" + id + ":1", "peer-" + id + ":1", voter);
  }
}
