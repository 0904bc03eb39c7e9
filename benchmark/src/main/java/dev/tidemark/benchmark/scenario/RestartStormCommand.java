package dev.tidemark.benchmark.scenario;

import dev.tidemark.benchmark.load.Fleet;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.benchmark.workload.Dataset;
import dev.tidemark.client.ClientStatistics;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tidemark bench restart-storm}. */
@Command(
    name = "restart-storm",
    sortOptions = false,
    description =
        "Kill every server under load, restart them, and time the return of clients with large caches.")
public final class RestartStormCommand extends ScenarioCommand {
  private static final long PADDING_FIRST_OID = 1L << 39;
  private static final int FULL_CACHE_RESERVE_FACTOR = 4;

  @Mixin private final CacheEntriesOption cacheEntries = new CacheEntriesOption();

  @Option(
      names = "--restarts",
      paramLabel = "COUNT",
      description = "--warm-up of load precedes and follows each. Default: ${DEFAULT-VALUE}.")
  private int restartCount = 3;

  public RestartStormCommand() {
    super(400);
  }

  @Override
  void validateOptions() {
    cacheEntries.validateRange();
    Options.require(restartCount >= 1, "--restarts must be at least 1");
  }

  @Override
  void runScenario(Testbed testbed, ScenarioReport.Builder report)
      throws IOException, InterruptedException {
    LargeCaches caches =
        new LargeCaches(testbed, cacheEntries.count, PADDING_FIRST_OID, cacheEntries.count);
    caches.createCopies("client", clientCount);
    Dataset dataset = testbed.dataset();
    long[] datasetOids =
        LongStream.range(0, objectCount).map(index -> dataset.getFirstOid() + index).toArray();
    long fullCacheBytes =
        Fleet.MIN_CACHE_BYTES + FULL_CACHE_RESERVE_FACTOR * dataset.computeTotalBytes();
    testbed.log().accept("connecting " + clientCount + " clients");
    try (Fleet fleet =
            testbed.connectFleet(
                "client", 0, clientCount, Fleet.MIN_CACHE_BYTES, caches::configure);
        Fleet full =
            testbed.connectFleet(
                "full",
                0,
                1,
                fullCacheBytes,
                builder -> builder.cacheMaxEntryCount(2 * objectCount))) {

      TidemarkClient sampledClient = Testbed.getClients(full).getFirst();
      LargeCaches.loadAll(sampledClient, datasetOids);
      long filledTid = sampledClient.getLastTid();
      List<TidemarkClient> clients =
          Stream.concat(Testbed.getClients(fleet).stream(), Stream.of(sampledClient)).toList();
      Testbed.RunningLoad load = testbed.startLoad(fleet, testbed.workload(), scale);
      Thread.sleep(warmUp);
      for (int restart = 1; restart <= restartCount; restart++) {
        String name = "restart " + restart;
        long servingNanos = measureRestart(name, testbed, clients, report);
        Thread.sleep(warmUp);
        report.addFigure(
            name + ": first client serves until renders are normal, s",
            load.slowRenders.measureRecoverySeconds(servingNanos));
        report.addFigure(
            name + ": first client serves until edits are normal, s",
            load.slowEdits.measureRecoverySeconds(servingNanos));
      }
      report.addFigure("failed transactions", (double) Testbed.countFailures(load.stop()));
      List<ClientStatistics> statistics =
          Testbed.getClients(fleet).stream().map(TidemarkClient::getStatistics).toList();
      report.addAtMost(
          "caches discarded",
          (double) statistics.stream().mapToLong(ClientStatistics::cacheResetCount).sum(),
          0);
      report.addAtLeast(
          "entries of the smallest cache",
          (double)
              statistics.stream().mapToLong(ClientStatistics::cacheEntryCount).min().orElseThrow(),
          0.99 * cacheEntries.count);
      CacheCensus.take(testbed, sampledClient, datasetOids, filledTid)
          .addTo(report, "cache of the whole database");
    }
  }

  /** Returns the {@link System#nanoTime} at which the first client served again. */
  private static long measureRestart(
      String name, Testbed testbed, List<TidemarkClient> clients, ScenarioReport.Builder report)
      throws InterruptedException {
    LocalCluster cluster = testbed.cluster();
    testbed.log().accept(name + ": killing every server");
    cluster
        .getServerIndexes()
        .forEach(index -> cluster.getProcess(index).ifPresent(ProcessHandle::destroyForcibly));
    cluster.getServerIndexes().forEach(cluster::killServer);
    Testbed.waitUntil(
        "no client serves",
        () -> clients.stream().noneMatch(client -> client.getStatistics().serving()));

    Instant startTime = Instant.now();
    long startNanos = System.nanoTime();
    cluster.getServerIndexes().forEach(cluster::startServer);
    List<ClientStatistics> returned = new ArrayList<>();
    List<TidemarkClient> waiting = new ArrayList<>(clients);
    Testbed.waitUntil(
        "every client serves",
        () -> {
          waiting.removeIf(
              client -> {
                ClientStatistics statistics = client.getStatistics();
                return statistics.serving() && returned.add(statistics);
              });
          return waiting.isEmpty();
        });

    report.addFigure(name + ": server CPU until all serve, s", testbed.getServerCpuSeconds());
    var seconds =
        returned.stream()
            .mapToDouble(
                statistics ->
                    Duration.between(startTime, statistics.lastVerificationTime()).toNanos() / 1e9)
            .summaryStatistics();
    report.addAtMost(name + ": process start until all serve, s", seconds.getMax(), 5);
    report.addAtMost(
        name + ": first until last client serves, s", seconds.getMax() - seconds.getMin(), 1);
    report.addFigure(
        name + ": longest handshake, s",
        returned.stream()
            .mapToDouble(statistics -> statistics.lastVerificationDuration().toNanos() / 1e9)
            .max()
            .orElseThrow());
    return startNanos + (long) (seconds.getMin() * 1e9);
  }
}
