package dev.tidemark.server.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.server.copy.LogHolds.HoldRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogHoldsTest {
  private final List<Long> heldIndexes = new ArrayList<>();
  private final LogHolds holds =
      new LogHolds(
          index -> {
            heldIndexes.add(index);
            return () -> heldIndexes.remove(Long.valueOf(index));
          });

  @Test
  void keepsOneHoldPerMemberUntilReleaseOrTimeout() {
    holds.replaceHold(new HoldRequest(1, 10));
    holds.replaceHold(new HoldRequest(2, 20));
    holds.replaceHold(new HoldRequest(1, 15));
    holds.releaseIdleHolds(Duration.ofHours(1));
    assertThat(heldIndexes).containsExactlyInAnyOrder(15L, 20L);

    holds.replaceHold(new HoldRequest(1, LogHolds.NO_INDEX));
    assertThat(heldIndexes).containsExactly(20L);
    holds.releaseIdleHolds(Duration.ZERO);
    assertThat(heldIndexes).isEmpty();
  }
}
