package dev.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HistoryMeterTest {
  @Test
  void historyFromBeforeARestartExpiresGradually() {
    HistoryMeter meter = new HistoryMeter(2000, 4_000_000);
    meter.addBytes(3000, 1_000_000);
    meter.expireBytes(1000, 3000);
    assertThat(meter.getHistoryBytes()).isEqualTo(5_000_000);
    meter.expireBytes(1250, 3000);
    assertThat(meter.getHistoryBytes()).isEqualTo(4_000_000);
    meter.expireBytes(2000, 3000);
    assertThat(meter.getHistoryBytes()).isEqualTo(1_000_000);
  }
}
