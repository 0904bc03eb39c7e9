package dev.tidemark.benchmark.load;

import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.driver.DriverClient;
import dev.tidemark.benchmark.workload.Dataset;
import dev.tidemark.testkit.checker.CheckResult;
import dev.tidemark.testkit.checker.HistoryChecker;
import dev.tidemark.testkit.checker.HistoryEvent.Freshness;
import dev.tidemark.testkit.checker.HistoryFile;
import dev.tidemark.testkit.checker.HistoryRecorder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/**
 * Ends a run, once nothing writes any more: reads objects back through empty caches, and checks the
 * histories.
 */
public final class Verification {
  /** The clients' default lease, as the promises state it. */
  public static final Duration LEASE = Duration.ofSeconds(3);

  private static final int CLIENT_COUNT = 12;
  private static final int WORKERS_PER_CLIENT = 2;
  private static final int BATCH_SIZE = 200;

  private Verification() {}

  /** Reads back what the histories in {@code recordDirectory} wrote, and checks them. */
  public static CheckResult verify(
      Driver driver, Dataset dataset, Path recordDirectory, Consumer<String> log)
      throws IOException {
    List<Path> directories = List.of(recordDirectory);
    long[] oids = HistoryChecker.collectWrittenOids(HistoryFile.openAll(directories));
    readBack(driver, dataset, oids.length, index -> oids[(int) index], recordDirectory, log);
    log.accept("checking the histories");
    return HistoryChecker.check(HistoryFile.openAll(directories), LEASE);
  }

  /** Records a read of every OID issued since the population, for histories on other hosts. */
  public static void readBackAll(
      Driver driver, Dataset dataset, Path recordDirectory, Consumer<String> log)
      throws IOException {
    long firstOid = dataset.getFirstOid();
    try (DriverClient client = driver.connect("descriptor", Fleet.MIN_CACHE_BYTES)) {
      long oidCount = client.allocateOids(1) - firstOid;
      readBack(driver, dataset, oidCount, index -> firstOid + index, recordDirectory, log);
    }
  }

  private static void readBack(
      Driver driver,
      Dataset dataset,
      long oidCount,
      LongUnaryOperator oids,
      Path recordDirectory,
      Consumer<String> log)
      throws IOException {
    Progress progress = new Progress("reading back objects", oidCount, log);
    // A new name gives each client an empty cache.
    String namePrefix = String.format(Locale.ROOT, "read-back-%08x", new Random().nextInt());
    try (HistoryRecorder recorder = new HistoryRecorder(recordDirectory, false);
        Fleet fleet =
            new Fleet(
                driver, recorder, dataset, namePrefix, 0, CLIENT_COUNT, Fleet.MIN_CACHE_BYTES)) {
      ParallelTasks.runAll(
          CLIENT_COUNT * WORKERS_PER_CLIENT,
          Math.toIntExact(Math.ceilDiv(oidCount, BATCH_SIZE)),
          (worker, index) -> {
            long start = (long) index * BATCH_SIZE;
            long[] batch =
                LongStream.range(start, Math.min(oidCount, start + BATCH_SIZE)).map(oids).toArray();
            fleet.getClient(worker % CLIENT_COUNT).readBatch(batch, Freshness.FINAL);
            progress.advance(batch.length);
          });
    }
  }
}
