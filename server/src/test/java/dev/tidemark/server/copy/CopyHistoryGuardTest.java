package dev.tidemark.server.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.replication.Member;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.status.ServerStatus;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Server 1 receives a copy. Server 0 is the primary, and server 2 the other voter. */
class CopyHistoryGuardTest {
  private static final long FLOOR_TID = 50;
  private static final List<Member> MEMBERS =
      IntStream.range(0, 3)
          .mapToObj(id -> new Member(id, "client:" + id, "peer:" + id, true))
          .toList();
  private static final List<Member> OTHERS = List.of(MEMBERS.get(0), MEMBERS.get(2));
  private static final ServerStatus PARTIAL_PRIMARY = createStatus(0, FLOOR_TID, true);

  private final CopyHistoryGuard guard = new CopyHistoryGuard();

  @Test
  void waitsForASilentOrStartingHolderUntilItServes() {
    assertThatThrownBy(() -> checkSources(0, PARTIAL_PRIMARY)).hasMessageContaining("[2]");
    assertThatThrownBy(() -> checkSources(1, PARTIAL_PRIMARY, createStatus(2, 0, false)))
        .hasMessageContaining("[2]");

    HistorySurvey survey = checkSources(2, PARTIAL_PRIMARY, createStatus(2, 0, true));
    assertThat(survey.sortSources(OTHERS, 0).getFirst().id()).isEqualTo(2);
    assertThat(guard.needsAllHistory()).isTrue();
  }

  @Test
  void stopsWaitingAfterTheTimeout() {
    long timeoutNanos = CopyHistoryGuard.HOLDER_TIMEOUT.toNanos();
    assertThatThrownBy(() -> checkSources(0, PARTIAL_PRIMARY)).hasMessageContaining("[2]");
    assertThatThrownBy(() -> checkSources(timeoutNanos - 1, PARTIAL_PRIMARY))
        .hasMessageContaining("[2]");
    checkSources(timeoutNanos, PARTIAL_PRIMARY);
  }

  @Test
  void doesNotWaitIfNothingIsLostOrTheMajorityNeedsTheCopy() {
    HistorySurvey survey = new HistorySurvey(PARTIAL_PRIMARY, List.of(PARTIAL_PRIMARY));
    guard.checkSources(survey, OTHERS, FLOOR_TID, false, 0, 0);
    guard.checkSources(survey, OTHERS, 0, true, 0, 0);
    checkSources(0, createStatus(0, 0, true));
    checkSources(0, PARTIAL_PRIMARY, createStatus(2, FLOOR_TID, false));
  }

  @Test
  void laterAttemptTakesAllHistoryAlthoughTheMemberThatLacksItIsSilent() {
    ServerStatus primary = createStatus(0, 0, true);
    checkSources(0, primary, createStatus(2, FLOOR_TID, true));
    checkSources(1, primary);
    assertThat(guard.needsAllHistory()).isTrue();
  }

  private HistorySurvey checkSources(long nowNanos, ServerStatus... statuses) {
    HistorySurvey survey = new HistorySurvey(statuses[0], List.of(statuses));
    guard.checkSources(survey, OTHERS, 0, false, 0, nowNanos);
    return survey;
  }

  private static ServerStatus createStatus(int memberId, long floorTid, boolean serving) {
    return Json.decode(
        Json.encode(
            Map.of(
                "memberId", memberId,
                "databaseId", new UUID(1, 1),
                "serving", serving,
                "verified", true,
                "lastTid", 100,
                "members", MEMBERS,
                "historyFloorTid", floorTid)),
        ServerStatus.class);
  }
}
