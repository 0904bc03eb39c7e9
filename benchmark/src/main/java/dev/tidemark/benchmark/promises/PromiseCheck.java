package dev.tidemark.benchmark.promises;

import dev.tidemark.benchmark.promises.PromiseChecker.Faults;
import dev.tidemark.benchmark.promises.PromiseChecker.Period;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkClientBuilder;
import dev.tidemark.client.UnavailableException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * A second recorder and checker, for a cluster whose faults come from outside. It uses only the
 * public client API and deliberately shares no code with {@code torture}, so that one mistake
 * cannot hide a violation from both. docs/torture.md lists its steps.
 */
@Command(name = "PromiseCheck", mixinStandardHelpOptions = true)
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
public final class PromiseCheck {
  private static final int THREADS_PER_CLIENT = 6;

  @Option(names = "--record", required = true, description = "The directory of the record.")
  private Path recordDirectory;

  @Option(names = "--servers", defaultValue = "127.0.0.1:7400")
  private String servers;

  @Option(names = "--certificates")
  private @Nullable Path certificates;

  @Option(names = "--cache", description = "The cache directory. Default: caches in memory.")
  private @Nullable Path cacheDirectory;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new PromiseCheck()).execute(arguments));
  }

  @Command(name = "create", description = "Create the accounts. Other objects are left alone.")
  void createAccounts() throws IOException {
    try (RecordFile record = new RecordFile(recordDirectory);
        TidemarkClient client = createBuilder().connect()) {
      Accounts accounts = Accounts.allocateOids(client);
      accounts.writeTo(recordDirectory);
      RecordedClient.createAccounts(client, record, accounts);
    }
  }

  @Command(name = "load", description = "Run and record transactions. It may be killed.")
  void runLoad(
      @Option(names = "--clients", defaultValue = "8") int clientCount,
      @Option(names = "--duration", defaultValue = "PT1M") Duration duration,
      @Option(names = "--think-time", defaultValue = "PT0S") Duration thinkTime)
      throws IOException, InterruptedException, ExecutionException {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    BooleanSupplier running = () -> System.nanoTime() - deadlineNanos < 0;
    Accounts accounts = Accounts.readFrom(recordDirectory);
    SharedValues shared = new SharedValues();
    try (RecordFile record = new RecordFile(recordDirectory);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<?>> clients = new ArrayList<>();
      for (int index = 0; index < clientCount; index++) {
        TidemarkClientBuilder builder = createLoadBuilder(index);
        boolean recordsListener = index == 0;
        clients.add(
            executor.submit(
                () -> {
                  while (running.getAsBoolean()) {
                    try (TidemarkClient client = builder.connect()) {
                      runThreads(
                          new RecordedClient(client, record, accounts, shared, recordsListener),
                          running,
                          thinkTime);
                    } catch (UnavailableException e) {
                      record.append(RecordedWrites.describeFailure(e));
                    }
                  }
                }));
      }
      for (var client : clients) {
        client.get();
      }
    }
  }

  @Command(name = "resolve", description = "Record the missing outcomes and the change log.")
  void resolveOutcomes() throws IOException, InterruptedException, ExecutionException {
    try (RecordFile record = new RecordFile(recordDirectory);
        TidemarkClient client = createBuilder().connect()) {
      FinalReads.resolveOutcomes(client, recordDirectory, record);
      FinalReads.recordChangeLog(client, record);
    }
  }

  @Command(name = "read", description = "Record every object of a live or restored database.")
  void readObjects(@Option(names = "--restored-to", paramLabel = "TID") @Nullable Long restoredTid)
      throws IOException {
    try (RecordFile record = new RecordFile(recordDirectory);
        TidemarkClient client = createBuilder().connect()) {
      FinalReads.recordObjects(client, recordDirectory, restoredTid, record);
    }
  }

  @Command(name = "list", description = "Print every object's OID, TID, kind and checksums.")
  void listObjects() {
    try (TidemarkClient client = createBuilder().connect()) {
      FinalReads.listObjects(client, System.out::println);
    }
  }

  @Command(name = "check", description = "Check the record. Exits with 8 on a violation.")
  int checkRecord(
      @Option(
              names = "--outage",
              paramLabel = "START=END",
              description = "Seconds since 1970 in which no client could reach a majority.")
          @Nullable Map<Double, Double> outageSeconds,
      @Option(
              names = "--full-disk",
              paramLabel = "START=END",
              description = "Seconds since 1970 between which a majority's disks were full.")
          @Nullable Map<Double, Double> fullDiskSeconds) {
    Faults faults = new Faults(convertPeriods(outageSeconds), convertPeriods(fullDiskSeconds));
    PromiseChecker checker =
        new PromiseChecker(consumer -> RecordFile.readEvents(recordDirectory, consumer), faults);
    System.out.println(checker.formatReport());
    return checker.getViolatedRules().isEmpty() ? 0 : 8;
  }

  private static List<Period> convertPeriods(@Nullable Map<Double, Double> endSecondsByStart) {
    List<Period> periods = new ArrayList<>();
    if (endSecondsByStart != null) {
      endSecondsByStart.forEach(
          (start, end) -> periods.add(new Period((long) (start * 1e6), (long) (end * 1e6))));
    }
    return periods;
  }

  private static void runThreads(
      RecordedClient client, BooleanSupplier running, Duration thinkTime) {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (int index = 0; index < THREADS_PER_CLIENT; index++) {
        executor.execute(() -> repeatAction(client::runRandomTransaction, running, thinkTime));
      }
      executor.execute(() -> repeatAction(client::runLongTransaction, running, thinkTime));
      repeatAction(client::recordStatistics, running, Duration.ofSeconds(1));
    }
    client.recordStatistics();
  }

  private static void repeatAction(Runnable action, BooleanSupplier running, Duration interval) {
    while (running.getAsBoolean()) {
      action.run();
      LockSupport.parkNanos(interval.toNanos());
    }
  }

  /** Of four clients, one cannot leave its server, and one gets unknown outcomes early. */
  private TidemarkClientBuilder createLoadBuilder(int clientIndex) {
    TidemarkClientBuilder builder = createBuilder();
    if (clientIndex % 4 == 1) {
      String[] addresses = servers.split(",", -1);
      builder.servers(addresses[new Random().nextInt(addresses.length)]);
    } else if (clientIndex % 4 == 2) {
      builder.commitTimeout(Duration.ofMillis(250));
    }
    return builder;
  }

  private TidemarkClientBuilder createBuilder() {
    // The accounts do not fit in this cache, so it evicts.
    TidemarkClientBuilder builder =
        TidemarkClient.builder()
            .servers(servers)
            .cacheSizeBytes(8 << 20)
            .cacheCheckpointInterval(Duration.ofSeconds(1));
    if (certificates != null) {
      builder.certificates(certificates);
    }
    return cacheDirectory == null
        ? builder.inMemoryCache()
        : builder.cacheDirectory(cacheDirectory);
  }
}
