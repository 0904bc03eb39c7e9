package dev.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.server.session.Barriers;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BarriersTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final Barriers barriers = new Barriers(scheduler, 0, this::applyAfterDelay);
  private Duration applyDelay = Duration.ofSeconds(1);

  @Test
  void serverLagsWhileItsRoundsCompleteSteadilyButLaterThanALease() {
    barriers.start();
    scheduler.runFor(Duration.ofSeconds(10));
    assertThat(barriers.isLagging()).isFalse();

    applyDelay = Duration.ofSeconds(5);
    scheduler.runFor(Duration.ofSeconds(20));
    assertThat(barriers.isStalled()).isFalse();
    assertThat(barriers.isLagging()).isTrue();

    applyDelay = Duration.ofMillis(10);
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(barriers.isLagging()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"true, true, false", "true, false, true", "false, true, true"})
  void serverThatAppliesABacklogIsNotStalledWhileThePrimaryTakesItsRounds(
      boolean appliesEntries, boolean reachesPrimary, boolean expectedStalled) {
    applyDelay = Duration.ofSeconds(10);
    barriers.start();
    for (int step = 0; step < 35; step++) {
      scheduler.runFor(Duration.ofMillis(100));
      if (appliesEntries) {
        barriers.recordAppliedEntry();
      }
      if (reachesPrimary) {
        barriers.recordProposedRound();
      }
      if (step == 25) {
        assertThat(barriers.isStalled()).isEqualTo(expectedStalled);
      }
    }

    assertThat(barriers.isStalled()).as("stalled after a lease").isTrue();
  }

  private void applyAfterDelay(long nonce) {
    scheduler.schedule(
        applyDelay.toNanos(),
        () -> {
          if (barriers.isOpenRound(nonce)) {
            barriers.complete(nonce, 0);
          }
        });
  }
}
