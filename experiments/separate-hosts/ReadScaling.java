import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.driver.TidemarkDriver;
import dev.tidemark.benchmark.load.Fleet;
import dev.tidemark.benchmark.load.LoadGenerator;
import dev.tidemark.benchmark.load.PlannedLoad;
import dev.tidemark.benchmark.load.Population;
import dev.tidemark.benchmark.setup.Drivers;
import dev.tidemark.benchmark.workload.Dataset;
import dev.tidemark.benchmark.workload.TransactionPlan;
import dev.tidemark.benchmark.workload.TransactionType;
import dev.tidemark.benchmark.workload.VandelWorkload;
import dev.tidemark.benchmark.workload.Workload;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.testkit.checker.HistoryRecorder;

static final int CLIENT_COUNT = 60;
static final int LOADS_PER_TRANSACTION = 20;
static final int SETTLING_SECONDS = 8;
static final int MEASURED_SECONDS = 10;
static final int STEP_SECONDS = 23;

/**
 * Saturates the first N servers with recorded, uniform, single loads, beside the edits of 1x.
 * Arguments: servers, certificates, directory, host index, host count, threads of each client,
 * start in seconds since 1970, and the N of each step.
 */
void main(String[] arguments) throws Exception {
  List<String> servers = List.of(arguments[0].split(","));
  Path certificates = Path.of(arguments[1]);
  Path directory = Path.of(arguments[2]);
  int hostIndex = Integer.parseInt(arguments[3]);
  int hostCount = Integer.parseInt(arguments[4]);
  int threadCount = Integer.parseInt(arguments[5]);
  long startSeconds = Long.parseLong(arguments[6]);
  Dataset dataset =
      Population.requireDataset(
          Drivers.createForServers(arguments[0], certificates, directory.resolve("caches")));
  Workload workload =
      new VandelWorkload(dataset, 1, VandelWorkload.READ_SKEW, VandelWorkload.WRITE_SKEW);
  try (HistoryRecorder recorder =
      new HistoryRecorder(directory.resolve("record/scaling-" + startSeconds), false)) {
    for (int step = 0; step < arguments.length - 7; step++) {
      List<String> usedServers = servers.subList(0, Integer.parseInt(arguments[7 + step]));
      Driver driver =
          new TidemarkDriver(
              _ ->
                  Drivers.createBuilder(String.join(",", usedServers), certificates)
                      .discoverServers(false),
              directory.resolve("caches"),
              List::of);
      long stepSeconds = startSeconds + (long) step * STEP_SECONDS;
      sleepUntil(stepSeconds);
      try (Fleet fleet =
              new Fleet(
                  driver,
                  recorder,
                  dataset,
                  "scaling",
                  hostIndex * CLIENT_COUNT,
                  CLIENT_COUNT,
                  Fleet.MIN_CACHE_BYTES);
          ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
        long endSeconds = stepSeconds + SETTLING_SECONDS + MEASURED_SECONDS;
        LongAdder failureCount = new LongAdder();
        for (int index = 0; index < CLIENT_COUNT * threadCount; index++) {
          int slot = index % CLIENT_COUNT;
          executor.execute(
              () -> {
                while (Instant.now().getEpochSecond() < endSeconds) {
                  try {
                    fleet.getClient(slot).execute(createUniformRead(dataset), workload);
                  } catch (RuntimeException e) {
                    failureCount.increment();
                  }
                }
              });
        }
        LoadGenerator edits =
            new LoadGenerator(
                List::of,
                new PlannedLoad(
                    fleet,
                    workload,
                    (type, scale) -> type == TransactionType.EDIT ? type.getRate(scale) : 0),
                hostCount * CLIENT_COUNT,
                10_000,
                stepSeconds);
        executor.submit(() -> edits.run(1, Duration.ofDays(1), _ -> {}));
        sleepUntil(stepSeconds + SETTLING_SECONDS);
        long[] startCounts = countRequests(fleet);
        sleepUntil(endSeconds);
        long[] endCounts = countRequests(fleet);
        double commitRate = edits.getGoodput().commitsPerSecond();
        edits.stop();
        for (String server : usedServers) {
          int[] slots =
              IntStream.range(0, CLIENT_COUNT)
                  .filter(
                      slot -> getClient(fleet, slot).getStatistics().serverAddress().equals(server))
                  .toArray();
          long requestCount =
              Arrays.stream(slots).mapToLong(slot -> endCounts[slot] - startCounts[slot]).sum();
          IO.println(
              "step %d server %s clients %d loads_per_second %d"
                  .formatted(step, server, slots.length, requestCount / MEASURED_SECONDS));
        }
        IO.println(
            "step %d commits_per_second %.0f failed_reads %d"
                .formatted(step, commitRate, failureCount.sum()));
      }
    }
  }
}

TransactionPlan createUniformRead(Dataset dataset) {
  long firstOid = dataset.getFirstOid();
  long[] oids =
      ThreadLocalRandom.current()
          .longs(LOADS_PER_TRANSACTION, firstOid, firstOid + dataset.getObjectCount())
          .toArray();
  return TransactionPlan.createRead(oids, 1, false, Duration.ZERO);
}

long[] countRequests(Fleet fleet) {
  return IntStream.range(0, CLIENT_COUNT)
      .mapToLong(slot -> getClient(fleet, slot).getStatistics().missCount())
      .toArray();
}

TidemarkClient getClient(Fleet fleet, int slot) {
  return TidemarkDriver.getClient(fleet.getClient(slot).getDriverClient());
}

void sleepUntil(long epochSeconds) throws InterruptedException {
  Thread.sleep(Math.max(0, epochSeconds * 1000 - System.currentTimeMillis()));
}
