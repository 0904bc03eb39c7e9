package dev.tidemark.benchmark.scenario;

import dev.tidemark.benchmark.command.Drivers;
import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.load.Fleet;
import dev.tidemark.benchmark.load.LoadGenerator;
import dev.tidemark.benchmark.load.Population;
import dev.tidemark.benchmark.report.StepReport;
import dev.tidemark.benchmark.workload.Dataset;
import dev.tidemark.client.ClientStatistics;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.testkit.checker.HistoryRecorder;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;

/** One machine's share of the clients of {@code bench restart-storm}, against a remote server. */
public final class RemoteRestart {
  private static final int CLIENT_COUNT = 400;
  private static final int ENTRY_COUNT = 2_000_000;
  private static final long PADDING_FIRST_OID = 1L << 39;
  private static final int MAX_IN_FLIGHT = 50_000;
  private static final Duration WARM_UP = Duration.ofSeconds(20);

  private RemoteRestart() {}

  /** Arguments: DIRECTORY PART_INDEX PART_COUNT SCALE, then each restart's epoch seconds. */
  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    int size = CLIENT_COUNT / Integer.parseInt(arguments[2]);
    int firstIndex = size * Integer.parseInt(arguments[1]);
    double scale = Double.parseDouble(arguments[3]);
    List<Instant> restarts =
        Arrays.stream(arguments, 4, arguments.length)
            .map(seconds -> Instant.ofEpochSecond(Long.parseLong(seconds)))
            .toList();
    Consumer<String> log = System.err::println;
    Path cacheDirectory = directory.resolve("caches");
    try (LocalCluster cluster = LocalCluster.builder(directory.resolve("cluster")).create();
        HistoryRecorder recorder = new HistoryRecorder(directory.resolve("record"), false)) {
      Driver driver = Drivers.createForServers(cluster.getServers(), cacheDirectory);
      Dataset dataset = Population.requireDataset(driver);
      Testbed testbed =
          new Testbed(
              cluster, cacheDirectory, recorder, dataset, Testbed.createWorkload(dataset), log);
      LargeCaches caches = new LargeCaches(testbed, ENTRY_COUNT, PADDING_FIRST_OID, ENTRY_COUNT);
      caches.createCopies("client", firstIndex + size);
      try (Fleet fleet =
          testbed.connectFleet(
              "client", firstIndex, size, Fleet.MIN_CACHE_BYTES, caches::configure)) {
        sleepUntil(restarts.getFirst().minus(WARM_UP));
        LoadGenerator generator =
            new LoadGenerator(
                driver, fleet, testbed.workload(), CLIENT_COUNT, MAX_IN_FLIGHT, Testbed.SEED);
        Duration duration = Duration.between(Instant.now(), restarts.getLast().plus(WARM_UP));
        var measurement = Testbed.startTask(() -> generator.run(scale, duration, log));
        List<TidemarkClient> clients = Testbed.getClients(fleet);
        for (Instant restart : restarts) {
          measureRestart(clients, restart);
        }
        System.out.print(StepReport.of(Testbed.awaitTask(measurement)).formatFigures());
        List<ClientStatistics> statistics =
            clients.stream().map(TidemarkClient::getStatistics).toList();
        System.out.printf(
            "caches discarded: %d; entries of the smallest cache: %d%n",
            statistics.stream().mapToLong(ClientStatistics::cacheResetCount).sum(),
            statistics.stream().mapToLong(ClientStatistics::cacheEntryCount).min().orElseThrow());
      }
    }
  }

  private static void measureRestart(List<TidemarkClient> clients, Instant restart)
      throws InterruptedException {
    sleepUntil(restart);
    LongSummaryStatistics millis = new LongSummaryStatistics();
    for (TidemarkClient client : clients) {
      Testbed.waitUntil(
          "the client serves again",
          () -> {
            ClientStatistics statistics = client.getStatistics();
            return statistics.serving() && statistics.lastVerificationTime().isAfter(restart);
          });
      millis.accept(
          Duration.between(restart, client.getStatistics().lastVerificationTime()).toMillis());
    }
    System.out.printf(
        "restart at %s: first client after %d ms, last after %d ms%n",
        restart, millis.getMin(), millis.getMax());
  }

  private static void sleepUntil(Instant time) throws InterruptedException {
    Duration remaining = Duration.between(Instant.now(), time);
    if (remaining.isNegative()) {
      throw new IllegalStateException(time + " has passed; choose later restart times");
    }
    Thread.sleep(remaining);
  }
}
