package dev.tidemark.benchmark.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.server.command.Commands;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs each scenario at a tiny size, and checks that it really meets its failure. */
@StartsProcesses
class ScenarioCommandsTest {
  private static final String COMMON_OPTIONS =
      " --objects=5000 --scale=0.02 --warm-up=1 --format=json";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void delayedRepliesCrossInvalidationsWithoutAStaleRead() {
    ScenarioReport report = runScenario(new HotNodeCommand(), "--duration=2 --reply-delay=100ms");

    assertThat(getFigure(report, "delayed: replies that crossed an invalidation")).isPositive();
  }

  @Test
  void hotNodeRefusesTls() {
    StringWriter errors = new StringWriter();
    int exitCode =
        Commands.createCommandLine(new HotNodeCommand())
            .setErr(new PrintWriter(errors))
            .execute("--tls");

    assertThat(exitCode).isEqualTo(2);
    assertThat(errors.toString()).contains("hot-node cannot use --tls");
  }

  @Test
  void cachesSurviveAKilledServer() {
    ScenarioReport report =
        runScenario(new RestartStormCommand(), "--cache-entries=10000 --restarts=1 --tls");

    assertThat(getFigure(report, "caches discarded")).isZero();
    assertThat(getFigure(report, "cache of the whole database: entries that had changed"))
        .isPositive();
    assertThat(getFigure(report, "cache of the whole database: unchanged entries kept, %"))
        .isEqualTo(100);
  }

  @Test
  void absentClientLosesExactlyTheChangedEntries() {
    ScenarioReport report =
        runScenario(
            new AbsenceCommand(), "--cache-entries=10000 --oid-range=100000 --commits=1000 --tls");

    assertThat(getFigure(report, "single return: entries that had changed")).isPositive();
    assertThat(getFigure(report, "single return: unchanged entries kept, %")).isEqualTo(100);
  }

  @Test
  void slowClientsHearEveryCommitInOrder() {
    ScenarioReport report =
        runScenario(new SlowClientCommand(), "--commits=100 --slow-clients=2 --rounds=1");

    assertThat(getFigure(report, "commits that each slow client heard, in order"))
        .isGreaterThanOrEqualTo(200);
  }

  @Test
  void batchJobsRunOneByOneBesideVandel() {
    ScenarioReport report =
        runScenario(new BatchCommand(), "--jobs=map,scan --threads=2 --job-size=0.02 --period=0.3");

    assertThat(getFigure(report, "map: rate beside the fleet, %")).isPositive();
    assertThat(getFigure(report, "scan: rate beside the fleet, %")).isPositive();
  }

  @Test
  void batchJobsRunConcurrentlyBesidePublishing() {
    ScenarioReport report =
        runScenario(
            new BatchCommand(),
            "--workload=publishing --articles=100 --jobs=reindex,rewrite,upload --concurrent --threads=2 --job-size=0.02 --period=0.3");

    for (String job : List.of("reindex", "rewrite", "upload")) {
      assertThat(getFigure(report, job + ": rate beside the fleet, %")).isPositive();
    }
    assertThat(getFigure(report, "checked answers")).isPositive();
  }

  @Test
  void overloadRunsEveryPhase() {
    ScenarioReport report =
        runScenario(new OverloadCommand(), "--score=0.05 --duration=1 --period=0.3");

    assertThat(getFigure(report, "empty caches: failed transactions")).isZero();
    assertThat(getFigure(report, "overload: commits, % of the peak")).isPositive();
    assertThat(getFigure(report, "overload: servers' resident memory at the end, MiB"))
        .isPositive();
    assertThat(getFigure(report, "writes: commits a second")).isPositive();
  }

  @Test
  void clientsReturnToTheServerThatRestartedLast() {
    ScenarioReport report =
        runCommand(new RollingRestartCommand(), "--clients=40 --rebalance-interval=1s");

    assertThat(getFigure(report, "period 3: clients of server 2 at the end")).isPositive();
  }

  /** The copy rate makes the backlog last for ten health checks on any host. */
  @Test
  void restartedServerIsNotDegradedForItsBacklog(@TempDir Path directory) {
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .jvmOptions(_ -> List.of("-Xmx384m", "-XX:+UseSerialGC"))
            .setting("network.event_loops", "1")
            .setting("storage.min_free_space", "16MiB")
            .setting("storage.checkpoint_interval", "200ms")
            .setting("replication.retained_size", "256KiB")
            .setting("replication.copy_rate", "1MiB")
            .create()
            .start()) {
      writeAndPurgeObjects(cluster, 2, 4 << 20);
      cluster.stop();
      FileTrees.deleteTree(cluster.getDataDirectory(2).resolve("state"));
      // A new primary has no health checks of server 2 from before its restart.
      List.of(0, 1).forEach(cluster::startServer);
      List.of(0, 1).forEach(cluster::awaitServing);

      cluster.startServer(2);
      Path logFile = cluster.getLogFile(2);
      List<ServerStatus> statuses = new CopyOnWriteArrayList<>();
      await("server 2 serves")
          .atMost(TIMEOUT)
          .until(
              () -> {
                cluster.findStatus(2).ifPresent(statuses::add);
                assertThat(cluster.getProcess(2))
                    .as("process of server 2, with the log:%n%s", Files.readString(logFile))
                    .isPresent();
                return statuses.stream().anyMatch(ServerStatus::serving);
              });

      assertThat(statuses)
          .filteredOn(status -> status.lastTid() == 0)
          .extracting(ServerStatus::degraded)
          .as("whether server 2 was degraded before it had applied its backlog")
          .containsOnly(false);
    }
  }

  @Test
  void standbysClientsReadWhileThePrimaryFails() {
    ScenarioReport report =
        runCommand(
            new FailoverCommand(), "--clients=40 --size-factor=0.02 --trials=1 --period=2 --tls");

    assertThat(getFigure(report, "kill 1: probe reads by the standbys' clients")).isPositive();
    assertThat(getFigure(report, "pause 1: probe reads by the standbys' clients")).isPositive();
    assertThat(getFigure(report, "store copy: seconds until serving")).isPositive();
  }

  /** Creates {@code totalBytes} of objects that the server cannot replay from its log files. */
  private static void writeAndPurgeObjects(LocalCluster cluster, int serverIndex, int totalBytes) {
    SplittableRandom random = new SplittableRandom(1);
    byte[] data = new byte[64 << 10];
    random.nextBytes(data);
    String firstData = new String(data, 1000, 32, StandardCharsets.ISO_8859_1);
    try (TidemarkClient client =
        TidemarkClient.builder().servers(cluster.getServers()).inMemoryCache().connect()) {
      for (int writtenBytes = 0; writtenBytes < totalBytes; writtenBytes += data.length) {
        long _ = client.run((Transaction transaction) -> transaction.create(data.clone()));
        random.nextBytes(data);
      }
      Path logDirectory = cluster.getDataDirectory(serverIndex).resolve("log");
      await("the first object is overwritten in the log")
          .atMost(TIMEOUT)
          .ignoreException(NoSuchFileException.class)
          .until(
              () -> {
                client.run(
                    (Transaction transaction) -> {
                      transaction.store(TidemarkClient.ROOT_OID, data.clone());
                    });
                return !containsText(logDirectory, firstData);
              });
    }
  }

  private static boolean containsText(Path directory, String text) throws IOException {
    for (Path file : FileTrees.listEntries(directory)) {
      if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(text)) {
        return true;
      }
    }
    return false;
  }

  private static ScenarioReport runScenario(ScenarioCommand command, String options) {
    return runCommand(command, options + " --server-count=1 --clients=4");
  }

  private static ScenarioReport runCommand(ScenarioCommand command, String options) {
    StringWriter output = new StringWriter();
    int exitCode =
        Commands.createCommandLine(command)
            .setOut(new PrintWriter(output))
            .execute((options + COMMON_OPTIONS).split(" "));
    assertThat(exitCode).as(output.toString()).isZero();
    return Json.decode(output.toString().getBytes(StandardCharsets.UTF_8), ScenarioReport.class);
  }

  private static double getFigure(ScenarioReport report, String name) {
    return report.figures().stream()
        .filter(figure -> figure.name().equals(name))
        .findFirst()
        .orElseThrow()
        .value();
  }
}
