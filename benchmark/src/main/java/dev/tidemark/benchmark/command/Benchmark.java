package dev.tidemark.benchmark.command;

import dev.tidemark.base.Units;
import dev.tidemark.base.io.FileTrees;
import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.load.Fleet;
import dev.tidemark.benchmark.load.LoadGenerator;
import dev.tidemark.benchmark.load.Measurement;
import dev.tidemark.benchmark.load.Population;
import dev.tidemark.benchmark.load.Verification;
import dev.tidemark.benchmark.report.BenchmarkReport;
import dev.tidemark.benchmark.report.StepReport;
import dev.tidemark.benchmark.setup.LoadOptions;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.benchmark.setup.ServerOptions.Servers;
import dev.tidemark.benchmark.workload.Dataset;
import dev.tidemark.benchmark.workload.ReadPattern;
import dev.tidemark.benchmark.workload.VandelWorkload;
import dev.tidemark.benchmark.workload.Workload;
import dev.tidemark.server.command.Commands;
import dev.tidemark.server.command.Json;
import dev.tidemark.testkit.checker.CheckResult;
import dev.tidemark.testkit.checker.HistoryRecorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The phases of a benchmark against any {@link Driver}, with their options as a picocli mixin:
 * population, cache warming, one period of load for each scale, read-back and check.
 */
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
public final class Benchmark {
  /** One process's figures, as {@code bench check} merges them. */
  record PartResult(
      int formatVersion, int partIndex, int partCount, List<Measurement> measurements) {
    static final int FORMAT_VERSION = 1;
    static final String FILE_NAME = "result.json";
  }

  private static final int DEFAULT_OBJECT_COUNT = 2_000_000;
  private static final int MAX_IN_FLIGHT = 50_000;

  @Mixin private final LoadOptions load = new LoadOptions();

  @Option(names = "--keep-going", description = "Run every scale, also after a limit was exceeded.")
  private boolean keepGoing;

  @Option(
      names = "--objects",
      paramLabel = "COUNT",
      description = "Objects to populate. Default: 2000000, or those already in the database.")
  private @Nullable Integer objectCount;

  @Option(
      names = "--read-skew",
      defaultValue = "" + VandelWorkload.READ_SKEW,
      paramLabel = "EXPONENT",
      description = "Zipf exponent of reads. Default: ${DEFAULT-VALUE}.")
  private double readSkew;

  @Option(
      names = "--write-skew",
      defaultValue = "" + VandelWorkload.WRITE_SKEW,
      paramLabel = "EXPONENT",
      description = "Zipf exponent of writes. Default: ${DEFAULT-VALUE}.")
  private double writeSkew;

  @Option(
      names = "--working-sets",
      defaultValue = "1",
      paramLabel = "COUNT",
      description = "Sets of clients that read different leaves. Default: 1.")
  private int workingSetCount;

  @Option(
      names = "--shift-interval",
      paramLabel = "DURATION",
      description = "Time after which other leaves become popular. Default: never.")
  private Duration shiftInterval = Duration.ZERO;

  @Option(
      names = "--size-factor",
      paramLabel = "FACTOR",
      description = "Multiplies the mean object sizes. Default: 1, or the database's.")
  private @Nullable Double sizeFactor;

  @Option(
      names = "--cache-size",
      converter = Commands.SizeConverter.class,
      paramLabel = "SIZE",
      description = "Each client's cache. Default: 0.3%% of the database's bytes, at least 4MiB.")
  private @Nullable Long cacheBytes;

  @Option(names = "--populate-only", description = "Populate the database and offer no load.")
  private boolean populateOnly;

  @Option(
      names = "--part-count",
      defaultValue = "1",
      paramLabel = "COUNT",
      description = "Processes that share the clients of a populated database. Default: 1.")
  private int partCount;

  @Option(
      names = "--part-index",
      defaultValue = "0",
      paramLabel = "INDEX",
      description = "This process's part, from 0. Default: 0.")
  private int partIndex;

  @Option(
      names = "--start-at",
      paramLabel = "EPOCH_SECONDS",
      description = "Wall-clock time at which the load starts, so that parts run together.")
  private long startEpochSeconds;

  public boolean isPartial() {
    return partCount > 1;
  }

  /** Ends the command with a usage error if an option is out of range. */
  public void validateOptions() {
    load.validateOptions();
    Options.require(
        partCount >= 1 && partIndex >= 0 && partIndex < partCount,
        "--part-index must be from 0 to --part-count minus 1");
    Options.require(load.getClientCount() >= partCount, "--clients must be at least --part-count");
    Options.require(
        objectCount == null || objectCount >= Dataset.MIN_OBJECTS,
        "--objects must be at least " + Dataset.MIN_OBJECTS);
    Options.require(readSkew >= 0 && readSkew <= 3, "--read-skew must be from 0 to 3");
    Options.require(
        workingSetCount >= 1 && workingSetCount <= load.getClientCount(),
        "--working-sets must be from 1 to --clients");
    Options.require(
        shiftInterval.isZero() || shiftInterval.toMillis() >= 1,
        "--shift-interval must be at least 1ms");
    Options.require(writeSkew >= 0 && writeSkew <= 1.5, "--write-skew must be from 0 to 1.5");
    Options.require(
        sizeFactor == null || (sizeFactor > 0 && sizeFactor <= 100),
        "--size-factor must be above 0 and at most 100");
    Options.require(
        cacheBytes == null || cacheBytes >= Fleet.MIN_CACHE_BYTES,
        "--cache-size must be at least 4MiB");
  }

  /** Runs the benchmark, and replaces this part's earlier record in {@code recordDirectory}. */
  public BenchmarkReport run(Servers servers, Path recordDirectory, Consumer<String> log)
      throws IOException, InterruptedException {
    Driver driver = servers.driver();
    Path partDirectory = recordDirectory.resolve("part-" + partIndex);
    FileTrees.deleteTree(partDirectory);
    Dataset dataset;
    List<Measurement> measurements;
    try (HistoryRecorder recorder = new HistoryRecorder(partDirectory, false)) {
      dataset = prepareDataset(driver, recorder, log);
      measurements = populateOnly ? List.of() : offerLoad(servers, recorder, dataset, log);
    }
    Files.write(
        partDirectory.resolve(PartResult.FILE_NAME),
        Json.encode(new PartResult(PartResult.FORMAT_VERSION, partIndex, partCount, measurements)));
    // A read-back after the population would not be final once its record joins those of the parts.
    CheckResult check =
        populateOnly || isPartial() || !driver.hasTransactionIds()
            ? null
            : Verification.verify(driver, dataset, partDirectory, log);
    return BenchmarkReport.of(measurements, check);
  }

  private Dataset prepareDataset(Driver driver, HistoryRecorder recorder, Consumer<String> log) {
    Dataset dataset = Population.findDataset(driver).orElse(null);
    if (dataset == null) {
      Options.require(
          !isPartial(), "The database is empty; run with --populate-only before the parts");
      return Population.populate(
          driver,
          recorder,
          Objects.requireNonNullElse(objectCount, DEFAULT_OBJECT_COUNT),
          Objects.requireNonNullElse(sizeFactor, 1.0),
          log);
    }
    Options.require(
        (objectCount == null || objectCount == dataset.getObjectCount())
            && (sizeFactor == null || sizeFactor == dataset.getSizeFactor()),
        "The database was populated with --objects %s --size-factor %s; repeat those or use an empty one"
            .formatted(dataset.getObjectCount(), dataset.getSizeFactor()));
    log.accept("reusing the database's " + dataset.getObjectCount() + " objects");
    return dataset;
  }

  private List<Measurement> offerLoad(
      Servers servers, HistoryRecorder recorder, Dataset dataset, Consumer<String> log)
      throws InterruptedException {
    Driver driver = servers.driver();
    long databaseBytes = dataset.computeTotalBytes();
    long capacityBytes =
        cacheBytes != null ? cacheBytes : Fleet.getDefaultCacheBytes(databaseBytes);
    int firstIndex = (int) ((long) load.getClientCount() * partIndex / partCount);
    int size = (int) (load.getClientCount() * (partIndex + 1L) / partCount) - firstIndex;
    log.accept(
        "connecting %s clients with caches of %s to a database of %s"
            .formatted(size, Units.formatBytes(capacityBytes), Units.formatBytes(databaseBytes)));
    Workload workload =
        new VandelWorkload(
            dataset,
            load.getSeed(),
            readSkew,
            writeSkew,
            ReadPattern.create(load.getClientCount(), workingSetCount, shiftInterval));
    List<Measurement> measurements = new ArrayList<>();
    try (Fleet fleet =
        new Fleet(driver, recorder, dataset, "client", firstIndex, size, capacityBytes)) {
      fleet.warmCaches(workload, load.getSeed(), log);
      servers.cacheLimiter().run();
      awaitStartTime(log);
      LoadGenerator generator =
          new LoadGenerator(
              driver, fleet, workload, load.getClientCount(), MAX_IN_FLIGHT, load.getSeed());
      if (load.getWarmUp().isPositive()) {
        generator.run(
            load.getScales().getFirst(), load.getWarmUp(), line -> log.accept("warm-up " + line));
      }
      for (double scale : load.getScales()) {
        Measurement measurement =
            generator.run(
                scale, load.getDuration(), line -> log.accept("scale " + scale + " " + line));
        measurements.add(measurement);
        StepReport step = StepReport.of(measurement);
        log.accept(step.formatSummary());
        if (!keepGoing && !isPartial() && !step.withinLimits()) {
          break;
        }
      }
    }
    return measurements;
  }

  private void awaitStartTime(Consumer<String> log) throws InterruptedException {
    if (startEpochSeconds != 0) {
      Duration remaining =
          Duration.between(Instant.now(), Instant.ofEpochSecond(startEpochSeconds));
      Options.require(
          remaining.isPositive(),
          "--start-at passed "
              + remaining.negated().toSeconds()
              + " s before the caches were warm");
      log.accept("starting in " + remaining.toSeconds() + " s");
      Thread.sleep(remaining);
    }
  }
}
