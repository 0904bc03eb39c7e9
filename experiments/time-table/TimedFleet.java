import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.driver.DriverClient;
import dev.tidemark.benchmark.driver.Snapshot;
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
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TransactionStatistics;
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
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Runs one part of the {@code vandel} workload on a wall-clock schedule, and records each phase's
 * end and each transaction's statistics.
 *
 * <p>Arguments: SERVERS CACHE_DIRECTORY RECORD_DIRECTORY CLIENT_COUNT PART_COUNT PART_INDEX
 * START_EPOCH_SECONDS STEP..., where a step is SCALE:START_SECONDS:END_SECONDS after the start. The
 * first step is the warm-up.
 */
public final class TimedFleet {
  private record PartResult(
      int formatVersion, int partIndex, int partCount, List<Measurement> measurements) {}

  private static final long SEED = 1;
  private static final int MAX_IN_FLIGHT = 50_000;
  private static final int RECORD_BYTES = 14 * Integer.BYTES;
  private static final ThreadLocal<Snapshot> LAST_SNAPSHOT = new ThreadLocal<>();

  private static Instant startTime;
  private static volatile int stepIndex;

  public static void main(String[] arguments) throws Exception {
    int clientCount = Integer.parseInt(arguments[3]);
    int partCount = Integer.parseInt(arguments[4]);
    int partIndex = Integer.parseInt(arguments[5]);
    startTime = Instant.ofEpochSecond(Long.parseLong(arguments[6]));
    Path partDirectory = Files.createDirectories(Path.of(arguments[2], "part-" + partIndex));
    Driver plainDriver = Drivers.createForServers(arguments[0], Path.of(arguments[1]));
    Driver driver = (name, cacheBytes) -> captureSnapshots(plainDriver.connect(name, cacheBytes));
    Dataset dataset = Population.requireDataset(plainDriver);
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
    }
    Files.write(
        partDirectory.resolve("result.json"),
        Json.encode(new PartResult(1, partIndex, partCount, measurements)));
    printLine("end close");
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
          writeRecord(type, result, System.nanoTime() - startNanos);
        }
      };
    }

    /** Writes the columns that COLUMNS in summarize_run.py names. A failure has a null result. */
    private void writeRecord(TransactionType type, Result result, long elapsedNanos) {
      ByteBuffer buffer = ByteBuffer.allocate(RECORD_BYTES);
      buffer.putInt(stepIndex).putInt(type.ordinal());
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
