package dev.tidemark.benchmark.catalog;

import dev.tidemark.benchmark.command.ClusterOptions;
import dev.tidemark.benchmark.command.Drivers;
import dev.tidemark.benchmark.command.Options;
import dev.tidemark.benchmark.command.PinningOption;
import dev.tidemark.benchmark.command.WorkDirectory;
import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.load.LoadGenerator;
import dev.tidemark.benchmark.report.StepReport;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tidemark bench catalog}. */
@Command(
    name = "catalog",
    description =
        "Run the example publisher on a temporary cluster, then check its trees and indexes.",
    sortOptions = false)
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
public final class CatalogCommand implements Callable<Integer> {
  private static final int MAX_IN_FLIGHT = 20_000;

  @Spec private CommandSpec spec;

  @Option(
      names = "--scale",
      split = ",",
      defaultValue = "1",
      paramLabel = "MULTIPLE",
      description = "Multiples of the load, run in order. Default: 1.")
  private List<Double> scales;

  @Option(
      names = "--clients",
      defaultValue = "400",
      paramLabel = "COUNT",
      description = "Clients. Default: 400.")
  private int clientCount;

  @Option(
      names = "--duration",
      defaultValue = "60s",
      converter = Options.SecondsConverter.class,
      description = "Measured time for each scale. Default: 60s.")
  private Duration duration;

  @Option(
      names = "--warm-up",
      defaultValue = "20s",
      converter = Options.SecondsConverter.class,
      paramLabel = "DURATION",
      description = "Unmeasured load that rises to the first scale. Default: 20s.")
  private Duration warmUp;

  @Option(
      names = "--seed",
      defaultValue = "1",
      description = "Seed of the articles and arrivals. Default: 1.")
  private long seed;

  @Mixin private CatalogOptions catalog;
  @Mixin private ClusterOptions clusterOptions;
  @Mixin private final PinningOption pinning = new PinningOption();
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Options.require(
        scales.stream().allMatch(scale -> scale > 0 && scale <= 1000),
        "--scale must be above 0 and at most 1000");
    Options.require(
        clientCount >= 1 && clientCount <= 100_000, "--clients must be from 1 to 100000");
    Options.require(duration.isPositive(), "--duration must be above 0");
    catalog.validateOptions();
    clusterOptions.validateOptions();
    Consumer<String> log = Options.createLog(spec);
    try (WorkDirectory work = new WorkDirectory(null)) {
      LocalCluster cluster = work.startCluster(clusterOptions::configure);
      Driver driver = Drivers.createForCluster(cluster, work.resolve("caches"));
      CatalogReport report;
      try (CatalogWorkload workload =
              catalog.createWorkload(
                  _ -> TidemarkClient.builder().servers(cluster.getServers()),
                  work.resolve("caches"),
                  clientCount,
                  seed,
                  log);
          pinning) {
        pinning.startPinning();
        List<StepReport> steps =
            offerLoad(new LoadGenerator(driver, workload, clientCount, MAX_IN_FLIGHT, seed), log);
        log.accept("checking the catalog");
        report = new CatalogReport(steps, workload.verifyCatalog());
      }
      output.printResult(report, report::formatText);
      if (!report.check().isClean()) {
        work.preserve(log);
      }
      return Options.getExitCode(!report.check().isClean());
    }
  }

  private List<StepReport> offerLoad(LoadGenerator generator, Consumer<String> log)
      throws InterruptedException {
    if (warmUp.isPositive()) {
      for (double share : new double[] {0.1, 0.25, 0.5, 1}) {
        generator.run(
            share * scales.getFirst(), warmUp.dividedBy(4), line -> log.accept("warm-up " + line));
      }
    }
    List<StepReport> steps = new ArrayList<>();
    for (double scale : scales) {
      steps.add(
          StepReport.of(
              generator.run(scale, duration, line -> log.accept("scale " + scale + " " + line))));
    }
    return steps;
  }
}
