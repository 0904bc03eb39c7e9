package dev.tidemark.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ProgressMeterTest {
  private long nowSeconds;
  private final ProgressMeter meter =
      new ProgressMeter(10_000, () -> TimeUnit.SECONDS.toNanos(nowSeconds));

  @Test
  void skippedWorkCountsAsProgressButNotAsRate() {
    meter.skipWork(5_000);
    assertThat(meter.getReading().formatText())
        .isEqualTo("50.0%, 0B at 0B/s, remaining time unknown");
    runJob(10, 100);
    assertThat(meter.getReading().formatText())
        .isEqualTo("60.0%, 1000KiB at 100KiB/s, 40s remaining");
  }

  @Test
  void rateFollowsTheRecentWork() {
    runJob(60, 100);
    runJob(40, 10);
    assertThat(meter.getReading().bytesPerSecond()).isEqualTo(10 << 10);
    assertThat(meter.getReading().remainingTime()).isEqualTo(Duration.ofMinutes(6));
  }

  @Test
  void workBeyondTheTotalCompletesTheJob() {
    runJob(2, 6_000);
    assertThat(meter.getReading().fraction()).isEqualTo(1);
    assertThat(meter.getReading().remainingTime()).isZero();
  }

  private void runJob(int durationSeconds, long countPerSecond) {
    for (int second = 0; second < durationSeconds; second++) {
      nowSeconds++;
      meter.addWork(countPerSecond, countPerSecond << 10);
    }
  }
}
