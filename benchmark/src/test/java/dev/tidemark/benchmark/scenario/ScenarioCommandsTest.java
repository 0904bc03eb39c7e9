package dev.tidemark.benchmark.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.server.command.Commands;
import dev.tidemark.server.command.Json;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

/** Runs each scenario at a tiny size, and checks that it really meets its failure. */
class ScenarioCommandsTest {
  private static final String COMMON_OPTIONS =
      " --objects=5000 --scale=0.02 --warm-up=1 --format=json";

  @Test
  void delayedRepliesCrossInvalidationsWithoutAStaleRead() {
    ScenarioReport report = runScenario(new HotNodeCommand(), "--duration=2 --reply-delay=100ms");

    assertThat(getFigure(report, "delayed: replies that crossed an invalidation")).isPositive();
  }

  @Test
  void cachesSurviveAKilledServer() {
    ScenarioReport report =
        runScenario(new RestartStormCommand(), "--cache-entries=10000 --restarts=1");

    assertThat(getFigure(report, "caches discarded")).isZero();
    assertThat(getFigure(report, "cache of the whole database: entries that had changed"))
        .isPositive();
    assertThat(getFigure(report, "cache of the whole database: unchanged entries kept, %"))
        .isEqualTo(100);
  }

  @Test
  void absentClientLosesExactlyTheChangedEntries() {
    ScenarioReport report =
        runScenario(
            new AbsenceCommand(), "--cache-entries=10000 --oid-range=100000 --commits=1000");

    assertThat(getFigure(report, "single return: entries that had changed")).isPositive();
    assertThat(getFigure(report, "single return: unchanged entries kept, %")).isEqualTo(100);
  }

  @Test
  void slowClientsHearEveryCommitInOrder() {
    ScenarioReport report =
        runScenario(new SlowClientCommand(), "--commits=100 --slow-clients=2 --rounds=1");

    assertThat(getFigure(report, "commits that each slow client heard, in order"))
        .isGreaterThanOrEqualTo(200);
  }

  @Test
  void clientsReturnToTheServerThatRestartedLast() {
    ScenarioReport report =
        runCommand(new RollingRestartCommand(), "--clients=40 --rebalance-interval=1s");

    assertThat(getFigure(report, "period 3: clients of server 2 at the end")).isPositive();
  }

  @Test
  void standbysClientsReadWhileThePrimaryFails() {
    ScenarioReport report =
        runCommand(
            new FailoverCommand(), "--clients=40 --size-factor=0.02 --trials=1 --period=2 --tls");

    assertThat(getFigure(report, "kill 1: probe reads by the standbys' clients")).isPositive();
    assertThat(getFigure(report, "pause 1: probe reads by the standbys' clients")).isPositive();
    assertThat(getFigure(report, "store copy: seconds until serving")).isPositive();
  }

  private static ScenarioReport runScenario(ScenarioCommand command, String options) {
    return runCommand(command, options + " --server-count=1 --clients=4");
  }

  private static ScenarioReport runCommand(ScenarioCommand command, String options) {
    StringWriter output = new StringWriter();
    int exitCode =
        Commands.createCommandLine(command)
            .setOut(new PrintWriter(output))
            .execute((options + COMMON_OPTIONS).split(" "));
    assertThat(exitCode).as(output.toString()).isZero();
    return Json.decode(output.toString().getBytes(StandardCharsets.UTF_8), ScenarioReport.class);
  }

  private static double getFigure(ScenarioReport report, String name) {
    return report.figures().stream()
        .filter(figure -> figure.name().equals(name))
        .findFirst()
        .orElseThrow()
        .value();
  }
}
