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
}
