package dev.tidemark.benchmark.publishing;

import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.driver.TidemarkDriver;
import dev.tidemark.benchmark.load.ClosedLoop;
import dev.tidemark.benchmark.load.ParallelTasks;
import dev.tidemark.benchmark.setup.ClusterOptions;
import dev.tidemark.benchmark.setup.Drivers;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.benchmark.setup.WorkDirectory;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.ObjectSnapshot;
import dev.tidemark.objects.PersistentSortedMap;
import dev.tidemark.server.command.OutputOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tidemark bench appends}: the worst case for a tree, in which all writers share a leaf. */
@Command(
    name = "appends",
    description = "Let every client append ascending keys to one map, one key a commit.",
    sortOptions = false)
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
public final class AppendsCommand implements Callable<Integer> {
  /**
   * The figures of the measured period.
   *
   * @param isComplete whether the map holds exactly the acknowledged entries
   */
  public record Report(
      double appendsPerSecond,
      double p50Millis,
      double p99Millis,
      long retryCount,
      boolean isComplete) {
    String formatText() {
      return String.format(
          Locale.ROOT,
          "%,.0f appends/s, p50 %.1f ms, p99 %.1f ms, %,d retries%nChecker: %s",
          appendsPerSecond,
          p50Millis,
          p99Millis,
          retryCount,
          isComplete
              ? "no violations"
              : "VIOLATION: the map differs from the acknowledged entries");
    }
  }

  record Journal(PersistentSortedMap<Long, String> entries) {}

  private static final long CACHE_BYTES = 16 << 20;
  private static final int CONNECT_CONCURRENCY = 64;

  private final AtomicLong nextKey = new AtomicLong();
  private final LongAdder attemptCount = new LongAdder();

  @Spec private CommandSpec spec;

  @Option(names = "--clients", paramLabel = "COUNT", description = "Clients. Default: 400.")
  private int clientCount = 400;

  @Option(
      names = "--duration",
      converter = Options.SecondsConverter.class,
      description = "Length of the warm-up, and of the measured period. Default: 20s.")
  private Duration duration = Duration.ofSeconds(20);

  @Mixin private ClusterOptions clusterOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    Options.require(clientCount >= 1 && clientCount <= 10_000, "--clients must be from 1 to 10000");
    Options.require(duration.isPositive(), "--duration must be above 0");
    clusterOptions.validateOptions();
    try (WorkDirectory work = new WorkDirectory(null)) {
      Driver driver =
          Drivers.createForCluster(
              work.startCluster(clusterOptions::configure), work.resolve("caches"));
      Queue<ObjectDatabase> databases = new ConcurrentLinkedQueue<>();
      try {
        ParallelTasks.runAll(
            CONNECT_CONCURRENCY,
            clientCount,
            (_, slot) ->
                databases.add(
                    ObjectDatabase.open(
                        TidemarkDriver.getClient(driver.connect("client-" + slot, CACHE_BYTES)),
                        Journal.class)));
        Report report = measureAppends(List.copyOf(databases), Options.createLog(spec));
        output.printResult(report, report::formatText);
        return Options.getExitCode(!report.isComplete);
      } finally {
        databases.parallelStream().forEach(database -> database.getClient().close());
      }
    }
  }

  private Report measureAppends(List<ObjectDatabase> databases, Consumer<String> log) {
    ObjectDatabase first = databases.getFirst();
    Journal journal =
        first.run(
            tx ->
                tx.get(
                    tx.getOrCreateRoot(
                        "journal",
                        Journal.class,
                        () ->
                            new Journal(
                                PersistentSortedMap.create(tx, Long.class, String.class)))));
    log.accept("warming up");
    appendEntries(databases, journal);
    log.accept("measuring");
    attemptCount.reset();
    long startNanos = System.nanoTime();
    Histogram micros = appendEntries(databases, journal);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    try (ObjectSnapshot snapshot = first.wrap(first.getClient().beginLatest())) {
      return new Report(
          micros.getTotalCount() / seconds,
          micros.getValueAtPercentile(50) / 1e3,
          micros.getValueAtPercentile(99) / 1e3,
          attemptCount.sum() - micros.getTotalCount(),
          holdsAllEntries(journal.entries.select(snapshot).stream().iterator(), nextKey.get()));
    }
  }

  /** Runs one append after another on every client, and returns the latencies in microseconds. */
  private Histogram appendEntries(List<ObjectDatabase> databases, Journal journal) {
    return ClosedLoop.measureLatencies(
        databases.stream().map(ObjectDatabase::getClient).toList(),
        duration,
        index -> {
          long key = nextKey.getAndIncrement();
          databases
              .get(index)
              .run(
                  tx -> {
                    attemptCount.increment();
                    journal.entries.put(tx, key, createValue(key));
                  });
        });
  }

  static boolean holdsAllEntries(Iterator<Map.Entry<Long, String>> entries, long entryCount) {
    for (long key = 0; key < entryCount; key++) {
      if (!entries.hasNext() || !Map.entry(key, createValue(key)).equals(entries.next())) {
        return false;
      }
    }
    return !entries.hasNext();
  }

  private static String createValue(long key) {
    return "entry " + key;
  }
}
