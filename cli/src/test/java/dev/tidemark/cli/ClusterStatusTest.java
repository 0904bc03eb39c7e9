package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.replication.Member;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.transport.control.ControlException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
  private static final Member MEMBER = new Member(0, "127.0.0.1:1", "127.0.0.1:2", true);
  private static final ServerStatus DEGRADED =
      new ServerStatus(
          0,
          "",
          new UUID(1, 1),
          "0.4.0",
          3,
          3,
          1,
          /* primary= */ true,
          /* serving= */ true,
          /* verified= */ true,
          /* draining= */ false,
          /* degraded= */ true,
          1,
          1,
          1,
          1,
          1,
          1,
          0,
          0,
          0,
          0,
          0,
          0,
          List.of(MEMBER),
          Map.of(),
          List.of(),
          0,
          false,
          null);

  @Test
  void degradedServerMakesTheClusterUnhealthy() {
    assertThat(isHealthy(DEGRADED)).isFalse();
  }

  @Test
  void statusOfAnEarlierReleaseIsNotDegraded() {
    String json =
        new String(Json.encode(DEGRADED), StandardCharsets.UTF_8).replace("\"degraded\":true,", "");
    assertThat(isHealthy(Json.decode(json.getBytes(StandardCharsets.UTF_8), ServerStatus.class)))
        .isTrue();
  }

  @Test
  void siteWithHalfOfTheVotersIsCritical() {
    assertThat(findCriticalSites("a", "a", "b")).containsExactly("a");
    assertThat(findCriticalSites("a", "a", "b", "b")).containsExactly("a", "b");
    assertThat(findCriticalSites("a", "a", "b", "b", "c")).isEmpty();
    assertThat(findCriticalSites("", "", "b")).isEmpty();
  }

  @Test
  void missingPrimaryOffersAnEmptyServerBeforeAnOverride() {
    assertThat(summarizeVoters(2, "", "", "").describeMissingPrimary())
        .containsSubsequence("voters [2] do not answer", "empty server", "trust-disk");
    assertThat(summarizeVoters(2, "", "", "", "").describeMissingPrimary())
        .contains("voters [2, 3] do not answer", "member recover")
        .doesNotContain("empty server");
    assertThat(summarizeVoters(3, "", "", "").describeMissingPrimary())
        .isEqualTo("The cluster has no primary");
  }

  @Test
  void memberThatRefusesTheCommandIsNotReportedAsLost() {
    ClusterStatus refused = summarizeVoters(1, ErrorCode.PERMISSION_DENIED, "", "", "");
    assertThat(refused.createMissingPrimaryError())
        .hasFieldOrPropertyWithValue("exitCode", ExitCode.PERMISSION_DENIED)
        .hasMessageContaining("the reason")
        .hasMessageNotContainingAny("no primary", "member recover");
    assertThat(summarizeVoters(1, "", "", "").createMissingPrimaryError())
        .hasFieldOrPropertyWithValue("exitCode", ExitCode.UNAVAILABLE)
        .hasMessageContaining("member recover");
  }

  private static List<String> findCriticalSites(String... sites) {
    return summarizeVoters(sites.length, sites).criticalSites();
  }

  private static ClusterStatus summarizeVoters(int runningCount, String... sites) {
    return summarizeVoters(runningCount, ErrorCode.UNAVAILABLE, sites);
  }

  /** The first {@code runningCount} voters answer, and are unverified. */
  private static ClusterStatus summarizeVoters(
      int runningCount, ErrorCode failureCode, String... sites) {
    List<Member> members =
        IntStream.range(0, sites.length)
            .mapToObj(id -> new Member(id, id + ":1", id + ":2", true))
            .toList();
    List<ClusterStatus.Answer> answers = new ArrayList<>();
    for (Member member : members.subList(0, runningCount)) {
      Map<String, ?> fields =
          Map.of(
              "memberId",
              member.id(),
              "site",
              sites[member.id()],
              "members",
              members,
              "memberLags",
              List.of());
      ServerStatus status = Json.decode(Json.encode(fields), ServerStatus.class);
      answers.add(new ClusterStatus.Answer(member.clientAddress(), status, List.of(), null));
    }
    for (Member member : members.subList(runningCount, members.size())) {
      ControlException failure = new ControlException(failureCode, "the reason");
      answers.add(new ClusterStatus.Answer(member.clientAddress(), null, List.of(), failure));
    }
    return ClusterStatus.summarize(answers);
  }

  private static boolean isHealthy(ServerStatus status) {
    return ClusterStatus.summarize(
            List.of(new ClusterStatus.Answer(MEMBER.clientAddress(), status, List.of(), null)))
        .healthy();
  }
}
