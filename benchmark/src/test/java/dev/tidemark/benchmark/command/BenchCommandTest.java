package dev.tidemark.benchmark.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.benchmark.load.Population;
import dev.tidemark.benchmark.publishing.PublishingReport;
import dev.tidemark.benchmark.report.BenchmarkReport;
import dev.tidemark.benchmark.setup.Drivers;
import dev.tidemark.benchmark.workload.Payloads;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.server.command.Commands;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.Json;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.testkit.checker.Violation;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@StartsProcesses
final class BenchCommandTest {
  private final EmbeddedServer server = EmbeddedServer.start();
  private final String servers = "--servers=" + server.getAddress();
  private StringWriter output = new StringWriter();
  @TempDir private Path record;

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void mergesAndChecksParts() {
    populate();
    long renderCount = runPart(0) + runPart(1);
    assertThat(execute("check", record.toString())).isEqualTo(ExitCode.USAGE);
    assertThat(execute("read-back", servers, "--record-directory=" + record))
        .isEqualTo(ExitCode.SUCCESS);

    assertThat(execute("check", "--format=json", record.toString())).isEqualTo(ExitCode.SUCCESS);
    BenchmarkReport report = parseReport();
    assertThat(getRenderCount(report)).isPositive().isEqualTo(renderCount);
    assertThat(report.check().savedCount()).isGreaterThan(10);

    FileTrees.deleteTree(record.resolve("part-1"));
    assertThat(execute("check", record.toString())).isEqualTo(ExitCode.USAGE);
  }

  @Test
  void reportsVersionsThatTheDatabaseLost() {
    populate();
    try (TidemarkClient client = server.createClientBuilder().connect()) {
      long oid =
          Population.requireDataset(
                  Drivers.createForServers(server.getAddress(), record.resolve("cache")))
              .getFirstOid();
      client.run(
          transaction -> {
            transaction.store(oid, Payloads.create(oid, 1, 100, new Random(1)));
            transaction.store(oid + 1, transaction.load(oid + 2));
          });
    }
    execute("read-back", servers, "--record-directory=" + record);

    assertThat(execute("check", "--format=json", record.toString())).isEqualTo(ExitCode.VIOLATION);
    assertThat(parseReport().check().violationCounts())
        .containsOnlyKeys(Violation.Kind.LOST_COMMIT, Violation.Kind.CORRUPT_PAYLOAD);
  }

  @Test
  void leavesApplicationDatabaseUntouched() {
    byte[] root = {1, 2, 3};
    try (TidemarkClient client = server.createClientBuilder().connect()) {
      client.run(
          transaction -> {
            transaction.store(TidemarkClient.ROOT_OID, root);
          });
      assertThat(execute(servers, "--objects=1000")).isEqualTo(ExitCode.USAGE);
      assertThat(execute("publishing", servers, "--articles=10")).isEqualTo(ExitCode.USAGE);
      try (var transaction = client.beginLatest()) {
        assertThat(transaction.load(TidemarkClient.ROOT_OID)).isEqualTo(root);
      }
    }
  }

  @Test
  void rejectsOptionsOutOfRange() {
    for (String option :
        List.of(
            "--scale=0",
            "--clients=0",
            "--objects=5",
            "--duration=soon",
            "--part-count=2",
            "--cold-heap=1MiB",
            "--server-count=2")) {
      assertThat(execute(option)).as(option).isEqualTo(ExitCode.USAGE);
    }
  }

  @Test
  void refusesToLimitOrDelayRunningServers() {
    assertThat(execute(servers, "--cold")).isEqualTo(ExitCode.USAGE);
    assertThat(execute("publishing", servers, "--round-trip=1ms")).isEqualTo(ExitCode.USAGE);
  }

  @Test
  void runsPublishingOnRunningServers(@TempDir Path caches) {
    assertThat(
            execute(
                "publishing",
                servers,
                "--articles=100",
                "--cache-directory=" + caches,
                "--clients=2",
                "--scale=0.02",
                "--duration=1",
                "--warm-up=0",
                "--format=json"))
        .isEqualTo(ExitCode.SUCCESS);
    assertThat(caches).isEmptyDirectory();
    PublishingReport report =
        Json.decode(output.toString().getBytes(StandardCharsets.UTF_8), PublishingReport.class);
    assertThat(report.check().articleCount()).isGreaterThanOrEqualTo(100);
    assertThat(report.steps().getFirst().costPerTransaction().roundTrips()).isPositive();
  }

  private void populate() {
    assertThat(
            execute(
                servers,
                "--populate-only",
                "--objects=5000",
                "--size-factor=0.1",
                "--record-directory=" + record.resolve("population")))
        .isEqualTo(ExitCode.SUCCESS);
  }

  private long runPart(int index) {
    ExitCode code =
        execute(
            servers,
            "--part-count=2",
            "--part-index=" + index,
            "--clients=4",
            "--scale=0.05",
            "--duration=1",
            "--warm-up=0",
            "--format=json",
            "--record-directory=" + record);
    assertThat(code).isEqualTo(ExitCode.SUCCESS);
    return getRenderCount(parseReport());
  }

  private static long getRenderCount(BenchmarkReport report) {
    return report.steps().getFirst().latencyMillis().get("render").count();
  }

  private BenchmarkReport parseReport() {
    return Json.decode(output.toString().getBytes(StandardCharsets.UTF_8), BenchmarkReport.class);
  }

  private ExitCode execute(String... arguments) {
    output = new StringWriter();
    return ExitCode.findByCode(
        Commands.createCommandLine(new BenchCommand())
            .setOut(new PrintWriter(output))
            .execute(arguments));
  }
}
