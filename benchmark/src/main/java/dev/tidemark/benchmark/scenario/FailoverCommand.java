package dev.tidemark.benchmark.scenario;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.benchmark.load.Fleet;
import dev.tidemark.benchmark.load.Measurement.Series;
import dev.tidemark.benchmark.report.StepReport;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntConsumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidemark bench failover}. */
@Command(
    name = "failover",
    sortOptions = false,
    description =
        "Kill and pause the primary under load, then let an empty standby copy the store.")
public final class FailoverCommand extends ScenarioCommand {
  private static final double MAX_COMMIT_GAP_MILLIS = 1500;

  @Option(
      names = "--trials",
      paramLabel = "COUNT",
      description = "Kills of the primary, and as many pauses. Default: ${DEFAULT-VALUE}.")
  private int trialCount = 3;

  @Option(
      names = "--period",
      converter = Options.SecondsConverter.class,
      paramLabel = "DURATION",
      description = "The measured time around each fault, which comes after a fifth. Default: 10s.")
  private Duration period = Duration.ofSeconds(10);

  public FailoverCommand() {
    super(400);
    sizeFactor = 1;
  }

  @Override
  void validateOptions() {
    Options.require(trialCount >= 1, "--trials must be at least 1");
    Options.require(period.toSeconds() >= 1, "--period must be at least 1s");
  }

  @Override
  void runScenario(Testbed testbed, ScenarioReport.Builder report)
      throws IOException, InterruptedException {
    LocalCluster cluster = testbed.cluster();
    Options.require(cluster.getServerCount() > 1, "--server-count must be 3 or 5");
    long cacheBytes = Fleet.getDefaultCacheBytes(testbed.dataset().computeTotalBytes());
    try (Fleet fleet = testbed.connectFleet("client", 0, clientCount, cacheBytes, _ -> {})) {
      fleet.warmCaches(testbed.workload(), Testbed.SEED, testbed.log());
      Trials trials = new Trials(testbed, fleet, report);
      testbed.runLoad(fleet, testbed.workload(), scale, warmUp);
      trials.addPeriod("no fault", testbed.runLoad(fleet, testbed.workload(), scale, period));
      for (int trial = 1; trial <= trialCount; trial++) {
        trials.failPrimary("kill " + trial, cluster::killServer, cluster::startServer);
        trials.failPrimary("pause " + trial, cluster::pauseServer, cluster::resumeServer);
      }
      trials.copyStore();
    }
  }

  private final class Trials {
    private final Testbed testbed;
    private final LocalCluster cluster;
    private final Fleet fleet;
    private final ScenarioReport.Builder report;

    Trials(Testbed testbed, Fleet fleet, ScenarioReport.Builder report) {
      this.testbed = testbed;
      this.fleet = fleet;
      this.report = report;
      cluster = testbed.cluster();
    }

    void failPrimary(String name, IntConsumer injectFault, IntConsumer undoFault)
        throws InterruptedException {
      int primary = awaitPrimary();
      String address = cluster.getClientAddress(primary);
      testbed.log().accept(name + ": server " + primary);
      Testbed.RunningLoad load = testbed.startLoad(fleet, testbed.workload(), scale);
      long endNanos = System.nanoTime() + period.toNanos();
      Thread.sleep(period.dividedBy(5));
      List<TidemarkClient> standbyClients =
          Testbed.getClients(fleet).stream()
              .filter(client -> !client.getStatistics().serverAddress().equals(address))
              .toList();
      Future<LongSummaryStatistics> probe =
          Testbed.startTask(() -> probeReads(standbyClients, endNanos));
      injectFault.accept(primary);
      LongSummaryStatistics readNanos = Testbed.awaitTask(probe);
      StepReport step = load.stop();

      report.addFigure(name + ": clients of the primary", clientCount - standbyClients.size());
      report.addAtMost(
          name + ": longest commit gap, ms", step.longestCommitGapMillis(), MAX_COMMIT_GAP_MILLIS);
      report.addFigure(
          name + ": probe reads by the standbys' clients", (double) readNanos.getCount());
      report.addFigure(name + ": longest probe read, ms", Math.max(0, readNanos.getMax()) / 1e6);
      addPeriod(name, step);
      measureReturn(name + ", return", primary, undoFault);
    }

    void copyStore() throws IOException, InterruptedException {
      int standby = (awaitPrimary() + 1) % cluster.getServerCount();
      testbed.log().accept("store copy: server " + standby);
      cluster.stopServer(standby);
      FileTrees.deleteTree(cluster.getDataDirectory(standby));
      Files.createDirectory(cluster.getDataDirectory(standby));
      measureReturn("store copy", standby, cluster::startServer);
    }

    /** Measures the load from {@code undoFault} until {@code server} serves, or for a period. */
    private void measureReturn(String name, int server, IntConsumer undoFault)
        throws InterruptedException {
      Testbed.RunningLoad load = testbed.startLoad(fleet, testbed.workload(), scale);
      long startNanos = System.nanoTime();
      undoFault.accept(server);
      cluster.awaitServing(server);
      report.addFigure(name + ": seconds until serving", Testbed.getSecondsSince(startNanos));
      Thread.sleep(period.minusNanos(System.nanoTime() - startNanos));
      addPeriod(name, load.stop());
    }

    void addPeriod(String name, StepReport step) {
      report.addFigure(name + ": commits/s", Math.rint(step.commitsPerSecond()));
      for (Series series : List.of(Series.RENDER, Series.EDIT)) {
        String prefix = name + ": " + series.name().toLowerCase(Locale.ROOT);
        StepReport.Distribution millis = Testbed.getLatencyMillis(step, series);
        report.addFigure(prefix + " p99, ms", millis.p99());
        report.addFigure(prefix + " p99.9, ms", millis.p999());
      }
      report.addAtMost(name + ": failed transactions", (double) Testbed.countFailures(step), 0);
    }

    /** Has the clients take turns to load a random, so mostly uncached, object. */
    private LongSummaryStatistics probeReads(List<TidemarkClient> clients, long endNanos)
        throws InterruptedException {
      LongSummaryStatistics readNanos = new LongSummaryStatistics();
      for (int turn = 0; System.nanoTime() - endNanos < 0; turn++) {
        if (!clients.isEmpty()) {
          long oid =
              testbed.dataset().getFirstOid() + ThreadLocalRandom.current().nextInt(objectCount);
          long startNanos = System.nanoTime();
          clients.get(turn % clients.size()).read(transaction -> transaction.load(oid));
          readNanos.accept(System.nanoTime() - startNanos);
        }
        Thread.sleep(1);
      }
      return readNanos;
    }

    private int awaitPrimary() throws InterruptedException {
      int[] primary = new int[1];
      Testbed.waitUntil(
          "a server is the primary",
          () -> {
            primary[0] = cluster.findPrimary().orElse(-1);
            return primary[0] >= 0;
          });
      return primary[0];
    }
  }
}
