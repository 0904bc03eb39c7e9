package dev.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.server.session.Barriers;
import java.time.Duration;
import org.junit.jupiter.api.Test;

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
