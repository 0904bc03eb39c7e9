package dev.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.server.status.ServerStatus;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class MemberCommandsTest {
  @Test
  void drainTransfersTheRoleOnlyWhileNoOtherVoterIsThePrimary() {
    ServerStatus lagging = createStatus(1, false, 10);
    ServerStatus current = createStatus(2, false, 20);

    assertThat(MemberCommands.findSuccessor(List.of(lagging, current))).contains(current);
    assertThat(MemberCommands.findSuccessor(List.of(lagging, createStatus(2, true, 20)))).isEmpty();
  }

  private static ServerStatus createStatus(int memberId, boolean primary, long appliedIndex) {
    return new ServerStatus(
        memberId,
        "",
        new UUID(1, 1),
        "test",
        3,
        3,
        0,
        primary,
        /* serving= */ true,
        /* verified= */ true,
        /* draining= */ false,
        /* degraded= */ false,
        1,
        appliedIndex,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        List.of(),
        Map.of(),
        List.of(),
        0,
        false,
        null);
  }
}
