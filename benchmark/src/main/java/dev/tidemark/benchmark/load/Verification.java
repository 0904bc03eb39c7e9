package dev.tidemark.benchmark.load;

import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.workload.Dataset;
import dev.tidemark.testkit.checker.CheckResult;
import dev.tidemark.testkit.checker.HistoryChecker;
import dev.tidemark.testkit.checker.HistoryEvent.Freshness;
import dev.tidemark.testkit.checker.HistoryFile;
import dev.tidemark.testkit.checker.HistoryRecorder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Ends a run: reads back every written object through empty caches, and checks the histories. */
public final class Verification {
  /** The clients' default lease, as the promises state it. */
  public static final Duration LEASE = Duration.ofSeconds(3);

  private static final int CLIENT_COUNT = 12;
  private static final int WORKERS_PER_CLIENT = 2;
  private static final int BATCH_SIZE = 200;

  private Verification() {}

  /**
   * Adds the read-back to the first of {@code recordDirectories}, and checks them all. Nothing may
   * be writing to the database.
   */
  public static CheckResult verify(
      Driver driver, Dataset dataset, List<Path> recordDirectories, Consumer<String> log)
      throws IOException {
    long[] oids = HistoryChecker.collectWrittenOids(HistoryFile.openAll(recordDirectories));
    Progress progress = new Progress("reading back objects", oids.length, log);
    String namePrefix =
        "read-back-" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
    try (HistoryRecorder recorder = new HistoryRecorder(recordDirectories.getFirst(), false);
        Fleet fleet =
            new Fleet(
                driver, recorder, dataset, namePrefix, 0, CLIENT_COUNT, Fleet.MIN_CACHE_BYTES)) {
      ParallelTasks.runAll(
          CLIENT_COUNT * WORKERS_PER_CLIENT,
          Math.ceilDiv(oids.length, BATCH_SIZE),
          (worker, index) -> {
            int start = index * BATCH_SIZE;
            long[] batch =
                Arrays.copyOfRange(oids, start, Math.min(oids.length, start + BATCH_SIZE));
            fleet.getClient(worker % CLIENT_COUNT).read(batch, BATCH_SIZE, Freshness.FINAL);
            progress.advance(batch.length);
          });
    }
    log.accept("checking the histories");
    return HistoryChecker.check(HistoryFile.openAll(recordDirectories), LEASE);
  }
}
