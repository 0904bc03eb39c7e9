package dev.tidemark.benchmark.catalog;

import dev.tidemark.benchmark.command.ClusterOptions;
import dev.tidemark.benchmark.command.Drivers;
import dev.tidemark.benchmark.command.LoadOptions;
import dev.tidemark.benchmark.command.Options;
import dev.tidemark.benchmark.command.WorkDirectory;
import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.load.LoadGenerator;
import dev.tidemark.benchmark.report.StepReport;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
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

  @Mixin private final LoadOptions load = new LoadOptions();

  @Mixin private CatalogOptions catalog;
  @Mixin private ClusterOptions clusterOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    load.validateOptions();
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
              load.getClientCount(),
              load.getSeed(),
              log)) {
        List<StepReport> steps =
            offerLoad(
                new LoadGenerator(
                    driver::getServerCpuTimes,
                    workload,
                    load.getClientCount(),
                    MAX_IN_FLIGHT,
                    load.getSeed()),
                log);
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
    if (load.getWarmUp().isPositive()) {
      for (double share : new double[] {0.1, 0.25, 0.5, 1}) {
        generator.run(
            share * load.getScales().getFirst(),
            load.getWarmUp().dividedBy(4),
            line -> log.accept("warm-up " + line));
      }
    }
    List<StepReport> steps = new ArrayList<>();
    for (double scale : load.getScales()) {
      steps.add(
          StepReport.of(
              generator.run(
                  scale, load.getDuration(), line -> log.accept("scale " + scale + " " + line))));
    }
    return steps;
  }
}
