package dev.tidemark.benchmark.publishing;

import dev.tidemark.benchmark.load.Population;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.benchmark.setup.ServerOptions;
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
    description = "Run the example publisher, and check every answer.",
    sortOptions = false)
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
public final class PublishingCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private PublishingBenchmark benchmark;
  @Mixin private ServerOptions serverOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    benchmark.validateOptions();
    serverOptions.validateOptions(true);
    Consumer<String> log = Options.createLog(spec);
    try (WorkDirectory work = new WorkDirectory(null)) {
      ServerOptions.Servers servers = serverOptions.openServers(work, log);
      Options.require(
          Population.findRoot(servers.driver()).isEmpty(),
          "The database of --servers has a root object; use an empty one");
      PublishingReport report;
      try (PublishingDriver driver =
          new ExamplePublisherDriver(servers.driver(), benchmark.getClientCount())) {
        report =
            benchmark.run(driver, servers.driver()::getServerUsage, servers.cacheLimiter(), log);
      }
      output.printResult(report, report::formatText);
      if (!report.check().isClean()) {
        work.preserve(log);
      }
      return Options.getExitCode(!report.check().isClean());
    }
  }
}
