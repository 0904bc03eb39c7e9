package dev.tidemark.benchmark.torture;

import dev.tidemark.benchmark.load.CommitGapMeter;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkClientBuilder;
import dev.tidemark.client.TidemarkException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * Measures what clients see of faults that come from outside. Each client commits and loads ten
 * times a second, on separate threads. A call is repeated until it succeeds, and counts for the
 * server that its client last used before the call began.
 *
 * <p>Each second it prints one CSV row for each server, about the calls that ended in that second.
 * The commit gap is that of all clients together. Calls and gaps that outlast the run end with it.
 */
@Command(name = "ProbeClients", mixinStandardHelpOptions = true)
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
public final class ProbeClients implements Callable<Integer> {
  private static final long CALL_INTERVAL_NANOS = 100_000_000;
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(1);
  private static final int OBJECT_BYTES = 2048;

  /** Short, so that a restarted server has probes again before its next fault. */
  private static final Duration REBALANCE_INTERVAL = Duration.ofSeconds(10);

  private enum Call {
    COMMIT,
    LOAD
  }

  private record CallSummary(long longestCommitNanos, long longestLoadNanos, long exceptionCount) {
    CallSummary merge(CallSummary other) {
      return new CallSummary(
          Math.max(longestCommitNanos, other.longestCommitNanos),
          Math.max(longestLoadNanos, other.longestLoadNanos),
          exceptionCount + other.exceptionCount);
    }
  }

  @Spec private CommandSpec spec;

  @Option(names = "--servers", required = true, paramLabel = "HOST:PORT,...")
  private String servers;

  @Option(
      names = "--certificates",
      paramLabel = "DIRECTORY",
      defaultValue = "${env:TIDEMARK_CERTIFICATES}")
  private @Nullable Path certificates;

  @Option(names = "--clients", description = "Default: ${DEFAULT-VALUE}.")
  private int clientCount = 24;

  @Option(
      names = "--duration",
      converter = Options.SecondsConverter.class,
      description = "Default: 60s.")
  private Duration duration = Duration.ofMinutes(1);

  /** Guarded by {@code this}. */
  private Map<String, CallSummary> summariesByServer = new TreeMap<>();

  private volatile boolean finished;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new ProbeClients()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (clientCount < 1) {
      throw new ParameterException(
          spec.commandLine(), "--clients must be at least 1, but is " + clientCount);
    }
    TidemarkClientBuilder builder =
        TidemarkClient.builder()
            .servers(servers)
            .inMemoryCache()
            .cacheSizeBytes(1 << 20)
            .rebalanceInterval(REBALANCE_INTERVAL);
    if (certificates != null) {
      builder.certificates(certificates);
    }
    List<TidemarkClient> clients = new ArrayList<>();
    try {
      while (clients.size() < clientCount) {
        clients.add(builder.connect());
      }
      runProbes(clients.stream().map(Probe::new).toList());
    } finally {
      clients.forEach(TidemarkClient::close);
    }
    return 0;
  }

  private void runProbes(List<Probe> probes) throws InterruptedException, ExecutionException {
    spec.commandLine()
        .getOut()
        .println(
            "epoch_seconds,server,commit_gap_ms,longest_commit_ms,longest_load_ms,exception_count");
    long startNanos = System.nanoTime();
    CommitGapMeter gaps = new CommitGapMeter(startNanos);
    List<Future<?>> tasks = new ArrayList<>();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      try {
        for (Probe probe : probes) {
          for (Call call : Call.values()) {
            tasks.add(executor.submit(() -> repeatCall(probe, call, gaps)));
          }
        }
        while (System.nanoTime() - startNanos < duration.toNanos()) {
          Thread.sleep(REPORT_INTERVAL);
          printRows(gaps);
        }
      } finally {
        finished = true;
      }
    }
    for (Future<?> task : tasks) {
      task.get();
    }
    gaps.recordCommit(System.nanoTime());
    printRows(gaps);
  }

  private void repeatCall(Probe probe, Call call, CommitGapMeter gaps) {
    while (!finished) {
      String server = probe.getServerAddress();
      long startNanos = System.nanoTime();
      long exceptionCount = 0;
      boolean succeeded;
      do {
        succeeded = probe.tryCall(call);
        if (!succeeded) {
          exceptionCount++;
          LockSupport.parkNanos(chooseIntervalNanos());
        }
      } while (!succeeded && !finished);
      long nanos = System.nanoTime() - startNanos;
      if (succeeded && call == Call.COMMIT) {
        gaps.recordCommit(startNanos + nanos);
      }
      addSummary(
          server,
          call == Call.COMMIT
              ? new CallSummary(nanos, 0, exceptionCount)
              : new CallSummary(0, nanos, exceptionCount));
      LockSupport.parkNanos(chooseIntervalNanos() - nanos);
    }
  }

  /** With a fixed interval, the probes would stay in phase after a fault, and show it as a gap. */
  private static long chooseIntervalNanos() {
    return CALL_INTERVAL_NANOS / 2 + ThreadLocalRandom.current().nextLong(CALL_INTERVAL_NANOS);
  }

  private synchronized void addSummary(String server, CallSummary summary) {
    summariesByServer.merge(server, summary, CallSummary::merge);
  }

  private synchronized Map<String, CallSummary> takeSummaries() {
    Map<String, CallSummary> summaries = summariesByServer;
    summariesByServer = new TreeMap<>();
    return summaries;
  }

  private void printRows(CommitGapMeter gaps) {
    Map<String, CallSummary> summaries = takeSummaries();
    if (summaries.isEmpty()) {
      return;
    }
    long gapNanos = gaps.takeLongestGapNanos();
    long epochSeconds = Instant.now().getEpochSecond();
    PrintWriter output = spec.commandLine().getOut();
    summaries.forEach(
        (server, summary) ->
            output.printf(
                Locale.ROOT,
                "%d,%s,%.1f,%.1f,%.1f,%d%n",
                epochSeconds,
                server,
                gapNanos / 1e6,
                summary.longestCommitNanos() / 1e6,
                summary.longestLoadNanos() / 1e6,
                summary.exceptionCount()));
    output.flush();
  }

  /** One client and its two objects. They never enter its cache, so each load reaches a server. */
  private static final class Probe {
    private final TidemarkClient client;
    private final byte[] data = new byte[OBJECT_BYTES];
    private final long storedOid;
    private final long loadedOid;
    private volatile String lastServerAddress = "";

    Probe(TidemarkClient client) {
      this.client = client;
      ThreadLocalRandom.current().nextBytes(data);
      storedOid = createObject();
      loadedOid = createObject();
    }

    /** Returns the previous server's address while the client has none. */
    String getServerAddress() {
      String address = client.getStatistics().serverAddress();
      if (!address.isEmpty()) {
        lastServerAddress = address;
      }
      return lastServerAddress;
    }

    boolean tryCall(Call call) {
      try {
        switch (call) {
          case COMMIT ->
              client.run(
                  transaction -> {
                    transaction.store(storedOid, data);
                  });
          case LOAD ->
              client.read(
                  transaction -> {
                    transaction.setCacheAdmission(false);
                    return transaction.load(loadedOid);
                  });
        }
        return true;
      } catch (TidemarkException _) {
        return false;
      }
    }

    private long createObject() {
      return client.run(
          transaction -> {
            transaction.setCacheAdmission(false);
            return transaction.create(data);
          });
    }
  }
}
