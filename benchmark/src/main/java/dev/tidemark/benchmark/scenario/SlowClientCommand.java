package dev.tidemark.benchmark.scenario;

import dev.tidemark.benchmark.load.Fleet;
import dev.tidemark.benchmark.load.Measurement;
import dev.tidemark.benchmark.scenario.ThrottledClient.Mode;
import dev.tidemark.benchmark.setup.ClusterOptions;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.benchmark.workload.TransactionPlan;
import dev.tidemark.benchmark.workload.TransactionType;
import dev.tidemark.benchmark.workload.Workload;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.testkit.LocalClusterBuilder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidemark bench slow-client}. */
@Command(
    name = "slow-client",
    sortOptions = false,
    description =
        "Let clients stop reading, or read at a trickle, while others commit; then let them catch up.")
public final class SlowClientCommand extends ScenarioCommand {
  private static final double MEBIBYTE = 1 << 20;

  @Option(
      names = "--commits",
      paramLabel = "COUNT",
      description = "Commits during each stall. Default: ${DEFAULT-VALUE}.")
  private long commitCount = 100_000;

  @Option(
      names = "--slow-clients",
      paramLabel = "COUNT",
      description = "Half of them stall and half trickle. Default: ${DEFAULT-VALUE}.")
  private int slowClientCount = 16;

  @Option(
      names = "--rounds",
      paramLabel = "COUNT",
      description = "Pairs of a normal period and a stall. Default: ${DEFAULT-VALUE}.")
  private int roundCount = 3;

  public SlowClientCommand() {
    super(40);
    scale = 5;
  }

  @Override
  void validateOptions() {
    Options.require(commitCount >= 1, "--commits must be at least 1");
    Options.require(
        slowClientCount >= 1 && slowClientCount <= 1000, "--slow-clients must be from 1 to 1000");
    Options.require(roundCount >= 1, "--rounds must be at least 1");
  }

  @Override
  void configureCluster(LocalClusterBuilder builder, ClusterOptions options) {
    options.configure(builder);
    List<String> jvmOptions =
        Stream.concat(options.getJvmOptions().stream(), Stream.of(ServerMemory.TRACKING_OPTION))
            .toList();
    builder.jvmOptions(_ -> jvmOptions);
  }

  @Override
  void runScenario(Testbed testbed, ScenarioReport.Builder report)
      throws IOException, InterruptedException {
    Workload workload = testbed.getCommitWorkload();
    List<ThrottledClient> slowClients =
        IntStream.range(0, slowClientCount)
            .mapToObj(index -> new ThrottledClient(testbed, index))
            .toList();
    try (Fleet fleet = testbed.connectWarmFleet("client", clientCount, _ -> {})) {
      testbed.runLoad(fleet, workload, scale, warmUp);
      double[] p99Ratios = new double[roundCount];
      for (int round = 0; round < roundCount; round++) {
        p99Ratios[round] =
            runRound("round " + (round + 1), testbed, fleet, workload, slowClients, report);
      }
      Arrays.sort(p99Ratios);
      report.addAtMost(
          "others' edit p99, stall over normal, median", p99Ratios[roundCount / 2], 1.1);
      for (ThrottledClient slow : slowClients) {
        report.checkAnswer(
            slow.hasReceivedEveryCommit(),
            "a slow client missed an invalidation or got it out of order");
      }
      report.addFigure(
          "commits that each slow client heard, in order",
          (double)
              slowClients.stream()
                  .mapToLong(ThrottledClient::getReceivedCount)
                  .min()
                  .orElseThrow());
    } finally {
      slowClients.forEach(ThrottledClient::close);
    }
  }

  /** Returns the ratio of the other clients' edit p99 during the stall to that before it. */
  private double runRound(
      String name,
      Testbed testbed,
      Fleet fleet,
      Workload workload,
      List<ThrottledClient> slowClients,
      ScenarioReport.Builder report)
      throws IOException, InterruptedException {
    // Both periods follow a full collection, and the database grows in both.
    long initialBytes = ServerMemory.measureBytes(testbed.cluster());
    double normalMillis = measureEditP99(testbed, fleet, workload);
    long normalBytes = ServerMemory.measureBytes(testbed.cluster());
    testbed.log().accept(name + ": the slow clients stall");
    for (int index = 0; index < slowClients.size(); index++) {
      slowClients.get(index).setMode(index % 2 == 0 ? Mode.STALLED : Mode.TRICKLE);
    }
    double stallMillis = measureEditP99(testbed, fleet, workload);
    long stallBytes = ServerMemory.measureBytes(testbed.cluster());
    long lastTid =
        Testbed.getClients(fleet).stream()
            .mapToLong(TidemarkClient::getLastTid)
            .max()
            .orElseThrow();

    // These reads start while the clients are behind. The checker rejects a snapshot older than the
    // lease.
    TransactionPlan render =
        testbed.workload().createPlan(TransactionType.RENDER, 0, new SplittableRandom(lastTid));
    List<Future<?>> reads = new ArrayList<>();
    slowClients.forEach(
        slow ->
            reads.add(
                Testbed.startTask(() -> slow.getRecordingClient().execute(render, workload))));
    report.addFigure(
        name + ": slow clients that refused reads",
        (double)
            slowClients.stream()
                .filter(slow -> !slow.getClient().getStatistics().serving())
                .count());
    long resumeNanos = System.nanoTime();
    slowClients.forEach(slow -> slow.setMode(Mode.NORMAL));
    Testbed.waitUntil(
        "the slow clients serve",
        () ->
            slowClients.stream()
                .map(slow -> slow.getClient().getStatistics())
                .allMatch(statistics -> statistics.serving() && statistics.lastTid() >= lastTid));
    report.addAtMost(
        name + ": resumption until all serve, s", Testbed.getSecondsSince(resumeNanos), 1);
    reads.forEach(Testbed::awaitTask);

    report.addFigure(name + ": others' edit p99, normal, ms", normalMillis);
    report.addFigure(name + ": others' edit p99, stall, ms", stallMillis);
    double normalGrowth = (normalBytes - initialBytes) / MEBIBYTE;
    double stallGrowth = (stallBytes - normalBytes) / MEBIBYTE;
    report.addFigure(name + ": growth of server memory, normal, MiB", normalGrowth);
    report.addFigure(name + ": growth of server memory, stall, MiB", stallGrowth);
    report.addAtMost(
        name + ": extra server memory per slow client, MiB",
        (stallGrowth - Math.max(0, normalGrowth)) / slowClientCount,
        1);
    return stallMillis / normalMillis;
  }

  private double measureEditP99(Testbed testbed, Fleet fleet, Workload workload)
      throws InterruptedException {
    List<TidemarkClient> clients = Testbed.getClients(fleet);
    LongSupplier savedCount =
        () -> clients.stream().mapToLong(client -> client.getStatistics().commitCount()).sum();
    long endCount = savedCount.getAsLong() + commitCount;
    Testbed.RunningLoad load = testbed.startLoad(fleet, workload, scale);
    while (savedCount.getAsLong() < endCount) {
      Thread.sleep(100);
    }
    return Testbed.getP99Millis(load.stop(), Measurement.Series.EDIT);
  }
}
