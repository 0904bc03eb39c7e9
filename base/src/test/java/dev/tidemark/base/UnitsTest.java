package dev.tidemark.base;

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
  @CsvSource({
    "5s, PT5S",
    "250 MS, PT0.25S",
    "1.5h, PT90M",
    "30d, PT720H",
    "1m, PT1M",
    "2H, PT2H",
    ".5s, PT0.5S",
    "5\u00a0s, PT5S"
  })
  void parsesDurations(String text, Duration expected) {
    assertThat(Units.parseDuration(text)).isEqualTo(expected);
    assertThat(Units.parseDuration(Units.formatDuration(expected))).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "4", "4G", "-1GiB", "1,5GiB", "9999999999TiB", "0.5B"})
  void refusesAmbiguousSizes(String text) {
    assertThatThrownBy(() -> Units.parseBytes(text)).hasMessageContaining("'" + text + "'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1M", " 6 M ", "1.5M"})
  void refusesUppercaseMAsADuration(String text) {
    assertThatThrownBy(() -> Units.parseDuration(text)).hasMessageContaining("minutes or months");
  }

  @ParameterizedTest
  @CsvSource({"4g, GiB", "512M, MiB"})
  void namesBothReadingsOfASizeWithOnlyAPrefix(String text, String binaryUnit) {
    assertThatThrownBy(() -> Units.parseBytes(text))
        .hasMessageContainingAll("ambiguous", binaryUnit, binaryUnit.replace("i", ""));
  }
}
