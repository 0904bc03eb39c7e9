package dev.tidemark.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class TimelineTest {
  @Test
  void staysSmallAndErrsTowardKeepingData() {
    Timeline timeline = Timeline.EMPTY;
    long lastSecond = Duration.ofDays(2).toSeconds();
    for (long second = 1; second <= lastSecond; second++) {
      timeline = timeline.advance(1000, second);
    }
    assertThat(timeline.samples()).hasSizeLessThan(300);
    for (long seconds : new long[] {1, 20, 3600, 86_400}) {
      assertThat(lastSecond - timeline.getTidBefore(Duration.ofSeconds(seconds)))
          .isBetween(seconds, seconds * 107 / 100);
    }
  }

  @Test
  void keepsTheFirstSampleAfterTheClockHasJumpedAhead() {
    Timeline timeline = Timeline.EMPTY;
    long tid = 0;
    for (long second = 1; second <= 3600; second++) {
      tid = Math.max(tid + 1, (second == 1001 ? second + 5 : second) * 1_000_000);
      timeline = timeline.advance(1000, tid);
    }

    assertThat(timeline.samples())
        .contains(new Timeline.Sample(1_001_000, 1_006_000_000))
        .hasSizeLessThan(200);
  }
}
