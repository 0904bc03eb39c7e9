package dev.tidemark.benchmark.scenario;

import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.load.ChildJvm;
import dev.tidemark.benchmark.load.Fleet;
import dev.tidemark.benchmark.load.Population;
import dev.tidemark.benchmark.setup.Drivers;
import dev.tidemark.benchmark.workload.Dataset;
import dev.tidemark.benchmark.workload.TransactionType;
import dev.tidemark.benchmark.workload.VandelWorkload;
import dev.tidemark.client.ClientStatistics;
import dev.tidemark.testkit.checker.HistoryRecorder;
import dev.tidemark.transport.tls.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The clients of a mass return, in a process of their own, so that they share no heap and no thread
 * with the clients whose latency is measured. The process prints {@link Ready}, connects when it
 * reads a line, prints a {@link Result}, records some renders and exits.
 */
final class ReturningClients implements AutoCloseable {
  /** The state of the clients once all of them serve. */
  record Result(double longestVerificationSeconds, long cacheResetCount) {}

  /** The process has started. */
  record Ready(int clientCount) {}

  static final String NAME = "returning";
  private static final int RENDERS_PER_CLIENT = 20;

  private final ChildJvm process;

  /** Starts the process with this JVM's options, on {@code cpuList} unless that is null. */
  ReturningClients(Testbed testbed, int clientCount, int entryCount, @Nullable String cpuList)
      throws IOException {
    process =
        new ChildJvm(
            ReturningClients.class,
            cpuList,
            List.of(
                testbed.cluster().getServers(),
                testbed.cacheDirectory().toString(),
                testbed.recorder().getDirectory().toString(),
                Integer.toString(clientCount),
                Integer.toString(entryCount),
                Objects.toString(testbed.cluster().getCertificates(Role.WRITE), "")));
    process.readResult(Ready.class);
  }

  /** Lets all clients connect at once. The future completes when they serve. */
  Future<Result> connectAll() throws IOException {
    process.writeLine("connect");
    return Testbed.startTask(() -> process.readResult(Result.class));
  }

  /** Waits until the histories are complete. */
  void awaitExit() throws IOException, InterruptedException {
    process.awaitExit();
  }

  @Override
  public void close() {
    process.close();
  }

  static void main(String[] arguments) throws IOException {
    String servers = arguments[0];
    Path cacheDirectory = Path.of(arguments[1]);
    int clientCount = Integer.parseInt(arguments[3]);
    int entryCount = Integer.parseInt(arguments[4]);
    Path certificates = arguments[5].isEmpty() ? null : Path.of(arguments[5]);
    Dataset dataset =
        Population.findDataset(Drivers.createForServers(servers, certificates, cacheDirectory))
            .orElseThrow();
    Driver driver =
        Testbed.createDriver(
            servers,
            certificates,
            cacheDirectory,
            builder -> LargeCaches.configure(builder, entryCount));
    ChildJvm.printResult(new Ready(clientCount));
    IO.readln();
    try (HistoryRecorder recorder = new HistoryRecorder(Path.of(arguments[2]), false)) {
      List<Future<Fleet>> returns =
          IntStream.range(0, clientCount)
              .mapToObj(
                  index ->
                      Testbed.startTask(
                          () ->
                              new Fleet(
                                  driver,
                                  recorder,
                                  dataset,
                                  NAME,
                                  index,
                                  1,
                                  Fleet.MIN_CACHE_BYTES)))
              .toList();
      List<Fleet> fleets = returns.stream().map(Testbed::awaitTask).toList();
      ChildJvm.printResult(createResult(fleets));
      runRenders(fleets, Testbed.createWorkload(dataset));
    }
  }

  static Result createResult(List<Fleet> fleets) {
    List<ClientStatistics> statistics =
        fleets.stream().map(fleet -> Testbed.getClients(fleet).getFirst().getStatistics()).toList();
    return new Result(
        statistics.stream()
            .mapToDouble(each -> each.lastVerificationDuration().toNanos() / 1e9)
            .max()
            .orElseThrow(),
        statistics.stream().mapToLong(ClientStatistics::cacheResetCount).sum());
  }

  private static void runRenders(List<Fleet> fleets, VandelWorkload workload) {
    SplittableRandom random = new SplittableRandom(Testbed.SEED);
    for (Fleet fleet : fleets) {
      try (fleet) {
        for (int count = 0; count < RENDERS_PER_CLIENT; count++) {
          fleet
              .getClient(0)
              .execute(workload.createPlan(TransactionType.RENDER, 0, random), workload);
        }
      }
    }
  }
}
