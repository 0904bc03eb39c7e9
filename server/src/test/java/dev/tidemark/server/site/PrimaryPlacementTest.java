package dev.tidemark.server.site;

import static dev.tidemark.server.site.Statuses.createStatus;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.server.status.ServerStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PrimaryPlacementTest {
  private static final ServerStatus PRIMARY =
      createStatus(0, "north", Map.of("clientCountsBySite", Map.of("north", 100, "south", 26)));

  private final PrimaryPlacement placement = new PrimaryPlacement(1000);

  @Test
  void primaryMovesOnlyToASiteWithClearlyMoreClientsForSeveralChecks() {
    assertThat(runChecks(100, createPeer(1, 99, Map.of()))).isEmpty();

    ServerStatus peer = createPeer(1, 100, Map.of());
    assertThat(runChecks(PrimaryPlacement.STABLE_CHECK_COUNT - 1, peer)).isEmpty();
    assertThat(runChecks(1, peer)).containsExactly(1);
  }

  @Test
  void primaryStaysIfThatSiteHasNoUsableVoter() {
    assertThat(runChecks(100, createPeer(3, 500, Map.of()))).as("a read replica").isEmpty();
    assertThat(runChecks(100, createPeer(1, 500, Map.of("serving", false)))).isEmpty();
    assertThat(runChecks(100, createPeer(1, 500, Map.of("verified", false)))).isEmpty();
    assertThat(runChecks(100, createPeer(1, 500, Map.of("freeDiskBytes", 1000)))).isEmpty();
  }

  @Test
  void voterThatWasDegradedIsExcludedForSomeTime() {
    runChecks(1, createPeer(1, 500, Map.of("degraded", true)));

    ServerStatus peer = createPeer(1, 500, Map.of());
    assertThat(runChecks(PrimaryPlacement.EXCLUSION_CHECK_COUNT, peer)).isEmpty();
    assertThat(runChecks(PrimaryPlacement.STABLE_CHECK_COUNT, peer)).containsExactly(1);
  }

  private List<Integer> runChecks(int checkCount, ServerStatus peer) {
    List<Integer> successorIds = new ArrayList<>();
    for (int index = 0; index < checkCount; index++) {
      placement.findSuccessor(PRIMARY, List.of(peer)).ifPresent(successorIds::add);
    }
    return successorIds;
  }

  private static ServerStatus createPeer(int memberId, int clientCount, Map<String, ?> fields) {
    Map<String, Object> values = new HashMap<>(fields);
    values.put("clientCountsBySite", Map.of("south", clientCount));
    return createStatus(memberId, "south", values);
  }
}
