package dev.tidemark.benchmark.scenario;

import dev.tidemark.benchmark.load.Fleet;
import dev.tidemark.benchmark.load.Measurement;
import dev.tidemark.benchmark.report.StepReport;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.testkit.LocalCluster;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidemark bench rolling-restart}. */
@Command(
    name = "rolling-restart",
    sortOptions = false,
    description =
        "Restart each server in turn under load, and follow the clients as they spread out again.")
public final class RollingRestartCommand extends ScenarioCommand {
  private static final int PERIOD_COUNT = 3;

  @Option(
      names = "--rebalance-interval",
      converter = Options.SecondsConverter.class,
      paramLabel = "DURATION",
      description = "The clients' setting, and the length of each measured period. Default: 60s.")
  private Duration rebalanceInterval = Duration.ofMinutes(1);

  public RollingRestartCommand() {
    super(400);
  }

  @Override
  void validateOptions() {
    Options.require(
        rebalanceInterval.toMillis() >= 100, "--rebalance-interval must be at least 100ms");
  }

  @Override
  void runScenario(Testbed testbed, ScenarioReport.Builder report) throws InterruptedException {
    LocalCluster cluster = testbed.cluster();
    try (Fleet fleet =
        testbed.connectWarmFleet(
            "client", clientCount, builder -> builder.rebalanceInterval(rebalanceInterval))) {
      testbed.runLoad(fleet, testbed.workload(), scale, warmUp);
      addPeriod(
          "before",
          testbed.runLoad(fleet, testbed.workload(), scale, warmUp),
          cluster,
          fleet,
          report);

      Testbed.RunningLoad load = testbed.startLoad(fleet, testbed.workload(), scale);
      for (int index : cluster.getServerIndexes()) {
        testbed.log().accept("restarting server " + index);
        cluster.stopServer(index);
        cluster.startServer(index);
        cluster.awaitServing(index);
      }
      addPeriod("restarts", load.stop(), cluster, fleet, report);

      for (int period = 1; period <= PERIOD_COUNT; period++) {
        StepReport step = testbed.runLoad(fleet, testbed.workload(), scale, rebalanceInterval);
        addPeriod("period " + period, step, cluster, fleet, report);
      }
    }
  }

  private static void addPeriod(
      String name,
      StepReport step,
      LocalCluster cluster,
      Fleet fleet,
      ScenarioReport.Builder report) {
    List<String> addresses =
        Testbed.getClients(fleet).stream()
            .map(client -> client.getStatistics().serverAddress())
            .toList();
    for (int index : cluster.getServerIndexes()) {
      report.addFigure(
          name + ": clients of server " + index + " at the end",
          Collections.frequency(addresses, cluster.getClientAddress(index)));
    }
    report.addFigure(name + ": edit p99, ms", Testbed.getP99Millis(step, Measurement.Series.EDIT));
    report.addAtMost(name + ": failed transactions", (double) Testbed.countFailures(step), 0);
  }
}
