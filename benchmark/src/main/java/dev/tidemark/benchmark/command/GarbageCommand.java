package dev.tidemark.benchmark.command;

import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.benchmark.setup.TargetOptions;
import dev.tidemark.benchmark.setup.WorkDirectory;
import dev.tidemark.client.References;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.GarbageReport;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.server.command.Table;
import java.io.IOException;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tidemark bench gc}. */
@Command(
    name = "gc",
    description = "Time a garbage collection of a new database, beside checked commits.",
    sortOptions = false)
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class GarbageCommand implements Callable<Integer> {
  /** Each tree is one commit, and has live and unreachable objects in turn. */
  private static final int TREE_OBJECTS = 10_000;

  private static final int CHILD_COUNT = 10;
  private static final Duration BASELINE_DURATION = Duration.ofSeconds(5);

  /** The latencies are those of the checked commits, before and during the collection. */
  record Result(
      long liveCount,
      long garbageCount,
      long markedPerSecond,
      long collectionMillis,
      long commitCount,
      long refusedLinkCount,
      long baselineP99Micros,
      long collectionP99Micros,
      long collectionMaxMicros,
      long missingCount,
      long remainingCount) {}

  @Option(
      names = "--objects",
      paramLabel = "COUNT",
      description = "Live objects, and as many unreachable ones. Default: 1000000.")
  private int objectCount = 1_000_000;

  @Option(
      names = "--object-bytes",
      paramLabel = "COUNT",
      description = "Random bytes in each object. Default: 50.")
  private int objectBytes = 50;

  @Mixin private TargetOptions target;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Options.require(
        objectCount > 0 && objectCount % TREE_OBJECTS == 0,
        "--objects must be a positive multiple of " + TREE_OBJECTS);
    Options.require(
        objectBytes >= 0 && objectBytes <= 10_000, "--object-bytes must be from 0 to 10000");
    try (WorkDirectory work = target.createWorkDirectory();
        TidemarkClient client = target.connectClient(work)) {
      Options.require(client.claimOids(0) == 1, "The database must be new");
      Result result = measureCollection(client);
      output.printResult(result, () -> formatResult(result));
      return Options.getExitCode(result.missingCount + result.remainingCount > 0);
    }
  }

  private Result measureCollection(TidemarkClient client) throws InterruptedException {
    long[] treeOids =
        LongStream.range(0, objectCount / TREE_OBJECTS)
            .map(seed -> createTrees(client, seed))
            .toArray();
    RelinkingLoad load = new RelinkingLoad(client);
    long[] rootTargets =
        LongStream.concat(LongStream.of(treeOids), load.streamSlotOids()).toArray();
    client.run(transaction -> transaction.store(0, new byte[0], References.of(rootTargets)));
    GarbageOptions options = GarbageOptions.DEFAULT.withSnapshotTid(Long.MAX_VALUE);

    long startNanos = System.nanoTime();
    long tracedCount = client.collectGarbage(options.withDryRun(true), _ -> {}).tracedCount();
    long markedPerSecond = 1_000_000_000 * tracedCount / (System.nanoTime() - startNanos);

    load.start();
    Thread.sleep(BASELINE_DURATION);
    Histogram baseline = load.takeLatencies();
    startNanos = System.nanoTime();
    GarbageReport report = client.collectGarbage(options, _ -> {});
    long collectionMillis = (System.nanoTime() - startNanos) / 1_000_000;
    Histogram during = load.takeLatencies();
    long missingCount = load.stopAndCountErrors();

    long remainingCount = 0;
    for (long treeOid : treeOids) {
      long[] oids =
          client.listOids(client.getLastTid(), treeOid, treeOid + 2 * TREE_OBJECTS).toArray();
      long liveCount = LongStream.of(oids).filter(oid -> (oid - treeOid) % 2 == 0).count();
      missingCount += TREE_OBJECTS - liveCount;
      remainingCount += oids.length - liveCount;
    }
    return new Result(
        objectCount,
        report.garbageCount(),
        markedPerSecond,
        collectionMillis,
        during.getTotalCount(),
        load.getRefusedCount(),
        baseline.getValueAtPercentile(99),
        during.getValueAtPercentile(99),
        during.getMaxValue(),
        missingCount,
        remainingCount);
  }

  /** Creates two interleaved trees, and returns the root of the first. */
  private long createTrees(TidemarkClient client, long seed) {
    long firstOid = client.allocateOids(2 * TREE_OBJECTS);
    SplittableRandom random = new SplittableRandom(seed);
    byte[] data = new byte[objectBytes];
    client.run(
        transaction -> {
          transaction.setCacheAdmission(false);
          for (int index = 0; index < 2 * TREE_OBJECTS; index++) {
            long rootOid = firstOid + index % 2;
            long firstChild = index / 2 * (long) CHILD_COUNT + 1;
            long[] childOids =
                LongStream.range(firstChild, Math.min(TREE_OBJECTS, firstChild + CHILD_COUNT))
                    .map(child -> rootOid + 2 * child)
                    .toArray();
            random.nextBytes(data);
            transaction.create(firstOid + index, data, References.of(childOids));
          }
        });
    return firstOid;
  }

  private static String formatResult(Result result) {
    return new Table("Live objects", Long.toString(result.liveCount))
        .addRow("Deleted objects", result.garbageCount)
        .addRow("Marked per second, dry run", result.markedPerSecond)
        .addRow("Collection, ms", result.collectionMillis)
        .addRow("Commits during it", result.commitCount)
        .addRow("Refused links to garbage", result.refusedLinkCount)
        .addRow("Commit p99 before, us", result.baselineP99Micros)
        .addRow("Commit p99 during, us", result.collectionP99Micros)
        .addRow("Commit maximum during, us", result.collectionMaxMicros)
        .addRow("Missing live objects", result.missingCount)
        .addRow("Remaining garbage", result.remainingCount)
        .toString();
  }
}
