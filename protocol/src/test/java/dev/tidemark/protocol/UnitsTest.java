package dev.tidemark.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnitsTest {
  @ParameterizedTest
  @CsvSource({"4GiB, 4294967296", "' 4 gib ', 4294967296", "1.5kb, 1500", "0, 0", "17B, 17"})
  void parsesSizes(String text, long expectedBytes) {
    assertThat(Units.parseBytes(text)).isEqualTo(expectedBytes);
  }

  @ParameterizedTest
  @CsvSource({"5s, PT5S", "250 MS, PT0.25S", "1.5h, PT90M", "30d, PT720H"})
  void parsesDurations(String text, Duration expected) {
    assertThat(Units.parseDuration(text)).isEqualTo(expected);
    assertThat(Units.parseDuration(Units.formatDuration(expected))).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "4", "4G", "-1GiB", "1,5GiB", "9999999999TiB"})
  void refusesAmbiguousSizes(String text) {
    assertThatThrownBy(() -> Units.parseBytes(text)).hasMessageContaining("'" + text + "'");
  }
}
