package dev.tidemark.benchmark.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CommitGapMeterTest {
  @Test
  void reportsEachGapOnceAndIgnoresCommitsOutOfOrder() {
    CommitGapMeter meter = new CommitGapMeter(100);
    LongStream.of(110, 150, 105, 160).forEach(meter::recordCommit);
    assertThat(meter.takeLongestGapNanos()).isEqualTo(40);
    assertThat(meter.takeLongestGapNanos()).isZero();
    meter.recordCommit(190);
    assertThat(meter.takeLongestGapNanos()).isEqualTo(30);
  }
}
