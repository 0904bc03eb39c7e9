package dev.tidemark.benchmark.scenario;

import dev.tidemark.benchmark.load.Fleet;
import dev.tidemark.benchmark.load.Measurement;
import dev.tidemark.benchmark.report.StepReport;
import dev.tidemark.benchmark.setup.ClusterOptions;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.benchmark.workload.TransactionType;
import dev.tidemark.benchmark.workload.Workload;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.testkit.LocalClusterBuilder;
import dev.tidemark.transport.socket.ServerTransport;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidemark bench hot-node}. */
@Command(
    name = "hot-node",
    sortOptions = false,
    description =
        "Read one node from every client while it changes 50 times a second, first directly and then with delayed load replies.")
public final class HotNodeCommand extends ScenarioCommand {
  private static final double MAX_VISIBILITY_MILLIS = 50;
  private static final int PROXY_THREADS = 4;
  private static final int WRITER_COUNT = 10;

  @Option(
      names = "--duration",
      converter = Options.SecondsConverter.class,
      paramLabel = "DURATION",
      description = "Measured time for each of the two runs. Default: 30s.")
  private Duration duration = Duration.ofSeconds(30);

  @Option(
      names = "--reply-delay",
      converter = Options.SecondsConverter.class,
      paramLabel = "DURATION",
      description = "The longest injected delay of a load reply. Default: 40ms.")
  private Duration maxReplyDelay = Duration.ofMillis(40);

  public HotNodeCommand() {
    super(300);
  }

  @Override
  void validateOptions() {
    Options.require(duration.isPositive(), "--duration must be above 0");
    Options.require(
        maxReplyDelay.isPositive() && maxReplyDelay.toMillis() <= 1000,
        "--reply-delay must be above 0 and at most 1s");
  }

  @Override
  void configureCluster(LocalClusterBuilder builder, ClusterOptions options) {
    Options.require(
        !options.usesTls(), "hot-node cannot use --tls, because its proxy decodes the replies");
    super.configureCluster(builder, options);
  }

  @Override
  void runScenario(Testbed testbed, ScenarioReport.Builder report) throws InterruptedException {
    // Every render reads the hot node, as those of the workload's client 0 do.
    Workload workload = (type, _, random) -> testbed.workload().createPlan(type, 0, random);
    try (Fleet fleet = testbed.connectWarmFleet("client", clientCount, _ -> {})) {
      testbed.runLoad(fleet, workload, scale, warmUp);
      StepReport direct = measureCrossings("direct", testbed, fleet, workload, report);
      report.addAtMost(
          "direct: visibility p99, ms",
          Testbed.getP99Millis(direct, Measurement.Series.VISIBILITY),
          MAX_VISIBILITY_MILLIS);
      report.addFigure(
          "direct: render p99, ms", Testbed.getP99Millis(direct, Measurement.Series.RENDER));
    }
    try (ServerTransport transport = new ServerTransport("reply-delay", PROXY_THREADS)) {
      String proxies =
          Arrays.stream(testbed.cluster().getServers().split(","))
              .map(address -> ReplyDelayProxy.start(transport, address, maxReplyDelay))
              .collect(Collectors.joining(","));
      // Writers stay direct: with delayed reads, the hot node could not change 50 times a second.
      try (Fleet writers =
              testbed.connectFleet("writer", 0, WRITER_COUNT, Fleet.MIN_CACHE_BYTES, _ -> {});
          Fleet readers =
              testbed.connectFleet(
                  "client",
                  0,
                  clientCount,
                  Fleet.MIN_CACHE_BYTES,
                  builder -> builder.servers(proxies))) {
        Testbed.RunningLoad writes = testbed.startLoad(writers, testbed.getCommitWorkload(), scale);
        measureCrossings(
            "delayed",
            testbed,
            readers,
            (_, index, random) -> workload.createPlan(TransactionType.RENDER, index, random),
            report);
        report.addFigure(
            "delayed: commits per second", Math.rint(writes.stop().commitsPerSecond()));
      }
    }
  }

  private StepReport measureCrossings(
      String name, Testbed testbed, Fleet fleet, Workload workload, ScenarioReport.Builder report)
      throws InterruptedException {
    long earlierCount = countCrossedReplies(fleet);
    StepReport step = testbed.runLoad(fleet, workload, scale, duration);
    long crossedCount = countCrossedReplies(fleet) - earlierCount;
    report.addFigure(name + ": loads per second", Math.rint(step.loadsPerSecond()));
    report.addFigure(name + ": replies that crossed an invalidation", (double) crossedCount);
    report.addFigure(
        name + ": crossings per hour", Math.rint(crossedCount * 3600 / step.seconds()));
    return step;
  }

  private static long countCrossedReplies(Fleet fleet) {
    return Testbed.getClients(fleet).stream()
        .map(TidemarkClient::getStatistics)
        .mapToLong(statistics -> statistics.crossedReplyCount())
        .sum();
  }
}
