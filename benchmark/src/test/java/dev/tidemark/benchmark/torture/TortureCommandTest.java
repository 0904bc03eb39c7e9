package dev.tidemark.benchmark.torture;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.benchmark.torture.TortureCommand.TortureReport;
import dev.tidemark.benchmark.workload.ContendedWorkload;
import dev.tidemark.server.command.Commands;
import dev.tidemark.server.command.Json;
import dev.tidemark.testing.StartsProcesses;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Real server processes under load. */
@StartsProcesses
final class TortureCommandTest {
  /** A run with one voter also rolls its disk back, and checks that the clients notice. */
  @ParameterizedTest
  @CsvSource({"kill-primary, 3", "kill-all, 3", "kill-all, 1"})
  void keepsAcknowledgedCommitsAfterSigkill(String fault, int voterCount, @TempDir Path directory) {
    StringWriter output = new StringWriter();
    int exitCode =
        Commands.createCommandLine(new TortureCommand())
            .setOut(new PrintWriter(output))
            .execute(
                "--faults",
                fault,
                "--voters=" + voterCount,
                "--duration=1",
                "--clients=4",
                "--format=json",
                "--directory=" + directory);

    assertThat(exitCode).as(output.toString()).isZero();
    TortureReport report =
        Json.decode(output.toString().getBytes(StandardCharsets.UTF_8), TortureReport.class);
    assertThat(report.faultCounts()).containsOnlyKeys(fault);
    assertThat(report.load().commitsPerSecond()).isPositive();
    assertThat(report.check().finalReadCount())
        .isGreaterThanOrEqualTo(ContendedWorkload.OBJECT_COUNT);
    assertThat(report.check().violationCounts()).isEmpty();
  }
}
