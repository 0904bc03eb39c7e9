package dev.tidemark.benchmark.scenario;

import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.load.Population;
import dev.tidemark.benchmark.load.Verification;
import dev.tidemark.benchmark.setup.CacheOptions;
import dev.tidemark.benchmark.setup.ClusterOptions;
import dev.tidemark.benchmark.setup.Drivers;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.benchmark.setup.WorkDirectory;
import dev.tidemark.benchmark.workload.Dataset;
import dev.tidemark.benchmark.workload.VandelWorkload;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.testkit.LocalClusterBuilder;
import dev.tidemark.testkit.checker.HistoryRecorder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Starts and populates a cluster, runs one failure scenario on it, and checks every answer. */
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
abstract class ScenarioCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(names = "--clients", paramLabel = "COUNT", description = "Default: ${DEFAULT-VALUE}.")
  int clientCount;

  @Option(
      names = "--objects",
      paramLabel = "COUNT",
      description = "Objects to populate. Default: ${DEFAULT-VALUE}.")
  int objectCount = 2_000_000;

  @Option(
      names = "--size-factor",
      paramLabel = "FACTOR",
      description = "Multiplies the mean object sizes. Default: ${DEFAULT-VALUE}.")
  double sizeFactor = 0.02;

  @Option(
      names = "--scale",
      paramLabel = "MULTIPLE",
      description = "Multiple of the publisher's load. Default: ${DEFAULT-VALUE}.")
  double scale = 1;

  @Option(
      names = "--warm-up",
      converter = Options.SecondsConverter.class,
      paramLabel = "DURATION",
      description = "Unmeasured load, for the JIT compilers. Default: 15s.")
  Duration warmUp = Duration.ofSeconds(15);

  @Mixin private ClusterOptions clusterOptions;
  @Mixin CacheOptions cacheOptions;
  @Mixin private OutputOptions output;

  ScenarioCommand(int defaultClientCount) {
    clientCount = defaultClientCount;
  }

  /** Ends the command with a usage error if one of the scenario's own options is out of range. */
  abstract void validateOptions();

  abstract void runScenario(Testbed testbed, ScenarioReport.Builder report)
      throws IOException, InterruptedException;

  void configureCluster(LocalClusterBuilder builder, ClusterOptions options) {
    options.configure(builder);
  }

  /** Populates {@code cluster} for the {@code vandel} workload, and calls {@link #runScenario}. */
  ScenarioReport runOnCluster(LocalCluster cluster, WorkDirectory work, Consumer<String> log)
      throws IOException, InterruptedException {
    Path caches = cacheOptions.resolveDirectory(work);
    Path record = work.resolve("record");
    Driver driver = Drivers.createForCluster(cluster, caches);
    ScenarioReport.Builder figures = new ScenarioReport.Builder();
    Dataset dataset;
    try (HistoryRecorder recorder = new HistoryRecorder(record, false)) {
      dataset = Population.populate(driver, recorder, objectCount, sizeFactor, log);
      VandelWorkload workload = Testbed.createWorkload(dataset);
      runScenario(new Testbed(cluster, caches, recorder, dataset, workload, log), figures);
    }
    return figures.build(Verification.verify(driver, dataset, record, log));
  }

  @Override
  public final Integer call() throws IOException, InterruptedException {
    Options.require(
        clientCount >= 1 && clientCount <= 100_000, "--clients must be from 1 to 100000");
    Options.require(
        objectCount >= Dataset.MIN_OBJECTS, "--objects must be at least " + Dataset.MIN_OBJECTS);
    Options.require(
        sizeFactor > 0 && sizeFactor <= 100, "--size-factor must be above 0 and at most 100");
    Options.require(scale > 0 && scale <= 1000, "--scale must be above 0 and at most 1000");
    validateOptions();
    clusterOptions.validateOptions();
    Consumer<String> log = Options.createLog(spec);
    try (WorkDirectory work = new WorkDirectory(null)) {
      LocalCluster cluster =
          work.startCluster(builder -> configureCluster(builder, clusterOptions));
      ScenarioReport report = runOnCluster(cluster, work, log);
      output.printResult(report, report::formatText);
      if (report.hasViolation()) {
        work.preserve(log);
      }
      return Options.getExitCode(report.hasViolation());
    }
  }
}
