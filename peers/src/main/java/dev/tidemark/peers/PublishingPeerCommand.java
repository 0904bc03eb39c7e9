package dev.tidemark.peers;

import dev.tidemark.benchmark.publishing.PublishingBenchmark;
import dev.tidemark.benchmark.publishing.PublishingDriver;
import dev.tidemark.benchmark.publishing.PublishingReport;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.benchmark.setup.WorkDirectory;
import dev.tidemark.server.command.OutputOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Measures PostgreSQL with the generator and checks of {@code tidemark bench publishing}. */
@Command(
    name = "publishing",
    description = "Run the publishing workload on PostgreSQL, and check every answer.",
    mixinStandardHelpOptions = true,
    sortOptions = false)
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
final class PublishingPeerCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private PublishingBenchmark benchmark;

  @Option(
      names = "--server-count",
      paramLabel = "COUNT",
      description = "The primary and its standbys. Default: 3.")
  private int serverCount = 3;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A setting of the servers. Repeatable.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--pool-sizes",
      split = ",",
      paramLabel = "COUNT",
      description =
          "Connections for renders, searches, edits and publications. Default: 24,8,84,24.")
  private List<Integer> poolSizes = List.of(24, 8, 84, 24);

  @Option(names = "--preload", paramLabel = "LIBRARY", description = "The servers' LD_PRELOAD.")
  private @Nullable Path preloadedLibrary;

  @Option(
      names = "--cold",
      description = "Limit each server's buffers and page cache to a tenth of its data.")
  private boolean cold;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    benchmark.validateOptions();
    Options.require(serverCount >= 1 && serverCount <= 5, "--server-count must be from 1 to 5");
    Options.require(
        poolSizes.size() == 4 && poolSizes.stream().allMatch(size -> size > 0),
        "--pool-sizes must be four positive numbers");
    var sizes =
        new PostgresqlPublishingDriver.PoolSizes(
            poolSizes.get(0), poolSizes.get(1), poolSizes.get(2), poolSizes.get(3));
    try (WorkDirectory work = new WorkDirectory(null);
        PostgresqlCluster cluster = new PostgresqlCluster(work, cold, settings, preloadedLibrary);
        PublishingDriver driver =
            new PostgresqlPublishingDriver(
                cluster, serverCount - 1, benchmark.getClientCount(), sizes)) {
      Consumer<String> log = Options.createLog(spec);
      PublishingReport report =
          benchmark.run(driver, cluster::getUsage, () -> cluster.limitCaches(log), log);
      output.printResult(report, report::formatText);
      return Options.getExitCode(!report.check().isClean());
    }
  }
}
