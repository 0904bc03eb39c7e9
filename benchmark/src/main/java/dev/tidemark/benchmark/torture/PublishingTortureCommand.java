package dev.tidemark.benchmark.torture;

import dev.tidemark.benchmark.load.LoadGenerator;
import dev.tidemark.benchmark.load.Measurement;
import dev.tidemark.benchmark.load.Retries;
import dev.tidemark.benchmark.publishing.Corpus;
import dev.tidemark.benchmark.publishing.ExamplePublisherDriver;
import dev.tidemark.benchmark.publishing.PublishingBenchmark;
import dev.tidemark.benchmark.publishing.PublishingVerdict;
import dev.tidemark.benchmark.publishing.PublishingWorkload;
import dev.tidemark.benchmark.report.StepReport;
import dev.tidemark.benchmark.setup.ClusterOptions;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.benchmark.setup.WorkDirectory;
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

/** {@code tidemark torture publishing}. */
@Command(
    name = "publishing",
    description =
        "Run the example publisher under faults, then check every answer and compare the replicas.",
    sortOptions = false)
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
public final class PublishingTortureCommand implements Callable<Integer> {
  /**
   * The result of a run.
   *
   * @param problems crashes, missing recoveries and differences between the replicas
   */
  public record Report(
      long seed,
      Map<String, Integer> faultCounts,
      StepReport load,
      PublishingVerdict check,
      long identicalObjectCount,
      List<String> problems,
      boolean passed) {
    String formatText() {
      return "%sFaults: %s%nChecker: %s%nIdentical on all servers: %s objects%n%sSeed %s %s"
          .formatted(
              load.formatFigures(),
              faultCounts,
              check.formatVerdict(),
              identicalObjectCount,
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
      defaultValue = "0.25",
      paramLabel = "MULTIPLE",
      description = "Multiple of the load. Default: 0.25.")
  private double scale;

  @Option(
      names = "--articles",
      defaultValue = "5000",
      paramLabel = "COUNT",
      description = "Articles to store before the load. Default: 5000.")
  private int articleCount;

  @Mixin private ClusterOptions clusterOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Options.require(duration.isPositive(), "--duration must be above 0");
    Options.require(clientCount >= 1 && clientCount <= 1000, "--clients must be from 1 to 1000");
    Options.require(scale > 0 && scale <= 1000, "--scale must be above 0 and at most 1000");
    PublishingBenchmark.validateArticleCount(articleCount);
    clusterOptions.validateOptions();
    Consumer<String> log = Options.createLog(spec);
    try (WorkDirectory work = new WorkDirectory(null);
        ProxiedCluster cluster = new ProxiedCluster(work, clusterOptions, seed);
        ExamplePublisherDriver clients =
            new ExamplePublisherDriver(
                TortureLoad.createDriver(
                    cluster::getProxiedAddresses,
                    cluster.getClientCertificates(),
                    work.resolve("caches")),
                clientCount);
        PublishingWorkload workload =
            new PublishingWorkload(clients, new Corpus(articleCount, seed), log)) {
      Report report = runTorture(cluster, clients, workload, work.resolve("caches"), log);
      output.printResult(report, report::formatText);
      if (!report.passed) {
        work.preserve(log);
      }
      return Options.getExitCode(!report.passed);
    }
  }

  private Report runTorture(
      ProxiedCluster cluster,
      ExamplePublisherDriver clients,
      PublishingWorkload workload,
      Path caches,
      Consumer<String> log)
      throws InterruptedException, ExecutionException {
    LoadGenerator generator =
        new LoadGenerator(List::of, workload, clientCount, MAX_IN_FLIGHT, seed);
    FutureTask<Measurement> running =
        new FutureTask<>(() -> generator.run(scale, Duration.ofDays(365), log));
    Thread.ofPlatform().name("load").daemon().start(running);
    FaultRunner.Result faults =
        FaultRunner.run(
            List.of(
                ServerFaults.createGroup(cluster),
                NetworkFaults.createGroup(cluster),
                ClientFaults.createGroup(cluster, clients, caches)),
            seed,
            duration,
            log);
    generator.stop();
    StepReport load = StepReport.of(running.get(), PublishingWorkload.LIMITS);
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
    PublishingVerdict check = workload.verifyRun(log);
    log.accept("comparing the replicas");
    ReplicaComparison replicas;
    try {
      replicas = ReplicaComparison.compareReplicas(cluster.getServers(), clients.getVisibleTid(0));
    } catch (RuntimeException e) {
      replicas = new ReplicaComparison(0, List.of("the comparison of the replicas failed: " + e));
    }
    problems.addAll(replicas.problems());
    return new Report(
        seed,
        faults.faultCounts(),
        load,
        check,
        replicas.objectCount(),
        problems,
        check.isClean() && problems.isEmpty());
  }
}
