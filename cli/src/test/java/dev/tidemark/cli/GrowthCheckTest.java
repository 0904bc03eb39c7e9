package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.StartsProcesses;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rule by which bin/check-endurance judges its samples. */
@StartsProcesses
class GrowthCheckTest {
  @ParameterizedTest
  @CsvSource({"120, 0, level", "122, 1, GROWS"})
  void lastQuartersMeanMayExceedTheThirdsByATenth(
      String lastValue, int expectedExitCode, String expectedVerdict, @TempDir Path directory)
      throws Exception {
    // The minimum is 100 in both quarters.
    Path samples =
        Files.writeString(
            directory.resolve("samples.csv"),
            """
            2000,bench,live_heap_mib,100
            3000,bench,live_heap_mib,100
            3500,bench,live_heap_mib,%s
            """
                .formatted(lastValue));

    Process process =
        new ProcessBuilder(
                "awk", "-F,", "-v", "duration=3600", "-f", "../bin/check-growth.awk", "" + samples)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .contains(expectedVerdict);
    assertThat(process.waitFor()).isEqualTo(expectedExitCode);
  }
}
