package dev.tidemark.benchmark.micro;

import dev.tidemark.base.Invariant;
import dev.tidemark.benchmark.load.ParallelTasks;
import dev.tidemark.benchmark.setup.ClusterOptions;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.benchmark.setup.WorkDirectory;
import dev.tidemark.client.ClientStatistics;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkClientBuilder;
import dev.tidemark.client.Transaction;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Measures one idle server through the public API: filling it, its restart after SIGKILL, its
 * memory, uniform misses and, optionally, cache hits. Every object starts with its OID, which each
 * load checks.
 */
@Command(name = "single-server-benchmark", mixinStandardHelpOptions = true)
public final class SingleServerBenchmark implements Callable<Integer> {
  private static final int TRIAL_COUNT = 3;
  private static final int WRITER_COUNT = 16;
  private static final int BATCH_BYTES = 400 << 10;
  private static final int MAX_BATCH_OBJECTS = 5000;
  private static final int PREFETCH_OBJECTS = 1000;
  private static final int WARM_UP_MISSES = 100_000;
  private static final int HITS_PER_SAMPLE = 100;

  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Option(names = "--objects", description = "Default: 2000000.")
  private int objectCount = 2_000_000;

  @Option(names = "--object-bytes", description = "At least 8; incompressible. Default: 2000.")
  private int objectBytes = 2000;

  @Option(names = "--hits", description = "Also read all objects into a 4 GiB cache and time hits.")
  private boolean measuresHits;

  @Option(names = "--directory", description = "Keeps the database, for reuse.")
  private @Nullable Path directory;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SingleServerBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    Options.require(objectCount > 0, "--objects must be above 0");
    Options.require(objectBytes >= Long.BYTES, "--object-bytes must be at least 8");
    try (WorkDirectory work = new WorkDirectory(directory)) {
      LocalCluster cluster =
          work.startCluster(
              builder -> {
                clusterOptions.configure(builder);
                builder.serverCount(1);
              });
      fillDatabase(cluster);
      for (int trial = 0; trial < TRIAL_COUNT; trial++) {
        measureRestart(cluster);
        measureMisses(cluster);
      }
      if (measuresHits) {
        measureHits(cluster, work.resolve("cache"));
      }
    }
    return 0;
  }

  private static TidemarkClientBuilder createBuilder(LocalCluster cluster) {
    return TidemarkClient.builder().servers(cluster.getServers());
  }

  private static TidemarkClient connectSmallClient(LocalCluster cluster) {
    return createBuilder(cluster).inMemoryCache().cacheSizeBytes(16 << 20).connect();
  }

  private void fillDatabase(LocalCluster cluster) throws IOException {
    int batchObjects = Math.clamp(BATCH_BYTES / objectBytes, 1, MAX_BATCH_OBJECTS);
    long startNanos = System.nanoTime();
    try (TidemarkClient client = connectSmallClient(cluster)) {
      if (client.read(transaction -> transaction.exists(objectCount))) {
        return;
      }
      client.claimOids(objectCount);
      ParallelTasks.runAll(
          WRITER_COUNT,
          Math.ceilDiv(objectCount, batchObjects),
          (_, batch) -> {
            long firstOid = 1 + (long) batch * batchObjects;
            createObjects(client, firstOid, Math.min(firstOid + batchObjects, objectCount + 1L));
          });
    }
    System.out.printf(
        "fill: %.1f s; server memory %d MB%n",
        (System.nanoTime() - startNanos) / 1e9, readMemoryMegabytes(cluster));
  }

  private void createObjects(TidemarkClient client, long firstOid, long endOid) {
    SplittableRandom random = new SplittableRandom(firstOid);
    byte[] data = new byte[objectBytes];
    try (Transaction transaction = client.begin()) {
      transaction.setCacheAdmission(false);
      for (long oid = firstOid; oid < endOid; oid++) {
        random.nextBytes(data);
        transaction.create(oid, ByteBuffer.wrap(data).putLong(oid).array());
      }
      transaction.commit();
    }
  }

  private void measureRestart(LocalCluster cluster) {
    cluster.killServer(0);
    long startNanos = System.nanoTime();
    cluster.startServer(0);
    cluster.awaitServing(0);
    try (TidemarkClient client = connectSmallClient(cluster);
        ReadTransaction transaction = client.beginRead()) {
      loadAndCheck(transaction, chooseOid());
      System.out.printf(
          "restart: first load %d ms after process start%n",
          (System.nanoTime() - startNanos) / 1_000_000);
    }
  }

  private void measureMisses(LocalCluster cluster) throws IOException {
    try (TidemarkClient client = connectSmallClient(cluster);
        ReadTransaction transaction = client.beginRead()) {
      transaction.setCacheAdmission(false);
      for (int count = 0; count < WARM_UP_MISSES; count++) {
        loadAndCheck(transaction, chooseOid());
      }
      long pid = cluster.getProcess(0).orElseThrow().pid();
      long diskBytes = ProcessCounters.readCounter(pid, "io", "read_bytes");
      long missCount = client.getStatistics().missCount();
      Histogram misses = HardwareFloors.measureNanos(() -> loadAndCheck(transaction, chooseOid()));
      System.out.printf(
          "miss: %s; %d bytes from disk each; server memory %d MB%nbare round trip: %s%n",
          HardwareFloors.formatPercentiles(misses),
          (ProcessCounters.readCounter(pid, "io", "read_bytes") - diskBytes)
              / (client.getStatistics().missCount() - missCount),
          readMemoryMegabytes(cluster),
          HardwareFloors.formatPercentiles(HardwareFloors.measureRoundTrips(objectBytes)));
    }
  }

  private void measureHits(LocalCluster cluster, Path cacheDirectory) throws IOException {
    try (TidemarkClient client = createBuilder(cluster).cacheDirectory(cacheDirectory).connect();
        ReadTransaction transaction = client.beginRead()) {
      // The cache sheds installs while its disk lags, so one pass may leave objects out.
      for (int pass = 0; pass < 3; pass++) {
        for (long oid = 1; oid <= objectCount; oid += PREFETCH_OBJECTS) {
          transaction.loadAll(
              LongStream.range(oid, Math.min(oid + PREFETCH_OBJECTS, objectCount + 1L)).toArray());
        }
      }
      for (int trial = 0; trial < TRIAL_COUNT; trial++) {
        reportHits("load", client, oid -> loadAndCheck(transaction, oid));
        reportHits(
            "read",
            client,
            oid -> checkOid(oid, transaction.read(oid, (_, data) -> data.getLong())));
        reportHits("getStartTid", client, transaction::getStartTid);
      }
    }
  }

  private void reportHits(String call, TidemarkClient client, LongConsumer lookup)
      throws IOException {
    ClientStatistics before = client.getStatistics();
    Histogram samples =
        HardwareFloors.measureNanos(
            () -> {
              for (int count = 0; count < HITS_PER_SAMPLE; count++) {
                lookup.accept(chooseOid());
              }
            });
    ClientStatistics after = client.getStatistics();
    System.out.printf(
        "hit through %s: mean %.0f ns; %d hits, %d misses%n",
        call,
        samples.getMean() / HITS_PER_SAMPLE,
        after.hitCount() - before.hitCount(),
        after.missCount() - before.missCount());
  }

  private long chooseOid() {
    return 1L + ThreadLocalRandom.current().nextInt(objectCount);
  }

  private static void loadAndCheck(ReadTransaction transaction, long oid) {
    checkOid(oid, ByteBuffer.wrap(transaction.load(oid)).getLong());
  }

  private static void checkOid(long expectedOid, long storedOid) {
    Invariant.check(storedOid == expectedOid, "an object starts with its own OID");
  }

  /** Returns the server's resident memory without the page cache. */
  private static long readMemoryMegabytes(LocalCluster cluster) throws IOException {
    long pid = cluster.getProcess(0).orElseThrow().pid();
    return ProcessCounters.readCounter(pid, "status", "RssAnon") * 1024 / 1_000_000;
  }
}
