package dev.tidemark.benchmark.torture;

import dev.tidemark.benchmark.catalog.CatalogOptions;
import dev.tidemark.benchmark.catalog.CatalogVerdict;
import dev.tidemark.benchmark.catalog.CatalogWorkload;
import dev.tidemark.benchmark.command.ClusterOptions;
import dev.tidemark.benchmark.command.Options;
import dev.tidemark.benchmark.command.WorkDirectory;
import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.load.LoadGenerator;
import dev.tidemark.benchmark.load.Measurement;
import dev.tidemark.benchmark.report.StepReport;
import dev.tidemark.benchmark.workload.TransactionType;
import dev.tidemark.server.command.OutputOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tidemark torture catalog}. */
@Command(
    name = "catalog",
    description = "Run the example publisher under faults, then check its trees and indexes.",
    sortOptions = false)
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
public final class CatalogTortureCommand implements Callable<Integer> {
  /**
   * The result of a run.
   *
   * @param problems crashes and missing recoveries
   */
  public record Report(
      long seed,
      Map<String, Integer> faultCounts,
      StepReport load,
      CatalogVerdict check,
      List<String> problems,
      boolean passed) {
    String formatText() {
      return "%sFaults: %s%nChecker: %s%n%sSeed %s %s"
          .formatted(
              load.formatFigures(),
              faultCounts,
              check.formatVerdict(),
              problems.stream()
                  .map(problem -> "Problem: " + problem + "\n")
                  .collect(Collectors.joining()),
              seed,
              passed ? "passed" : "FAILED");
    }
  }

  private static final int MAX_IN_FLIGHT = 2000;

  @Spec private CommandSpec spec;

  @Option(
      names = "--seed",
      defaultValue = "1",
      description = "Seed of the faults, articles and arrivals. Default: 1.")
  private long seed;

  @Option(
      names = "--duration",
      defaultValue = "60s",
      converter = Options.SecondsConverter.class,
      description = "Time in which faults start. Default: 60s.")
  private Duration duration;

  @Option(
      names = "--clients",
      defaultValue = "40",
      paramLabel = "COUNT",
      description = "Clients. Default: 40.")
  private int clientCount;

  @Option(
      names = "--scale",
      defaultValue = "0.1",
      paramLabel = "MULTIPLE",
      description = "Multiple of the load. Default: 0.1.")
  private double scale;

  @Mixin private CatalogOptions catalog;
  @Mixin private ClusterOptions clusterOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Options.require(duration.isPositive(), "--duration must be above 0");
    Options.require(clientCount >= 1 && clientCount <= 1000, "--clients must be from 1 to 1000");
    Options.require(scale > 0 && scale <= 1000, "--scale must be above 0 and at most 1000");
    catalog.validateOptions();
    clusterOptions.validateOptions();
    Consumer<String> log = Options.createLog(spec);
    try (WorkDirectory work = new WorkDirectory(null);
        ProxiedCluster cluster = new ProxiedCluster(work, clusterOptions, seed);
        CatalogWorkload workload =
            catalog.createWorkload(
                name -> TortureLoad.createBuilder(name, cluster.getProxiedAddresses(name)),
                work.resolve("caches"),
                clientCount,
                seed,
                log)) {
      Report report = runTorture(cluster, workload, work.resolve("caches"), log);
      output.printResult(report, report::formatText);
      if (!report.passed) {
        work.preserve(log);
      }
      return Options.getExitCode(!report.passed);
    }
  }

  private Report runTorture(
      ProxiedCluster cluster, CatalogWorkload workload, Path caches, Consumer<String> log)
      throws InterruptedException, ExecutionException {
    Driver driver = TortureLoad.createDriver(cluster::getProxiedAddresses, caches);
    LoadGenerator generator =
        new LoadGenerator(driver::getServerCpuTimes, workload, clientCount, MAX_IN_FLIGHT, seed);
    FutureTask<Measurement> running =
        new FutureTask<>(() -> generator.run(scale, Duration.ofDays(365), log));
    Thread.ofPlatform().name("load").daemon().start(running);
    FaultRunner.Result faults =
        FaultRunner.run(
            List.of(
                ServerFaults.createGroup(cluster),
                NetworkFaults.createGroup(cluster),
                ClientFaults.createGroup(cluster, workload, caches)),
            seed,
            duration,
            log);
    generator.stop();
    StepReport load = StepReport.of(running.get());
    List<String> problems = new ArrayList<>(faults.problems());
    try {
      cluster.requireAllRunning();
      cluster.getServers().start();
      for (int slot = 0; slot < clientCount; slot++) {
        Retries.repeatWhileUnavailable(
            workload.prepareTransaction(TransactionType.EDIT, slot, new SplittableRandom(slot)));
      }
    } catch (RuntimeException e) {
      problems.add("no recovery after the faults: " + e);
    }
    log.accept("checking the catalog");
    CatalogVerdict check = workload.verifyCatalog();
    return new Report(
        seed, faults.faultCounts(), load, check, problems, check.isClean() && problems.isEmpty());
  }
}
