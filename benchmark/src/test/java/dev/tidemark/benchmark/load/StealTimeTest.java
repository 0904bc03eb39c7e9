package dev.tidemark.benchmark.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StealTimeTest {
  @Test
  void parsesTheStealColumnInTicksOfTenMilliseconds() {
    assertThat(StealTime.parseNanos("cpu  11 22 33 44 55 66 77 250 99 0"))
        .isEqualTo(2_500_000_000L);
  }
}
