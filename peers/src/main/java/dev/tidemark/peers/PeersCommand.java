package dev.tidemark.peers;

import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.load.Fleet;
import dev.tidemark.benchmark.load.LoadGenerator;
import dev.tidemark.benchmark.load.Measurement;
import dev.tidemark.benchmark.load.ParallelTasks;
import dev.tidemark.benchmark.load.Population;
import dev.tidemark.benchmark.load.Verification;
import dev.tidemark.benchmark.report.StepReport;
import dev.tidemark.benchmark.setup.Drivers;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.benchmark.setup.WorkDirectory;
import dev.tidemark.benchmark.workload.Dataset;
import dev.tidemark.benchmark.workload.TransactionType;
import dev.tidemark.benchmark.workload.VandelWorkload;
import dev.tidemark.benchmark.workload.Workload;
import dev.tidemark.server.command.Commands;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.testkit.checker.CheckResult;
import dev.tidemark.testkit.checker.HistoryFile;
import dev.tidemark.testkit.checker.HistoryRecorder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Measures one durable server of Tidemark or of a peer, with the generator of {@code bench}. */
@Command(
    name = "peers/run",
    description = "Raise the vandel load until it is not sustained, then measure peak commits.",
    subcommands = PublishingPeerCommand.class,
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class PeersCommand implements Callable<Integer> {
  private enum Database {
    TIDEMARK,
    VALKEY,
    POSTGRESQL
  }

  private static final double CACHE_SHARE = 0.003;
  private static final int MAX_IN_FLIGHT = 50_000;
  private static final double WARM_UP_SCALE = 0.25;
  private static final double MAX_FAILED_SHARE = 0.0001;
  private static final long MAX_BACKLOG_MICROS = 1_000_000;

  @Parameters(arity = "0..1", description = "tidemark, valkey or postgresql.")
  private Database database = Database.TIDEMARK;

  @Option(names = "--scale", split = ",", description = "Multiples of the load, in order.")
  private List<Double> scales = List.of(0.1, 0.25, 0.5, 0.75, 1.0, 1.25, 1.5, 2.0, 2.5, 3.0, 4.0);

  @Option(names = "--duration", description = "Length of the warm-up and of each step.")
  private Duration duration = Duration.ofSeconds(20);

  @Option(names = "--objects", description = "Objects to populate.")
  private int objectCount = 500_000;

  @Option(names = "--clients", description = "Clients.")
  private int clientCount = 400;

  @Option(names = "--seed", description = "Seed of the rankings and arrivals.")
  private long seed = 1;

  @Option(names = "--server-cpus", description = "CPUs for the server.")
  private String serverCpus = "0-3";

  @Option(names = "--set", description = "A setting of the server, as KEY=VALUE. Repeatable.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Option(names = "--server-jvm-option", description = "For Tidemark's server. Repeatable.")
  private List<String> jvmOptions = new ArrayList<>();

  @Option(names = "--pool-size", description = "PostgreSQL connections that the clients share.")
  private int poolSize = 32;

  public static void main(String[] arguments) {
    Commands.configureLogging();
    System.exit(Commands.createCommandLine(new PeersCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (WorkDirectory work = new WorkDirectory(null)) {
      Path record = work.resolve("record");
      if (database == Database.TIDEMARK) {
        return measure(
            Drivers.createForCluster(startTidemark(work), work.resolve("caches")), record);
      }
      try (PeerServer server = new PeerServer(work.resolve("server"), serverCpus)) {
        return measure(
            database == Database.VALKEY
                ? new ValkeyDriver(server, settings)
                : new PostgresqlDriver(server, settings, poolSize),
            record);
      }
    }
  }

  private LocalCluster startTidemark(WorkDirectory work) throws IOException {
    return work.startCluster(
        builder -> {
          builder.serverCount(1).cpuList(_ -> serverCpus).jvmOptions(_ -> jvmOptions);
          builder.setting("history.retention", "20s");
          settings.forEach((key, value) -> builder.setting(key, value));
        });
  }

  private int measure(Driver driver, Path record) throws IOException, InterruptedException {
    Consumer<String> log = System.err::println;
    Dataset dataset;
    try (HistoryRecorder recorder = new HistoryRecorder(record, false)) {
      dataset = Population.populate(driver, recorder, objectCount, 1, log);
      long cacheBytes =
          Math.max(Fleet.MIN_CACHE_BYTES, (long) (CACHE_SHARE * dataset.computeTotalBytes()));
      Workload workload =
          new VandelWorkload(dataset, seed, VandelWorkload.READ_SKEW, VandelWorkload.WRITE_SKEW);
      try (Fleet fleet =
          new Fleet(driver, recorder, dataset, "client", 0, clientCount, cacheBytes)) {
        fleet.warmCaches(workload, seed, log);
        raiseLoad(
            new LoadGenerator(driver, fleet, workload, clientCount, MAX_IN_FLIGHT, seed), log);
        System.out.printf(Locale.ROOT, "Peak: %,.0f commits/s%n", measurePeak(fleet, workload));
      }
    }
    // PostgreSQL's transaction IDs order the versions of one object, but not all commits.
    VersionCheck versions =
        new VersionCheck(HistoryFile.openAll(List.of(record)), database != Database.POSTGRESQL);
    System.out.println(versions.formatCounts());
    boolean violated = versions.hasViolation();
    if (driver.hasTransactionIds()) {
      CheckResult check = Verification.verify(driver, dataset, record, log);
      System.out.println("Checker: " + check.formatVerdict());
      violated |= !check.isClean();
    }
    return Options.getExitCode(violated);
  }

  private void raiseLoad(LoadGenerator generator, Consumer<String> log)
      throws InterruptedException {
    generator.run(WARM_UP_SCALE, duration, log);
    for (double scale : scales) {
      Measurement measurement = generator.run(scale, duration, log);
      StepReport step = StepReport.of(measurement);
      boolean sustained = isSustained(measurement);
      System.out.printf(
          "%s  within limits: %s, sustained: %s%n",
          step.formatFigures(), step.withinLimits(), sustained);
      if (!sustained) {
        return;
      }
    }
  }

  /** Returns whether the failures stayed within their limit and no backlog of a second built up. */
  private static boolean isSustained(Measurement measurement) {
    return measurement.getFailureCount()
            <= MAX_FAILED_SHARE * measurement.getCount(Measurement.Counter.TRANSACTIONS)
        && Stream.of(Measurement.Series.RENDER, Measurement.Series.EDIT)
            .map(measurement::decodeHistogram)
            .allMatch(micros -> micros.getValueAtPercentile(99) <= MAX_BACKLOG_MICROS)
        && measurement.decodeHistogram(Measurement.Series.REINDEX).getValueAtPercentile(50)
            <= MAX_BACKLOG_MICROS;
  }

  /** Returns the commits a second while every client runs one edit after another. */
  private double measurePeak(Fleet fleet, Workload workload) {
    LongAdder commitCount = new LongAdder();
    long startNanos = System.nanoTime();
    ParallelTasks.runAll(
        clientCount,
        clientCount,
        (_, slot) -> {
          RandomGenerator random = new SplittableRandom(seed << 32 | slot);
          while (System.nanoTime() - startNanos < duration.toNanos()) {
            fleet
                .getClient(slot)
                .execute(workload.createPlan(TransactionType.EDIT, slot, random), workload);
            commitCount.increment();
          }
        });
    return commitCount.sum() * 1e9 / (System.nanoTime() - startNanos);
  }
}
