package dev.tidemark.benchmark.publishing;

import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.setup.ClusterOptions;
import dev.tidemark.benchmark.setup.Drivers;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.benchmark.setup.WorkDirectory;
import dev.tidemark.server.command.OutputOptions;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code tidemark bench publishing}. */
@Command(
    name = "publishing",
    description = "Run the example publisher on a temporary cluster, and check every answer.",
    sortOptions = false)
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
public final class PublishingCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private PublishingBenchmark benchmark;
  @Mixin private ClusterOptions clusterOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    benchmark.validateOptions();
    clusterOptions.validateOptions();
    Consumer<String> log = Options.createLog(spec);
    try (WorkDirectory work = new WorkDirectory(null)) {
      Driver servers =
          Drivers.createForCluster(
              work.startCluster(clusterOptions::configure), work.resolve("caches"));
      PublishingReport report;
      try (PublishingDriver driver =
          new ExamplePublisherDriver(servers, benchmark.getClientCount())) {
        report = benchmark.run(driver, servers::getServerCpuTimes, log);
      }
      output.printResult(report, report::formatText);
      if (!report.check().isClean()) {
        work.preserve(log);
      }
      return Options.getExitCode(!report.check().isClean());
    }
  }
}
