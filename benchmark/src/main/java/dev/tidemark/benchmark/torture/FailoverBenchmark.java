package dev.tidemark.benchmark.torture;

import dev.tidemark.benchmark.load.CommitGapMeter;
import dev.tidemark.benchmark.micro.HardwareFloors;
import dev.tidemark.benchmark.setup.ClusterOptions;
import dev.tidemark.benchmark.setup.WorkDirectory;
import dev.tidemark.benchmark.torture.ProxyNetwork.Direction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Measures what clients see of the replicated log: the latency of small commits on an idle cluster,
 * or the longest gap in commits when the primary fails. Each writer commits one object in a closed
 * loop, through a client of its own.
 */
@Command(name = "failover-benchmark", mixinStandardHelpOptions = true)
public final class FailoverBenchmark implements Callable<Integer> {
  private static final Duration FAULT_DURATION = Duration.ofMillis(3_500);
  private static final Duration SETTLE_DURATION = Duration.ofSeconds(2);

  private enum Scenario {
    IDLE,
    KILL,
    PAUSE,
    PARTITION,
    /** A pause of 200 ms, which must cause no election. */
    SHORT_PAUSE,
    STOP
  }

  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Option(names = "--scenario", description = "One of ${COMPLETION-CANDIDATES}.")
  private Scenario scenario = Scenario.IDLE;

  @Option(names = "--trials", description = "Repetitions of the fault. Default: 5.")
  private int trialCount = 5;

  @Option(names = "--writers", description = "Writers during faults. Default: 9.")
  private int writerCount = 9;

  @Option(names = "--object-bytes", description = "The size of each commit. Default: 2048.")
  private int objectBytes = 2048;

  private final CommitGapMeter clusterGaps = new CommitGapMeter(System.nanoTime());
  private final LongAccumulator writerGapNanos = new LongAccumulator(Math::max, 0);
  private final LongAdder commitCount = new LongAdder();
  private final LongAdder failureCount = new LongAdder();
  private volatile boolean finished;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new FailoverBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    clusterOptions.validateOptions();
    try (WorkDirectory work = new WorkDirectory(null);
        ProxyNetwork network = new ProxyNetwork()) {
      if (scenario == Scenario.PARTITION) {
        try (ProxiedCluster proxied = new ProxiedCluster(work, clusterOptions, 0)) {
          measureFailovers(proxied.getServers(), proxied.getNetwork());
        }
      } else if (scenario == Scenario.IDLE) {
        measureIdleCommits(work.startCluster(clusterOptions::configure));
      } else {
        measureFailovers(work.startCluster(clusterOptions::configure), network);
      }
    }
    return 0;
  }

  private void measureIdleCommits(LocalCluster cluster) throws IOException {
    System.out.printf(
        "bare round trip: %s%nbare fsync: %s%n",
        HardwareFloors.formatPercentiles(HardwareFloors.measureRoundTrips(objectBytes)),
        HardwareFloors.formatPercentiles(HardwareFloors.measureSyncs()));
    int primary = cluster.findPrimary().orElseThrow();
    int standby = (primary + 1) % cluster.getServerCount();
    for (int trial = 0; trial <= trialCount; trial++) {
      for (int server : new int[] {primary, standby}) {
        Histogram micros = new Histogram(3);
        try (TidemarkClient client = connectClient(cluster.getClientAddress(server))) {
          Runnable commit = createCommitTask(client);
          for (int i = 0; i < (trial == 0 ? 10_000 : 3_000); i++) {
            long startNanos = System.nanoTime();
            commit.run();
            micros.recordValue((System.nanoTime() - startNanos) / 1_000);
          }
        }
        System.out.printf(
            "%s through the %s: p50 %d us, p99 %d us%n",
            trial == 0 ? "warm-up" : "commit",
            server == primary ? "primary" : "standby",
            micros.getValueAtPercentile(50),
            micros.getValueAtPercentile(99));
      }
    }
  }

  private void measureFailovers(LocalCluster cluster, ProxyNetwork network)
      throws InterruptedException {
    List<Thread> writers =
        Stream.generate(() -> Thread.ofPlatform().daemon().start(() -> runWriter(cluster)))
            .limit(writerCount)
            .toList();
    Thread.sleep(SETTLE_DURATION);
    for (int trial = 0; trial < trialCount; trial++) {
      Thread.sleep(SETTLE_DURATION);
      int primary = cluster.findPrimary().orElseThrow();
      clusterGaps.takeLongestGapNanos();
      writerGapNanos.reset();
      commitCount.reset();
      Thread.sleep(1_000);
      long commitsPerSecond = commitCount.sum();
      injectFault(cluster, network, primary);
      long healedNanos = System.nanoTime();
      cluster.awaitServing(primary);
      System.out.printf(
          "%s at %d commits/s: longest gap %d ms, for one writer %d ms; %d failed; primary %d -> %d;"
              + " serving again after %d ms%n",
          scenario,
          commitsPerSecond,
          clusterGaps.takeLongestGapNanos() / 1_000_000,
          writerGapNanos.get() / 1_000_000,
          failureCount.sumThenReset(),
          primary,
          cluster.findPrimary().orElse(-1),
          (System.nanoTime() - healedNanos) / 1_000_000);
    }
    finished = true;
    for (Thread writer : writers) {
      writer.join();
    }
  }

  private void injectFault(LocalCluster cluster, ProxyNetwork network, int primary)
      throws InterruptedException {
    switch (scenario) {
      case KILL, STOP -> {
        if (scenario == Scenario.KILL) {
          cluster.killServer(primary);
        } else {
          cluster.stopServer(primary);
        }
        Thread.sleep(FAULT_DURATION);
        cluster.startServer(primary);
      }
      case PAUSE, SHORT_PAUSE -> {
        cluster.pauseServer(primary);
        Thread.sleep(scenario == Scenario.PAUSE ? FAULT_DURATION : Duration.ofMillis(200));
        cluster.resumeServer(primary);
        Thread.sleep(500);
      }
      case PARTITION -> {
        List<Direction> directions = new ArrayList<>();
        for (int peer : cluster.getServerIndexes()) {
          Direction direction =
              new Direction(
                  ProxiedCluster.getServerName(primary), ProxiedCluster.getServerName(peer));
          Collections.addAll(directions, direction, direction.reverse());
        }
        try (ProxyNetwork.Condition _ = network.block(directions)) {
          Thread.sleep(FAULT_DURATION);
        }
        Thread.sleep(500);
      }
      case IDLE -> throw new IllegalStateException("The scenario IDLE has no fault");
    }
  }

  /** Reaches the servers directly, so a partition separates only the servers from each other. */
  private void runWriter(LocalCluster cluster) {
    String servers =
        String.join(
            ",",
            cluster.getServerIndexes().stream()
                .map(index -> cluster.getListenAddress(index, LocalCluster.PortKind.CLIENT))
                .toList());
    try (TidemarkClient client = connectClient(servers)) {
      Runnable commit = createCommitTask(client);
      long previousNanos = System.nanoTime();
      while (!finished) {
        try {
          commit.run();
        } catch (TidemarkException _) {
          failureCount.increment();
          continue;
        }
        long nowNanos = System.nanoTime();
        commitCount.increment();
        clusterGaps.recordCommit(nowNanos);
        writerGapNanos.accumulate(nowNanos - previousNanos);
        previousNanos = nowNanos;
      }
    }
  }

  private static TidemarkClient connectClient(String servers) {
    return TidemarkClient.builder()
        .servers(servers)
        .discoverServers(false)
        .inMemoryCache()
        .cacheSizeBytes(16 << 20)
        .connect();
  }

  private Runnable createCommitTask(TidemarkClient client) {
    byte[] data = new byte[objectBytes];
    new SplittableRandom(1).nextBytes(data);
    long oid =
        client.run(
            transaction -> {
              return transaction.create(data);
            });
    return () ->
        client.run(
            transaction -> {
              transaction.store(oid, data);
            });
  }
}
