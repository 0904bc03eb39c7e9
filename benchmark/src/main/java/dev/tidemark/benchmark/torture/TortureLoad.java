package dev.tidemark.benchmark.torture;

import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.driver.TidemarkDriver;
import dev.tidemark.benchmark.load.Fleet;
import dev.tidemark.benchmark.load.LoadGenerator;
import dev.tidemark.benchmark.load.Measurement;
import dev.tidemark.benchmark.load.Population;
import dev.tidemark.benchmark.load.Retries;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.benchmark.workload.ContendedWorkload;
import dev.tidemark.benchmark.workload.Dataset;
import dev.tidemark.benchmark.workload.VandelWorkload;
import dev.tidemark.benchmark.workload.Workload;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkClientBuilder;
import dev.tidemark.testkit.checker.HistoryRecorder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The load under faults, with its options as a picocli mixin. */
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
final class TortureLoad {
  enum WorkloadName {
    CONTENDED,
    VANDEL
  }

  private static final int MAX_IN_FLIGHT = 1000;
  private static final int VANDEL_OBJECT_COUNT = 30_000;
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(1);

  @Option(
      names = "--seed",
      defaultValue = "1",
      description = "Seed of the load and the faults. Default: 1.")
  long seed;

  @Option(
      names = "--duration",
      defaultValue = "60s",
      converter = Options.SecondsConverter.class,
      description = "Default: 60s.")
  Duration duration;

  @Option(
      names = "--workload",
      defaultValue = "contended",
      paramLabel = "contended|vandel",
      description = "Default: contended.")
  WorkloadName workloadName;

  @Option(
      names = "--clients",
      defaultValue = "10",
      paramLabel = "COUNT",
      description = "Default: 10.")
  int clientCount;

  @Option(
      names = "--scale",
      defaultValue = "0.08",
      paramLabel = "MULTIPLE",
      description = "Multiple of the publisher's transaction rates. Default: 0.08.")
  double scale;

  void validateOptions() {
    Options.require(duration.isPositive(), "--duration must be above 0");
    Options.require(clientCount >= 1 && clientCount <= 1000, "--clients must be from 1 to 1000");
    Options.require(scale > 0 && scale <= 100, "--scale must be above 0 and at most 100");
  }

  /**
   * Returns a driver whose clients checkpoint and audit their caches often. Half of them give up
   * early, so that unknown outcomes and refusals reach the application.
   */
  static Driver createDriver(
      Function<String, String> serversByClient, @Nullable Path certificates, Path cacheDirectory) {
    Driver driver =
        new TidemarkDriver(
            name -> createBuilder(name, serversByClient.apply(name), certificates),
            cacheDirectory,
            List::of);
    return (name, cacheBytes) ->
        Retries.repeatWhileUnavailable(() -> driver.connect(name, cacheBytes));
  }

  private static TidemarkClientBuilder createBuilder(
      String name, String servers, @Nullable Path certificates) {
    var builder =
        TidemarkClient.builder()
            .servers(servers)
            .discoverServers(false)
            .cacheCheckpointInterval(Duration.ofSeconds(2))
            .cacheAuditInterval(Duration.ofSeconds(1));
    if (certificates != null) {
      builder.certificates(certificates);
    }
    boolean shortTimeouts = !name.matches("(loader|read-back).*") && name.matches(".*[02468]");
    return shortTimeouts
        ? builder
            .unavailableTimeout(SHORT_TIMEOUT)
            .commitTimeout(SHORT_TIMEOUT)
            .retryTimeout(SHORT_TIMEOUT)
        : builder;
  }

  Dataset populate(Driver driver, HistoryRecorder recorder, Consumer<String> log) {
    return switch (workloadName) {
      case CONTENDED ->
          Population.populate(
              driver, recorder, ContendedWorkload.OBJECT_COUNT, ContendedWorkload.SIZE_FACTOR, log);
      case VANDEL -> Population.populate(driver, recorder, VANDEL_OBJECT_COUNT, 1, log);
    };
  }

  Workload createWorkload(Dataset dataset) {
    return switch (workloadName) {
      case CONTENDED -> new ContendedWorkload(dataset, seed);
      case VANDEL ->
          new VandelWorkload(dataset, seed, VandelWorkload.READ_SKEW, VandelWorkload.WRITE_SKEW);
    };
  }

  /** The arrivals depend on {@code name}, while all processes with one seed share the rankings. */
  LoadGenerator createGenerator(Driver driver, Fleet fleet, Workload workload, String name) {
    return new LoadGenerator(
        driver, fleet, workload, clientCount, MAX_IN_FLIGHT, seed + name.hashCode());
  }

  /** Returns the failures that no fault explains. */
  static List<String> listUnexpectedFailures(Measurement measurement) {
    return measurement.failures().keySet().stream()
        .filter(
            cause ->
                cause.startsWith(Measurement.UNEXPECTED_FAILURE)
                    && !cause.endsWith("The client is closed"))
        .toList();
  }
}
