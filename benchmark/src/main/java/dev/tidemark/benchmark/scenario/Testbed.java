package dev.tidemark.benchmark.scenario;

import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.driver.TidemarkDriver;
import dev.tidemark.benchmark.load.Fleet;
import dev.tidemark.benchmark.load.LoadGenerator;
import dev.tidemark.benchmark.load.Measurement;
import dev.tidemark.benchmark.load.PlannedLoad;
import dev.tidemark.benchmark.load.SlowIntervals;
import dev.tidemark.benchmark.report.StepReport;
import dev.tidemark.benchmark.setup.Drivers;
import dev.tidemark.benchmark.workload.Dataset;
import dev.tidemark.benchmark.workload.TransactionPlan;
import dev.tidemark.benchmark.workload.TransactionType;
import dev.tidemark.benchmark.workload.VandelWorkload;
import dev.tidemark.benchmark.workload.Workload;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkClientBuilder;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.testkit.checker.HistoryRecorder;
import dev.tidemark.transport.tls.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What every scenario has: a populated cluster, and clients whose answers are recorded. */
record Testbed(
    LocalCluster cluster,
    Path cacheDirectory,
    HistoryRecorder recorder,
    Dataset dataset,
    VandelWorkload workload,
    Consumer<String> log) {
  static final long SEED = 1;
  static final Duration WAIT_TIMEOUT = Duration.ofMinutes(5);
  private static final int MAX_IN_FLIGHT = 50_000;

  /** Open-loop load that runs until it is stopped. */
  static final class RunningLoad {
    private final LoadGenerator generator;
    private final Future<Measurement> measurement;
    private final Consumer<String> log;
    final SlowIntervals slowRenders;
    final SlowIntervals slowEdits;

    private RunningLoad(LoadGenerator generator, double scale, Consumer<String> log) {
      this.generator = generator;
      this.log = log;
      slowRenders = generator.trackSlowIntervals(TransactionType.RENDER);
      slowEdits = generator.trackSlowIntervals(TransactionType.EDIT);
      this.measurement = startTask(() -> generator.run(scale, Duration.ofDays(1), log));
    }

    LoadGenerator.Goodput getGoodput() {
      return generator.getGoodput();
    }

    StepReport stop() {
      generator.stop();
      StepReport step = StepReport.of(awaitTask(measurement));
      log.accept(step.formatFigures());
      return step;
    }
  }

  /** Connects {@code count} clients named {@code name-firstIndex} and up. */
  Fleet connectFleet(
      String name,
      int firstIndex,
      int count,
      long cacheBytes,
      Consumer<TidemarkClientBuilder> settings) {
    Driver driver =
        createDriver(
            cluster.getServers(), cluster.getCertificates(Role.WRITE), cacheDirectory, settings);
    return new Fleet(driver, recorder, dataset, name, firstIndex, count, cacheBytes);
  }

  /** Connects ordinary clients with small, warm caches. */
  Fleet connectWarmFleet(String name, int count, Consumer<TidemarkClientBuilder> settings) {
    Fleet fleet = connectFleet(name, 0, count, Fleet.MIN_CACHE_BYTES, settings);
    fleet.warmCaches(workload, SEED, log);
    return fleet;
  }

  /** Connects clients with the default settings, and empty caches of the workload's size. */
  Fleet connectDefaultFleet(String name, int count) {
    return new Fleet(
        Drivers.createForCluster(cluster, cacheDirectory),
        recorder,
        dataset,
        name,
        0,
        count,
        Fleet.getDefaultCacheBytes(dataset.computeTotalBytes()));
  }

  /** Connects a client with an empty cache, whose transactions are not recorded. */
  TidemarkClient connectUnrecorded() {
    return createBuilder(cluster.getServers(), cluster.getCertificates(Role.WRITE))
        .inMemoryCache()
        .cacheSizeBytes(Fleet.MIN_CACHE_BYTES)
        .connect();
  }

  /** Returns the publisher's commits, with each render cut to one load. */
  Workload getCommitWorkload() {
    return (type, clientIndex, random) -> {
      TransactionPlan plan = workload.createPlan(type, clientIndex, random);
      return plan.isReadOnly()
          ? TransactionPlan.createRead(Arrays.copyOf(plan.readOids(), 1), 1, false, Duration.ZERO)
          : plan;
    };
  }

  RunningLoad startLoad(Fleet fleet, Workload plans, double scale) {
    return startLoad(new PlannedLoad(fleet, plans, TransactionType::getRate), scale);
  }

  /** Starts the workload with {@code rates} transactions a second of each type. */
  RunningLoad startLoad(Fleet fleet, ToDoubleFunction<TransactionType> rates) {
    return startLoad(new PlannedLoad(fleet, workload, (type, _) -> rates.applyAsDouble(type)), 1);
  }

  private RunningLoad startLoad(PlannedLoad load, double scale) {
    Driver servers = Drivers.createForCluster(cluster, cacheDirectory);
    return new RunningLoad(
        new LoadGenerator(
            servers::getServerUsage, load, load.getSize(), MAX_IN_FLIGHT, System.nanoTime()),
        scale,
        log);
  }

  StepReport runLoad(Fleet fleet, Workload plans, double scale, Duration duration)
      throws InterruptedException {
    RunningLoad load = startLoad(fleet, plans, scale);
    Thread.sleep(duration);
    return load.stop();
  }

  static int countExitedServers(LocalCluster cluster) {
    return (int)
        cluster.getServerIndexes().stream()
            .filter(index -> cluster.getProcess(index).isEmpty())
            .count();
  }

  int countConnectedClients() {
    return cluster.getServerIndexes().stream()
        .flatMap(index -> cluster.findStatus(index).stream())
        .mapToInt(status -> status.clientCount())
        .sum();
  }

  /** Returns the CPU time that the running servers have used since their start. */
  double getServerCpuSeconds() {
    return cluster.getServerIndexes().stream()
        .flatMap(index -> cluster.getProcess(index).stream())
        .flatMap(process -> process.info().totalCpuDuration().stream())
        .mapToDouble(duration -> duration.toNanos() / 1e9)
        .sum();
  }

  static Driver createDriver(
      String servers,
      @Nullable Path certificates,
      Path cacheDirectory,
      Consumer<TidemarkClientBuilder> settings) {
    return new TidemarkDriver(
        _ -> {
          TidemarkClientBuilder builder = createBuilder(servers, certificates);
          settings.accept(builder);
          return builder;
        },
        cacheDirectory,
        List::of);
  }

  static VandelWorkload createWorkload(Dataset dataset) {
    return new VandelWorkload(dataset, SEED, VandelWorkload.READ_SKEW, VandelWorkload.WRITE_SKEW);
  }

  private static TidemarkClientBuilder createBuilder(String servers, @Nullable Path certificates) {
    return Drivers.createBuilder(servers, certificates).unavailableTimeout(WAIT_TIMEOUT);
  }

  static List<TidemarkClient> getClients(Fleet fleet) {
    return IntStream.range(0, fleet.getSize())
        .mapToObj(slot -> TidemarkDriver.getClient(fleet.getClient(slot).getDriverClient()))
        .toList();
  }

  static StepReport.Distribution getLatencyMillis(StepReport report, Measurement.Series series) {
    return Objects.requireNonNull(
        report.latencyMillis().get(series.name().toLowerCase(Locale.ROOT)));
  }

  static double getP99Millis(StepReport report, Measurement.Series series) {
    return getLatencyMillis(report, series).p99();
  }

  static long countFailures(StepReport report) {
    return report.failures().values().stream().mapToLong(Long::longValue).sum();
  }

  static double getSecondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  static void waitUntil(String description, BooleanSupplier condition) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > WAIT_TIMEOUT.toNanos()) {
        throw new IllegalStateException(
            "Timeout of " + WAIT_TIMEOUT + " waiting until " + description);
      }
      Thread.sleep(2);
    }
  }

  /** Runs {@code task} on a platform thread, so that it competes fairly with the load. */
  static <T> Future<T> startTask(Callable<T> task) {
    var future = new FutureTask<>(task);
    Thread.ofPlatform().daemon().start(future);
    return future;
  }

  static <T> T awaitTask(Future<T> task) {
    try {
      return task.get();
    } catch (ExecutionException | InterruptedException e) {
      throw new IllegalStateException("A task of the scenario failed", e);
    }
  }
}
