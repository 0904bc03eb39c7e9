package dev.tidemark.benchmark.scenario;

import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.driver.TidemarkDriver;
import dev.tidemark.benchmark.load.ClosedLoop;
import dev.tidemark.benchmark.setup.ClusterOptions;
import dev.tidemark.benchmark.setup.Drivers;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.benchmark.setup.WorkDirectory;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.server.command.OutputOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tidemark bench contention}: how fast one object passes from writer to writer. */
@Command(
    name = "contention",
    description = "Let every client increment a count in one plain object, again and again.",
    sortOptions = false)
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
public final class ContentionCommand implements Callable<Integer> {
  /**
   * The figures of the measured period.
   *
   * @param isExact whether the count equals the number of acknowledged updates
   */
  public record Report(
      double updatesPerSecond,
      double p50Millis,
      double p99Millis,
      double attemptsPerUpdate,
      double missesPerUpdate,
      boolean isExact) {
    String formatText() {
      return String.format(
          Locale.ROOT,
          "%.1f updates/s, p50 %.1f ms, p99 %.1f ms, %.2f attempts and %.2f misses each%nChecker: %s",
          updatesPerSecond,
          p50Millis,
          p99Millis,
          attemptsPerUpdate,
          missesPerUpdate,
          isExact ? "no violations" : "VIOLATION: the count differs from the acknowledged updates");
    }
  }

  private static final int OBJECT_BYTES = 1500;
  private static final long CACHE_BYTES = 16 << 20;

  private final List<TidemarkClient> clients = new ArrayList<>();
  private final LongAdder attemptCount = new LongAdder();

  @Option(names = "--clients", paramLabel = "COUNT", description = "Clients. Default: 12.")
  private int clientCount = 12;

  @Option(
      names = "--duration",
      converter = Options.SecondsConverter.class,
      description = "Length of the warm-up, and of the measured period. Default: 10s.")
  private Duration duration = Duration.ofSeconds(10);

  @Mixin private ClusterOptions clusterOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    Options.require(clientCount >= 1 && clientCount <= 1000, "--clients must be from 1 to 1000");
    Options.require(duration.isPositive(), "--duration must be above 0");
    clusterOptions.validateOptions();
    try (WorkDirectory work = new WorkDirectory(null)) {
      Driver driver =
          Drivers.createForCluster(
              work.startCluster(clusterOptions::configure), work.resolve("caches"));
      try {
        for (int index = 0; index < clientCount; index++) {
          clients.add(TidemarkDriver.getClient(driver.connect("client-" + index, CACHE_BYTES)));
        }
        Report report = measureUpdates();
        output.printResult(report, report::formatText);
        return Options.getExitCode(!report.isExact);
      } finally {
        clients.parallelStream().forEach(TidemarkClient::close);
      }
    }
  }

  private Report measureUpdates() {
    byte[] data = new byte[OBJECT_BYTES];
    new SplittableRandom(1).nextBytes(data);
    ByteBuffer.wrap(data).putLong(0);
    long oid = clients.getFirst().run((Transaction transaction) -> transaction.create(data));
    long warmUpCount = runUpdates(oid).getTotalCount();
    attemptCount.reset();
    long startMissCount = countMisses();
    long startNanos = System.nanoTime();
    Histogram micros = runUpdates(oid);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    double updateCount = (double) micros.getTotalCount();
    long missCount = countMisses() - startMissCount;
    try (Transaction latest = clients.getFirst().beginLatest()) {
      return new Report(
          updateCount / seconds,
          micros.getValueAtPercentile(50) / 1e3,
          micros.getValueAtPercentile(99) / 1e3,
          attemptCount.sum() / updateCount,
          missCount / updateCount,
          ByteBuffer.wrap(latest.load(oid)).getLong() == warmUpCount + micros.getTotalCount());
    }
  }

  /** Runs one update after another on every client, and returns the latencies in microseconds. */
  private Histogram runUpdates(long oid) {
    return ClosedLoop.measureLatencies(
        clients,
        duration,
        index ->
            clients
                .get(index)
                .run(
                    transaction -> {
                      attemptCount.increment();
                      ByteBuffer data = ByteBuffer.wrap(transaction.load(oid));
                      transaction.store(oid, data.putLong(0, data.getLong(0) + 1).array());
                    }));
  }

  private long countMisses() {
    return clients.stream().mapToLong(client -> client.getStatistics().missCount()).sum();
  }
}
