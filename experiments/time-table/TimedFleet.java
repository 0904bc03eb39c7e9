import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.driver.DriverClient;
import dev.tidemark.benchmark.driver.Snapshot;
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
import dev.tidemark.client.ClientStatistics;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TransactionStatistics;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.server.command.Json;
import dev.tidemark.testkit.checker.HistoryRecorder;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Runs one part of the {@code vandel} workload on a wall-clock schedule, and records each phase's
 * end and each transaction's statistics.
 *
 * <p>Arguments: SERVERS CACHE_DIRECTORY RECORD_DIRECTORY CLIENT_COUNT PART_COUNT PART_INDEX
 * START_EPOCH_SECONDS STEP..., where a step is SCALE:START_SECONDS:END_SECONDS after the start. The
 * first step is the warm-up. TIDEMARK_CERTIFICATES enables TLS.
 */
public final class TimedFleet {
  private record PartResult(
      int formatVersion, int partIndex, int partCount, List<Measurement> measurements) {}

  private static final long SEED = 1;
  private static final int MAX_IN_FLIGHT = 50_000;
  private static final int MAX_CONNECT_ATTEMPTS = 5;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int RECORD_BYTES = 15 * Integer.BYTES;
  private static final ThreadLocal<Snapshot> LAST_SNAPSHOT = new ThreadLocal<>();

  private static Instant startTime;
  private static volatile int stepIndex;

  public static void main(String[] arguments) throws Exception {
    int clientCount = Integer.parseInt(arguments[3]);
    int partCount = Integer.parseInt(arguments[4]);
    int partIndex = Integer.parseInt(arguments[5]);
    startTime = Instant.ofEpochSecond(Long.parseLong(arguments[6]));
    Path partDirectory = Files.createDirectories(Path.of(arguments[2], "part-" + partIndex));
    String certificates = System.getenv("TIDEMARK_CERTIFICATES");
    Driver plainDriver =
        Drivers.createForServers(
            arguments[0], certificates == null ? null : Path.of(certificates), Path.of(arguments[1]));
    Map<String, TidemarkClient> clientsByName = new ConcurrentHashMap<>();
    Driver driver =
        (name, cacheBytes) -> {
          DriverClient client = connectWithRetries(() -> plainDriver.connect(name, cacheBytes));
          clientsByName.put(name, TidemarkDriver.getClient(client));
          return captureSnapshots(client);
        };
    Dataset dataset = connectWithRetries(() -> Population.requireDataset(plainDriver));
    long cacheBytes = Fleet.getDefaultCacheBytes(dataset.computeTotalBytes());
    Workload workload =
        new VandelWorkload(dataset, SEED, VandelWorkload.READ_SKEW, VandelWorkload.WRITE_SKEW);
    int size = clientCount / partCount;
    List<Measurement> measurements = new ArrayList<>();
    printLine("database bytes " + dataset.computeTotalBytes() + ", cache bytes " + cacheBytes);
    sleepUntil(startTime);
    try (HistoryRecorder recorder = new HistoryRecorder(partDirectory, false);
        OutputStream output =
            new BufferedOutputStream(
                Files.newOutputStream(Path.of(arguments[2], "transactions.bin")), 1 << 16);
        Fleet fleet =
            new Fleet(driver, recorder, dataset, "client", partIndex * size, size, cacheBytes)) {
      printLine("end connect");
      fleet.warmCaches(workload, SEED, TimedFleet::printLine);
      printLine("end fill");
      Thread.ofPlatform().daemon().start(() -> logVerifications(clientsByName));
      LoadTarget target =
          new TimedLoad(new PlannedLoad(fleet, workload, TransactionType::getRate), output);
      LoadGenerator generator =
          new LoadGenerator(List::of, target, clientCount, MAX_IN_FLIGHT, SEED);
      for (stepIndex = 0; stepIndex < arguments.length - 7; stepIndex++) {
        String[] step = arguments[7 + stepIndex].split(":");
        sleepUntil(startTime.plusSeconds(Long.parseLong(step[1])));
        printLine("begin step-" + stepIndex);
        Instant endTime = startTime.plusSeconds(Long.parseLong(step[2]));
        Measurement measurement =
            generator.run(
                Double.parseDouble(step[0]),
                Duration.between(Instant.now(), endTime),
                TimedFleet::printLine);
        printLine("end step-" + stepIndex);
        printLine("failures " + measurement.failures());
        if (stepIndex > 0) {
          measurements.add(measurement);
        }
      }
      clientsByName.forEach(
          (name, client) ->
              printLine("resets " + name + " " + client.getStatistics().cacheResetCount()));
    }
    Files.write(
        partDirectory.resolve("result.json"),
        Json.encode(new PartResult(1, partIndex, partCount, measurements)));
    printLine("end close");
  }

  /** Hundreds of JVMs that start together on one machine can exceed the connection timeout. */
  private static <T> T connectWithRetries(Supplier<T> attempt) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return attempt.get();
      } catch (UnavailableException | DriverClient.NotSavedException e) {
        printLine("connection attempt " + attemptCount + " failed: " + e.getMessage());
        if (attemptCount == MAX_CONNECT_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  /** Prints the time of each client's reconnections, in seconds after the start. */
  private static void logVerifications(Map<String, TidemarkClient> clientsByName) {
    Map<String, Long> countsByName = new HashMap<>();
    while (true) {
      clientsByName.forEach(
          (name, client) -> {
            ClientStatistics statistics = client.getStatistics();
            Long previousCount = countsByName.put(name, statistics.reconnectionCount());
            if (previousCount != null && previousCount != statistics.reconnectionCount()) {
              Duration time = Duration.between(startTime, statistics.lastVerificationTime());
              printLine("verified " + name + " " + time.toMillis() / 1e3);
            }
          });
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** Returns a client that stores each attempt's snapshot in {@link #LAST_SNAPSHOT}. */
  @SuppressWarnings("unchecked")
  private static DriverClient captureSnapshots(DriverClient client) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (arguments != null && arguments[0] instanceof Consumer<?> body) {
            Consumer<Snapshot> capture = LAST_SNAPSHOT::set;
            arguments[0] = capture.andThen((Consumer<Snapshot>) body);
          }
          try {
            return method.invoke(client, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return (DriverClient)
        Proxy.newProxyInstance(
            DriverClient.class.getClassLoader(), new Class<?>[] {DriverClient.class}, handler);
  }

  private record TimedLoad(LoadTarget target, OutputStream output) implements LoadTarget {
    private static final Field TRANSACTION_FIELD = findTransactionField();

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
      return () -> {
        long startNanos = System.nanoTime();
        Result result = null;
        try {
          result = task.get();
          return result;
        } finally {
          writeRecord(type, slot, result, System.nanoTime() - startNanos);
        }
      };
    }

    /** Writes the columns that COLUMNS in summarize_run.py names. A failure has a null result. */
    private void writeRecord(TransactionType type, int slot, Result result, long elapsedNanos) {
      ByteBuffer buffer = ByteBuffer.allocate(RECORD_BYTES);
      buffer.putInt(getClientIndex(slot)).putInt(stepIndex).putInt(type.ordinal());
      buffer.putInt((int) (System.currentTimeMillis() - startTime.toEpochMilli()));
      buffer.putInt(result == null ? 0 : result.loadCount()).putInt((int) (elapsedNanos / 1000));
      try {
        if (LAST_SNAPSHOT.get() instanceof Snapshot snapshot) {
          TransactionStatistics statistics =
              ((ReadTransaction) TRANSACTION_FIELD.get(snapshot)).getStatistics();
          buffer.putInt((int) (statistics.loadWait().toNanos() / 1000));
          buffer.putInt((int) (statistics.commitWait().toNanos() / 1000));
          buffer.putInt((int) (statistics.snapshotWait().toNanos() / 1000));
          buffer.putInt((int) (statistics.retryWait().toNanos() / 1000));
          buffer.putInt((int) statistics.roundTripCount()).putInt(statistics.retryCount());
          buffer.putInt((int) statistics.missCount());
          buffer.putInt((int) statistics.receivedBytes()).putInt((int) statistics.sentBytes());
        }
        output.write(buffer.array());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      } catch (IllegalAccessException e) {
        throw new IllegalStateException(e);
      }
    }

    private static Field findTransactionField() {
      try {
        Field field =
            Class.forName("dev.tidemark.benchmark.driver.TidemarkDriver$Reads")
                .getDeclaredField("transaction");
        field.setAccessible(true);
        return field;
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  private static void sleepUntil(Instant time) throws InterruptedException {
    Thread.sleep(Duration.between(Instant.now(), time));
  }

  private static void printLine(String text) {
    IO.println(Duration.between(startTime, Instant.now()).toMillis() / 1e3 + " " + text);
  }
}
