package dev.tidemark.benchmark.scenario;

import dev.tidemark.benchmark.load.Fleet;
import dev.tidemark.benchmark.load.Measurement;
import dev.tidemark.benchmark.report.StepReport;
import dev.tidemark.benchmark.setup.ClusterOptions;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.protocol.Limits;
import dev.tidemark.testkit.LocalClusterBuilder;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code tidemark bench absence}. The missed commits are real, but tiny and made as fast as the
 * cluster allows. They spread uniformly over a large OID range, which is the worst case for the
 * size of a change summary.
 */
@Command(
    name = "absence",
    sortOptions = false,
    description =
        "Let clients with large caches miss many commits, then time the return of one, and of all at once, under load.")
public final class AbsenceCommand extends ScenarioCommand {
  private static final int OBJECTS_PER_COMMIT = 8;
  private static final int FILLER_CLIENTS = 4;
  private static final int FILLER_WORKERS = 512;
  private static final int RESIDENT_CLIENTS = 40;
  private static final int SINGLE_RETURN_COUNT = 3;
  private static final Duration SHORT_RETENTION = Duration.ofSeconds(10);

  @Option(
      names = "--commits",
      paramLabel = "COUNT",
      description = "Missed commits. Default: ${DEFAULT-VALUE}, an hour of the publisher's load.")
  private long commitCount = 4_300_000;

  @Option(
      names = "--oid-range",
      paramLabel = "COUNT",
      description = "OIDs over which they spread. Default: ${DEFAULT-VALUE}.")
  private long oidCount = 300_000_000;

  @Mixin private final CacheEntriesOption cacheEntries = new CacheEntriesOption();

  @Option(
      names = "--expire-exact",
      description =
          "Let the exact invalidations expire, as they do after a day, so that only summaries remain.")
  private boolean expireExact;

  @Option(
      names = "--returning-cpus",
      paramLabel = "CPU_LIST",
      description = "CPUs for the process of the clients that return at once, such as 5-7.")
  private @Nullable String returningCpuList;

  public AbsenceCommand() {
    super(400);
  }

  @Override
  void validateOptions() {
    Options.require(commitCount >= 1, "--commits must be at least 1");
    cacheEntries.validateRange();
    Options.require(
        oidCount >= cacheEntries.count && oidCount <= Limits.MAX_OID / 2,
        "--oid-range must be from --cache-entries to 2^39");
  }

  @Override
  void configureCluster(LocalClusterBuilder builder, ClusterOptions options) {
    if (expireExact) {
      builder.setting("history.retention", SHORT_RETENTION.toSeconds() + "s");
      builder.setting("changes.exact_retention", SHORT_RETENTION.toSeconds() + "s");
    }
    options.configure(builder);
  }

  @Override
  void runScenario(Testbed testbed, ScenarioReport.Builder report)
      throws IOException, InterruptedException {
    long firstOid;
    long filledTid;
    try (TidemarkClient client = testbed.connectUnrecorded()) {
      firstOid = client.claimOids(client.claimOids(0) + oidCount);
      filledTid = client.getLastTid();
    }
    LargeCaches caches = new LargeCaches(testbed, cacheEntries.count, firstOid, oidCount);
    caches.createCopies("single", SINGLE_RETURN_COUNT);
    caches.createCopies(ReturningClients.NAME, clientCount);
    commitFillers(testbed, firstOid);

    // They stand for other hosts, so they share no event loop with the returning clients.
    try (Fleet residents =
        testbed.connectWarmFleet(
            "resident", RESIDENT_CLIENTS, builder -> builder.dedicatedThread(true))) {
      testbed.runLoad(
          residents,
          testbed.workload(),
          scale,
          expireExact ? warmUp.plus(SHORT_RETENTION.multipliedBy(2)) : warmUp);
      double earlierCpuSeconds = testbed.getServerCpuSeconds();
      StepReport baseline = testbed.runLoad(residents, testbed.workload(), scale, warmUp);
      report.addFigure(
          "before: server cores",
          (testbed.getServerCpuSeconds() - earlierCpuSeconds) / baseline.seconds());
      report.addFigure(
          "before: others' edit p99, ms", Testbed.getP99Millis(baseline, Measurement.Series.EDIT));

      Testbed.RunningLoad load = testbed.startLoad(residents, testbed.workload(), scale);
      for (int index = 0; index < SINGLE_RETURN_COUNT; index++) {
        try (Fleet single =
            testbed.connectFleet("single", index, 1, Fleet.MIN_CACHE_BYTES, caches::configure)) {
          report.addAtMost(
              "single return " + (index + 1) + ": verification, s",
              ReturningClients.createResult(List.of(single)).longestVerificationSeconds(),
              2);
          if (index == SINGLE_RETURN_COUNT - 1) {
            CacheCensus.take(
                    testbed,
                    Testbed.getClients(single).getFirst(),
                    caches.getPaddingOids(),
                    filledTid)
                .addTo(report, "single return");
          }
          single.warmCaches(testbed.workload(), Testbed.SEED, testbed.log());
        }
      }
      load.stop();
      try (ReturningClients returning =
          new ReturningClients(testbed, clientCount, cacheEntries.count, returningCpuList)) {
        measureMassReturn(testbed, returning, residents, report);
        returning.awaitExit();
      }
    }
  }

  private void measureMassReturn(
      Testbed testbed, ReturningClients returning, Fleet residents, ScenarioReport.Builder report)
      throws IOException, InterruptedException {
    testbed.log().accept(clientCount + " clients return");
    Testbed.RunningLoad earlyLoad = testbed.startLoad(residents, testbed.workload(), scale);
    long startNanos = System.nanoTime();
    double earlierCpuSeconds = testbed.getServerCpuSeconds();
    Future<ReturningClients.Result> pendingResult = returning.connectAll();
    // Opening the caches competes for memory and the disk, which says nothing about the servers.
    while (testbed.countConnectedClients() < RESIDENT_CLIENTS + clientCount
        && !pendingResult.isDone()) {
      Thread.sleep(100);
    }
    report.addFigure(
        "mass return: until all have opened their caches, s", Testbed.getSecondsSince(startNanos));
    Testbed.RunningLoad load = testbed.startLoad(residents, testbed.workload(), scale);
    report.addFigure(
        "mass return: others' edit p99 until then, ms",
        Testbed.getP99Millis(earlyLoad.stop(), Measurement.Series.EDIT));
    ReturningClients.Result result = Testbed.awaitTask(pendingResult);
    report.addFigure("mass return: until all serve, s", Testbed.getSecondsSince(startNanos));
    report.addFigure(
        "mass return: server CPU, s", testbed.getServerCpuSeconds() - earlierCpuSeconds);
    report.addFigure(
        "mass return: others' edit p99 during the rest, ms",
        Testbed.getP99Millis(load.stop(), Measurement.Series.EDIT));
    report.addFigure("mass return: longest verification, s", result.longestVerificationSeconds());
    report.addAtMost("mass return: caches discarded", (double) result.cacheResetCount(), 0);
  }

  private void commitFillers(Testbed testbed, long firstOid) throws InterruptedException {
    AtomicLong startedCount = new AtomicLong();
    List<TidemarkClient> clients =
        Stream.generate(testbed::connectUnrecorded).limit(FILLER_CLIENTS).toList();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      CompletableFuture<?> workers =
          CompletableFuture.allOf(
              IntStream.range(0, FILLER_WORKERS)
                  .mapToObj(
                      worker ->
                          CompletableFuture.runAsync(
                              () -> {
                                while (startedCount.incrementAndGet() <= commitCount) {
                                  commitFiller(clients.get(worker % FILLER_CLIENTS), firstOid);
                                }
                              },
                              executor))
                  .toArray(CompletableFuture<?>[]::new));
      for (int tick = 1; !workers.isDone(); tick++) {
        Thread.sleep(100);
        if (tick % 50 == 0) {
          testbed.log().accept("missed commits: " + startedCount.get() + " of " + commitCount);
        }
      }
      workers.join();
    } finally {
      clients.forEach(TidemarkClient::close);
    }
  }

  private void commitFiller(TidemarkClient client, long firstOid) {
    client.run(
        transaction -> {
          transaction.setCacheAdmission(false);
          for (int count = 0; count < OBJECTS_PER_COMMIT; count++) {
            transaction.store(
                firstOid + ThreadLocalRandom.current().nextLong(oidCount), new byte[1]);
          }
        });
  }
}
