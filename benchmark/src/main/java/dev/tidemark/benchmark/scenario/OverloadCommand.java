package dev.tidemark.benchmark.scenario;

import dev.tidemark.benchmark.load.Fleet;
import dev.tidemark.benchmark.load.LoadGenerator.Goodput;
import dev.tidemark.benchmark.load.Measurement;
import dev.tidemark.benchmark.report.StepReport;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.benchmark.workload.TransactionType;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidemark bench overload}. */
@Command(
    name = "overload",
    sortOptions = false,
    description = "Offer more load than the cluster sustains, and measure goodput and recovery.")
public final class OverloadCommand extends ScenarioCommand {
  private enum Phase {
    EMPTY_CACHES,
    ALL,
    WRITES
  }

  private static final List<Double> PEAK_SEARCH_FACTORS = List.of(1.0, 1.5, 2.0);
  private static final double OVERLOAD_FACTOR = 3;
  private static final Duration RECOVERY_TIME = Duration.ofSeconds(2);

  @Option(
      names = "--score",
      paramLabel = "MULTIPLE",
      description = "The highest multiple of the load that this machine sustains. Default: 5.")
  private double score = 5;

  @Option(
      names = "--phases",
      split = ",",
      paramLabel = "PHASE",
      description = "Of empty_caches, all and writes. Default: these three.")
  private List<Phase> phases = List.of(Phase.values());

  @Option(
      names = "--duration",
      converter = Options.SecondsConverter.class,
      paramLabel = "DURATION",
      description = "The length of the overload by all transactions. Default: 60s.")
  private Duration duration = Duration.ofMinutes(1);

  @Option(
      names = "--period",
      converter = Options.SecondsConverter.class,
      paramLabel = "DURATION",
      description = "The length of each other period. Default: 10s.")
  private Duration period = Duration.ofSeconds(10);

  public OverloadCommand() {
    super(400);
  }

  @Override
  void validateOptions() {
    Options.require(score > 0 && score <= 100, "--score must be above 0 and at most 100");
    Options.require(
        duration.isPositive() && period.isPositive(), "--duration and --period must be above 0");
  }

  @Override
  void runScenario(Testbed testbed, ScenarioReport.Builder report)
      throws IOException, InterruptedException {
    try (Fleet fleet = testbed.connectDefaultFleet("client", clientCount)) {
      fleet.warmCaches(testbed.workload(), Testbed.SEED, testbed.log());
      runLoad(testbed, fleet, scale, warmUp);
      report.addLimits("before", runLoad(testbed, fleet, scale, period));
      for (Phase phase : phases) {
        testbed.log().accept("starting the phase " + phase);
        switch (phase) {
          case EMPTY_CACHES -> startEmptyClients(testbed, report);
          case ALL -> overloadAllTransactions(testbed, fleet, report);
          case WRITES -> overloadWrites(testbed, fleet, report);
        }
      }
    }
    report.addAtMost("servers that exited", Testbed.countExitedServers(testbed.cluster()), 0);
  }

  private void startEmptyClients(Testbed testbed, ScenarioReport.Builder report)
      throws InterruptedException {
    try (Fleet fleet = testbed.connectDefaultFleet("empty", clientCount)) {
      StepReport first = runLoad(testbed, fleet, scale, period);
      report.addFigure(
          "empty caches: render p99, ms", Testbed.getP99Millis(first, Measurement.Series.RENDER));
      report.addAtMost(
          "empty caches: failed transactions", (double) Testbed.countFailures(first), 0);
      report.addLimits("empty caches, next period", runLoad(testbed, fleet, scale, period));
    }
  }

  /** Goodput is taken while load is offered. The time to drain afterwards has its own target. */
  private void overloadAllTransactions(Testbed testbed, Fleet fleet, ScenarioReport.Builder report)
      throws IOException, InterruptedException {
    double peakCommitRate = 1;
    double peakLoadRate = 1;
    for (double factor : PEAK_SEARCH_FACTORS) {
      Testbed.RunningLoad stepLoad = testbed.startLoad(fleet, testbed.workload(), factor * score);
      Thread.sleep(period);
      Goodput step = stepLoad.getGoodput();
      stepLoad.stop();
      peakCommitRate = Math.max(peakCommitRate, step.commitsPerSecond());
      peakLoadRate = Math.max(peakLoadRate, step.loadsPerSecond());
    }
    report.addFigure("peak: commits a second", Math.rint(peakCommitRate));
    report.addFigure("peak: loads a second", Math.rint(peakLoadRate));

    CommitProbe probe = new CommitProbe(Testbed.getClients(fleet).getFirst());
    Testbed.RunningLoad load =
        testbed.startLoad(fleet, testbed.workload(), OVERLOAD_FACTOR * score);
    Thread.sleep(duration.dividedBy(2));
    report.addFigure(
        "overload: servers' resident memory at half time, MiB",
        (double) (ServerMemory.readResidentBytes(testbed.cluster()) >> 20));
    Thread.sleep(duration.dividedBy(2));
    report.addFigure(
        "overload: servers' resident memory at the end, MiB",
        (double) (ServerMemory.readResidentBytes(testbed.cluster()) >> 20));
    long endNanos = System.nanoTime();
    Goodput overload = load.getGoodput();
    load.stop();
    report.addAtMost(
        "overload: seconds until its last transaction ended",
        Testbed.getSecondsSince(endNanos),
        (double) RECOVERY_TIME.toSeconds());
    report.addAtLeast(
        "overload: commits, % of the peak", 100 * overload.commitsPerSecond() / peakCommitRate, 90);
    report.addAtLeast(
        "overload: loads, % of the peak", 100 * overload.loadsPerSecond() / peakLoadRate, 90);
    report.addAtMost(
        "overload: longest commit until saved or refused, ms", probe.stopCommits(), 1000);
    Duration remainingTime = RECOVERY_TIME.minusNanos(System.nanoTime() - endNanos);
    if (remainingTime.isPositive()) {
      runLoad(testbed, fleet, scale, remainingTime);
    }
    report.addLimits("afterwards", runLoad(testbed, fleet, scale, period));
  }

  /**
   * Renders have their own generator, so that writers cannot use up their limit of transactions.
   */
  private void overloadWrites(Testbed testbed, Fleet fleet, ScenarioReport.Builder report)
      throws InterruptedException {
    Testbed.RunningLoad writeLoad =
        testbed.startLoad(
            fleet,
            type -> type == TransactionType.RENDER ? 0 : type.getRate(OVERLOAD_FACTOR * score));
    Testbed.RunningLoad renderLoad =
        testbed.startLoad(fleet, type -> type == TransactionType.RENDER ? type.getRate(scale) : 0);
    Thread.sleep(period);
    Goodput writes = writeLoad.getGoodput();
    StepReport renders = renderLoad.stop();
    writeLoad.stop();
    report.addFigure("writes: commits a second", Math.rint(writes.commitsPerSecond()));
    report.addAtMost(
        "writes: render p99, ms", Testbed.getP99Millis(renders, Measurement.Series.RENDER), 5);
    report.addAtMost("writes: failed renders", (double) Testbed.countFailures(renders), 0);
  }

  private static StepReport runLoad(Testbed testbed, Fleet fleet, double multiple, Duration length)
      throws InterruptedException {
    return testbed.runLoad(fleet, testbed.workload(), multiple, length);
  }
}
