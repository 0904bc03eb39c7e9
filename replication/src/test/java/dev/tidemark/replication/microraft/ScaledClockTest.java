package dev.tidemark.replication.microraft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ScaledClockTest {
  private final AtomicLong nanos = new AtomicLong();
  private final ScaledClock clock = new ScaledClock(Duration.ofMillis(400), nanos::get);

  @Test
  void passesLibraryTimeoutInOneElectionTimeout() {
    long start = clock.millis();
    long now = start;
    for (int step = 0; step < 10; step++) {
      nanos.addAndGet(clock.toRealNanos(1, TimeUnit.SECONDS));
      now = clock.millis();
    }
    assertThat(Duration.ofNanos(nanos.get())).isEqualTo(Duration.ofMillis(400));
    assertThat(now - start).isEqualTo(10_000);
  }

  @Test
  void skipsMostOfItsOwnPause() {
    long start = clock.millis();
    nanos.addAndGet(TimeUnit.MINUTES.toNanos(1));
    assertThat(clock.millis() - start).isEqualTo(2_500);
  }
}
