package dev.tidemark.operations.member;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.replication.Member;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.status.ServerStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Bug 1042. Servers 0 to 2 are voters, and server 3 is a read replica. */
class FullVoterCheckTest {
  private static final List<Member> MEMBERS =
      IntStream.range(0, 4)
          .mapToObj(id -> new Member(id, "client:" + (id + 1), "peer:" + (id + 1), id < 3))
          .toList();

  @Test
  void voterThatTheMajorityWithRoomNeedsIsNotSafeToStop() {
    assertThatThrownBy(() -> createView(Set.of(2)).checkSafeToStop(1))
        .hasMessageContainingAll("not safe to stop", "only [0] would");
    createView(Set.of(2)).checkSafeToStop(2);
    createView(Set.of(2)).checkSafeToStop(3);
    createView(Set.of(3)).checkSafeToStop(1);
  }

  @Test
  void anyVoterMayStopWhileCommitsAreRefusedAnyway() {
    createView(Set.of(1, 2)).checkSafeToStop(0);
    createView(Set.of(1, 2)).checkSafeToStop(1);
  }

  @Test
  void replacementMustLeaveAMajorityWithRoom() {
    ClusterView view = createView(Set.of(2, 3));
    Member added = MEMBERS.get(3).toVoter();
    assertThatThrownBy(
            () -> new MemberChange(added, List.of(MEMBERS.get(1))).checkKeepsDiskSpace(view))
        .hasMessageContaining("only [0] would");
    new MemberChange(added, List.of(MEMBERS.get(2))).checkKeepsDiskSpace(view);
  }

  private static ClusterView createView(Set<Integer> fullIds) {
    Map<Integer, ServerStatus> statuses = new HashMap<>();
    for (Member member : MEMBERS) {
      Map<String, Object> fields =
          Map.of(
              "memberId",
              member.id(),
              "serving",
              true,
              "verified",
              true,
              "members",
              MEMBERS,
              "lacksDiskSpace",
              fullIds.contains(member.id()));
      statuses.put(member.id(), Json.decode(Json.encode(fields), ServerStatus.class));
    }
    return new ClusterView(statuses.get(0), statuses);
  }
}
