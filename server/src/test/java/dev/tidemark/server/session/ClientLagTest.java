package dev.tidemark.server.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Times are in milliseconds, and a commit's TID is its time. */
class ClientLagTest {
  private final ClientLag lag = new ClientLag(0);

  @Test
  void stoppedClientLagsOnlyOnceThereIsACommit() {
    recordPing(100, 100, 100);
    assertThat(getLagMillis(500, 500)).isZero();
    assertThat(getLagMillis(100, 8100)).isZero();
    assertThat(getLagMillis(8000, 8100)).isEqualTo(8000);
  }

  @Test
  void idleTimeBeforeACommitIsNoLag() {
    for (long now = 500; now <= 60_000; now += 500) {
      recordPing(100, 100, now);
    }
    recordPing(100, 60_499, 60_500);
    assertThat(getLagMillis(60_499, 60_500)).isLessThanOrEqualTo(500);
  }

  @Test
  void slowClientShowsTheDistanceOfItsWatermark() {
    for (long now = 500; now <= 20_000; now += 500) {
      recordPing(now / 2, now, now);
    }
    assertThat(getLagMillis(20_000, 20_000)).isEqualTo(10_000);
  }

  private void recordPing(long watermark, long lastCommit, long now) {
    lag.recordPing(
        MILLISECONDS.toMicros(watermark),
        MILLISECONDS.toMicros(lastCommit),
        MILLISECONDS.toNanos(now));
  }

  private long getLagMillis(long lastCommit, long now) {
    return lag.getMillis(MILLISECONDS.toMicros(lastCommit), MILLISECONDS.toNanos(now));
  }
}
