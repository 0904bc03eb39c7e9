package dev.tidemark.operations.member;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.replication.Member;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.status.ServerStatus;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Bug 742. */
class LastHistoryHolderTest {
  @Test
  void refusesToRemoveEveryMemberWithTheOldestHistory() {
    ClusterView view = createView(0, 50, 60, 0, 0);
    createRemoval(0, 1).checkKeepsHistory(view);
    createRemoval(2).checkKeepsHistory(view);
    assertThatThrownBy(() -> createRemoval(2, 3).checkKeepsHistory(view))
        .hasMessageContaining("has history that no remaining member has");
  }

  @Test
  void historyBelowTheHorizonNeedsNoHolder() {
    assertThatThrownBy(() -> createRemoval(2).checkKeepsHistory(createView(49, 50, 60, 0)))
        .hasMessageStartingWith("Server 2 ");
    createRemoval(2).checkKeepsHistory(createView(50, 50, 60, 0));
  }

  private static MemberChange createRemoval(int... memberIds) {
    List<Member> removed =
        Arrays.stream(memberIds)
            .mapToObj(id -> new Member(id, "client:1", "peer:1", true))
            .toList();
    return new MemberChange(null, removed);
  }

  private static ClusterView createView(long horizonTid, long... floorTids) {
    Map<Integer, ServerStatus> statuses = new HashMap<>();
    for (int id = 0; id < floorTids.length; id++) {
      Map<String, Object> fields =
          Map.of(
              "memberId",
              id,
              "verified",
              true,
              "horizonTid",
              horizonTid,
              "historyFloorTid",
              floorTids[id]);
      statuses.put(id, Json.decode(Json.encode(fields), ServerStatus.class));
    }
    return new ClusterView(statuses.get(0), statuses);
  }
}
