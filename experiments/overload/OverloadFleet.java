import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.driver.DriverClient;
import dev.tidemark.benchmark.driver.TidemarkDriver;
import dev.tidemark.benchmark.load.Fleet;
import dev.tidemark.benchmark.load.LoadGenerator;
import dev.tidemark.benchmark.load.LoadTarget;
import dev.tidemark.benchmark.load.Measurement;
import dev.tidemark.benchmark.load.PlannedLoad;
import dev.tidemark.benchmark.load.Population;
import dev.tidemark.benchmark.setup.Drivers;
import dev.tidemark.benchmark.workload.Dataset;
import dev.tidemark.benchmark.workload.TransactionType;
import dev.tidemark.benchmark.workload.VandelWorkload;
import dev.tidemark.benchmark.workload.Workload;
import dev.tidemark.testkit.checker.HistoryRecorder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Runs one part of {@code vandel} in steps, and prints the goodput and each server's clients every
 * few seconds. It checks no answer.
 *
 * <p>Arguments: SERVERS DATA_DIRECTORY CLIENT_COUNT PART_COUNT PART_INDEX START_EPOCH_SECONDS
 * SCALE:SECONDS...
 */
public final class OverloadFleet {
  private static final long SEED = 1;
  private static final int MAX_IN_FLIGHT = 50_000;
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(4);
  private static final List<TransactionType> TYPES = List.of(TransactionType.values()).subList(0, 5);

  private record Counts(LongAdder successes, LongAdder failures, LongAdder nanos) {}

  private static final List<Counts> COUNTS =
      Stream.generate(() -> new Counts(new LongAdder(), new LongAdder(), new LongAdder()))
          .limit(TYPES.size())
          .toList();
  private static final AtomicInteger RUNNING_COUNT = new AtomicInteger();
  private static Instant startTime;

  public static void main(String[] arguments) throws Exception {
    int clientCount = Integer.parseInt(arguments[2]);
    int size = clientCount / Integer.parseInt(arguments[3]);
    int partIndex = Integer.parseInt(arguments[4]);
    startTime = Instant.ofEpochSecond(Long.parseLong(arguments[5]));
    Path directory = Files.createDirectories(Path.of(arguments[1], "part-" + partIndex));
    Driver driver = Drivers.createForServers(arguments[0], directory.resolve("caches"));
    Dataset dataset = Population.requireDataset(driver);
    long cacheBytes = Fleet.getDefaultCacheBytes(dataset.computeTotalBytes());
    Workload workload =
        new VandelWorkload(dataset, SEED, VandelWorkload.READ_SKEW, VandelWorkload.WRITE_SKEW);
    try (HistoryRecorder recorder = new HistoryRecorder(directory.resolve("record"), false);
        Fleet fleet =
            new Fleet(driver, recorder, dataset, "client", partIndex * size, size, cacheBytes)) {
      fleet.warmCaches(workload, SEED, _ -> {});
      LoadTarget target = new CountedLoad(new PlannedLoad(fleet, workload, TransactionType::getRate));
      LoadGenerator generator =
          new LoadGenerator(List::of, target, clientCount, MAX_IN_FLIGHT, SEED);
      Thread.sleep(Duration.between(Instant.now(), startTime));
      Thread reporter = Thread.ofPlatform().daemon().start(() -> printReports(fleet));
      for (String argument : List.of(arguments).subList(6, arguments.length)) {
        String[] step = argument.split(":");
        Duration duration = Duration.ofSeconds(Long.parseLong(step[1]));
        Instant endTime = Instant.now().plus(duration);
        printLine("step " + argument);
        Measurement measurement = generator.run(Double.parseDouble(step[0]), duration, _ -> {});
        printLine("drained in ms: " + Duration.between(endTime, Instant.now()).toMillis());
        Map<String, Long> failures = new TreeMap<>();
        measurement
            .failures()
            .forEach((text, count) -> failures.merge(text.replaceAll("[0-9]+", "N"), count, Long::sum));
        failures.forEach((text, count) -> printLine("  " + count + " " + text));
      }
      reporter.interrupt();
    }
  }

  /** For each type, prints successes a second, failures a second and the successes' mean ms. */
  private static void printReports(Fleet fleet) {
    for (long reportCount = 1; ; reportCount++) {
      try {
        Instant reportTime = startTime.plus(REPORT_INTERVAL.multipliedBy(reportCount));
        Thread.sleep(Duration.between(Instant.now(), reportTime));
      } catch (InterruptedException _) {
        return;
      }
      StringBuilder line = new StringBuilder();
      long commitCount = 0;
      for (TransactionType type : TYPES) {
        Counts counts = COUNTS.get(type.ordinal());
        long successCount = counts.successes.sumThenReset();
        commitCount += type == TransactionType.RENDER ? 0 : successCount;
        line.append(
            " %.4s %d/%d/%d"
                .formatted(
                    type,
                    successCount / REPORT_INTERVAL.toSeconds(),
                    counts.failures.sumThenReset() / REPORT_INTERVAL.toSeconds(),
                    counts.nanos.sumThenReset() / Math.max(1, successCount) / 1_000_000));
      }
      Map<String, Integer> clientCounts = new TreeMap<>();
      for (int slot = 0; slot < fleet.getSize(); slot++) {
        var client = TidemarkDriver.getClient(fleet.getClient(slot).getDriverClient());
        clientCounts.merge(String.valueOf(client.getStatistics().serverAddress()), 1, Integer::sum);
      }
      printLine(
          "commits %d%s running %d clients %s"
              .formatted(
                  commitCount / REPORT_INTERVAL.toSeconds(),
                  line,
                  RUNNING_COUNT.get(),
                  clientCounts.toString().replaceAll("[0-9.]+\\.|:[0-9]+", "")));
    }
  }

  private record CountedLoad(LoadTarget target) implements LoadTarget {
    @Override
    public int getSize() {
      return target.getSize();
    }

    @Override
    public int getClientIndex(int slot) {
      return target.getClientIndex(slot);
    }

    @Override
    public long getVisibleTid(int slot) {
      return target.getVisibleTid(slot);
    }

    @Override
    public DriverClient.CacheCounts sumCacheCounts() {
      return target.sumCacheCounts();
    }

    @Override
    public Supplier<Result> prepareTransaction(
        TransactionType type, int slot, RandomGenerator random) {
      Supplier<Result> task = target.prepareTransaction(type, slot, random);
      Counts counts = COUNTS.get(type.ordinal());
      long startNanos = System.nanoTime();
      return () -> {
        RUNNING_COUNT.incrementAndGet();
        try {
          Result result = task.get();
          counts.successes.increment();
          counts.nanos.add(System.nanoTime() - startNanos);
          return result;
        } catch (RuntimeException e) {
          counts.failures.increment();
          throw e;
        } finally {
          RUNNING_COUNT.decrementAndGet();
        }
      };
    }
  }

  private static void printLine(String text) {
    IO.println(Duration.between(startTime, Instant.now()).toSeconds() + " " + text);
  }
}
