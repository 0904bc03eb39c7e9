package dev.tidemark.benchmark.publishing;

import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.driver.ProcessUsage;
import dev.tidemark.benchmark.driver.TidemarkDriver;
import dev.tidemark.benchmark.load.Population;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.benchmark.setup.ServerOptions;
import dev.tidemark.benchmark.setup.WorkDirectory;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.examples.publisher.Publisher;
import dev.tidemark.objects.CollectionAdmin;
import dev.tidemark.objects.CollectionAdmin.IndexStatus;
import dev.tidemark.objects.IndexReport;
import dev.tidemark.server.command.OutputOptions;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tidemark bench bulk}: the articles of {@code publishing}, with their four indexes. */
@Command(
    name = "bulk",
    description = "Load indexed articles in bulk, rebuild their indexes, and check both results.",
    sortOptions = false)
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
public final class BulkCommand implements Callable<Integer> {
  /** The figures of one job. CPU times and bytes are for one article, and sum the servers. */
  public record JobReport(
      String name,
      double articlesPerSecond,
      double clientCpuMicros,
      double serverCpuMicros,
      double serverWrittenBytes,
      boolean isCorrect) {
    String formatText() {
      return String.format(
          Locale.ROOT,
          "%s: %,.0f articles/s; for each, %.0f us of the client, %.0f us of the servers, %,.0f bytes written. Checker: %s",
          name,
          articlesPerSecond,
          clientCpuMicros,
          serverCpuMicros,
          serverWrittenBytes,
          isCorrect ? "no violations" : "VIOLATION: the indexes differ from the articles");
    }
  }

  /** The rebuild includes the removal of the replaced indexes. */
  public record Report(JobReport load, JobReport rebuild) {
    String formatText() {
      return load.formatText() + System.lineSeparator() + rebuild.formatText();
    }
  }

  private static final long CACHE_BYTES = 16 << 20;

  @Spec private CommandSpec spec;

  @Option(names = "--articles", paramLabel = "COUNT", description = "Default: 1000000.")
  private int articleCount = 1_000_000;

  @Option(names = "--seed", paramLabel = "SEED", description = "Chooses the articles. Default: 1.")
  private long seed = 1;

  @Mixin private ServerOptions serverOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    PublishingBenchmark.validateArticleCount(articleCount);
    serverOptions.validateOptions(true);
    Consumer<String> log = Options.createLog(spec);
    try (WorkDirectory work = new WorkDirectory(null)) {
      ServerOptions.Servers servers = serverOptions.openServers(work, log);
      Driver driver = servers.driver();
      Options.require(
          Population.findRoot(driver).isEmpty(),
          "The database of --servers has a root object; use an empty one");
      Corpus corpus = new Corpus(articleCount, seed);
      try (TidemarkClient client = TidemarkDriver.getClient(driver.connect("bulk", CACHE_BYTES))) {
        Publisher publisher = Publisher.open(client);
        CollectionAdmin admin = CollectionAdmin.open(client, "articles");
        JobReport load =
            measureJob(
                "load",
                () -> ExamplePublisherDriver.loadCorpus(publisher, corpus, log),
                driver,
                admin,
                log);
        servers.cacheLimiter().run();
        Runnable rebuild =
            () ->
                admin.rebuildIndexes(
                    admin.listIndexes().stream()
                        .map(IndexStatus::name)
                        .collect(Collectors.toSet()));
        Report report = new Report(load, measureJob("rebuild", rebuild, driver, admin, log));
        output.printResult(report, report::formatText);
        return Options.getExitCode(!report.load().isCorrect() || !report.rebuild().isCorrect());
      }
    }
  }

  private JobReport measureJob(
      String name, Runnable job, Driver driver, CollectionAdmin admin, Consumer<String> log) {
    log.accept("starting the " + name);
    ProcessUsage clientStart = ProcessUsage.read(ProcessHandle.current());
    ProcessUsage serverStart = sumUsage(driver.getServerUsage());
    long startNanos = System.nanoTime();
    job.run();
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    ProcessUsage client = ProcessUsage.read(ProcessHandle.current()).subtract(clientStart);
    ProcessUsage server = sumUsage(driver.getServerUsage()).subtract(serverStart);
    log.accept(
        String.format(Locale.ROOT, "the %s took %.1f s; checking the indexes", name, seconds));
    IndexReport check = admin.checkIndexes();
    check.violations().forEach(log);
    return new JobReport(
        name,
        articleCount / seconds,
        client.cpuNanos() / 1e3 / articleCount,
        server.cpuNanos() / 1e3 / articleCount,
        (double) server.diskWrittenBytes() / articleCount,
        check.violations().isEmpty()
            && check.memberCount() == articleCount
            && admin.listIndexes().stream().allMatch(index -> index.state().equals("COMPLETE")));
  }

  private static ProcessUsage sumUsage(List<ProcessUsage> processes) {
    return processes.stream().reduce(ProcessUsage.ZERO, ProcessUsage::add);
  }
}
