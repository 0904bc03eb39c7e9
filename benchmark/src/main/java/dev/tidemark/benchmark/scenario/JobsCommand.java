package dev.tidemark.benchmark.scenario;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.benchmark.load.Fleet;
import dev.tidemark.benchmark.operator.JobContext;
import dev.tidemark.benchmark.operator.OperatorJob;
import dev.tidemark.benchmark.operator.OperatorJobKind;
import dev.tidemark.benchmark.report.StepReport;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.benchmark.workload.TransactionType;
import dev.tidemark.storage.segment.PageCache;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidemark bench jobs}. */
@Command(
    name = "jobs",
    sortOptions = false,
    description =
        "Time an operator's long jobs on data outside the page cache, alone and beside the load.")
public final class JobsCommand extends ScenarioCommand {
  private enum Mode {
    ALONE,
    LOADED
  }

  /** The workload's objects then take 15 GB. */
  private static final int DEFAULT_OBJECT_COUNT = 5_400_000;

  /** A backlog is written this many times as fast as the load would write it. */
  private static final int BACKLOG_SCALE = 4;

  private static final int COMMITS_PER_SECOND_AT_SCALE_1 = 1200;

  @Option(
      names = "--jobs",
      split = ",",
      paramLabel = "JOB",
      description = "Of ${COMPLETION-CANDIDATES}, run in the given order. Default: all.")
  private List<OperatorJobKind> jobKinds = Arrays.asList(OperatorJobKind.values());

  @Option(
      names = "--modes",
      split = ",",
      paramLabel = "alone|loaded",
      description = "Whether the jobs run without the load or beside it. Default: both.")
  private List<Mode> modes = Arrays.asList(Mode.values());

  @Option(
      names = "--period",
      converter = Options.SecondsConverter.class,
      paramLabel = "DURATION",
      description = "The length of the load without a job. Default: 10s.")
  private Duration period = Duration.ofSeconds(10);

  @Option(
      names = "--backlog",
      converter = Options.SecondsConverter.class,
      paramLabel = "DURATION",
      description = "The commits to catch up with, as time at --scale. Default: 120s.")
  private Duration backlog = Duration.ofMinutes(2);

  private int backlogCount;

  public JobsCommand() {
    super(400);
    objectCount = DEFAULT_OBJECT_COUNT;
    sizeFactor = 1;
  }

  @Override
  void validateOptions() {
    Options.require(period.isPositive(), "--period must be above 0");
    Options.require(backlog.isPositive(), "--backlog must be above 0");
  }

  @Override
  void runScenario(Testbed testbed, ScenarioReport.Builder report)
      throws IOException, InterruptedException {
    if (modes.contains(Mode.ALONE)) {
      runJobs(testbed, null, report);
    }
    if (modes.contains(Mode.LOADED)) {
      try (Fleet fleet = testbed.connectDefaultFleet("client", clientCount)) {
        fleet.warmCaches(testbed.workload(), Testbed.SEED, testbed.log());
        testbed.runLoad(fleet, testbed.workload(), scale, warmUp);
        evictStates(testbed.cluster());
        report.addLimits("no job", testbed.runLoad(fleet, testbed.workload(), scale, period));
        runJobs(testbed, fleet, report);
      }
    }
    report.addAtMost("servers that exited", Testbed.countExitedServers(testbed.cluster()), 0);
  }

  /** Runs each job, beside the load of {@code fleet} unless that is null. */
  private void runJobs(Testbed testbed, @Nullable Fleet fleet, ScenarioReport.Builder report)
      throws IOException, InterruptedException {
    Path directory =
        Files.createDirectory(testbed.cluster().getDirectory().path().resolveSibling("jobs"));
    for (OperatorJobKind kind : jobKinds) {
      String name = kind + (fleet == null ? " alone" : " loaded");
      testbed.log().accept("running the job: " + name);
      JobContext context =
          new JobContext(
              testbed.cluster(),
              testbed.dataset(),
              directory,
              () -> commitBacklog(testbed),
              (figure, value) -> report.addFigure(name + ": " + figure, value),
              testbed.log());
      OperatorJob job = kind.createJob();
      job.prepareJob(context);
      evictStates(testbed.cluster());
      PageCache.evictFiles(directory);
      Testbed.RunningLoad load =
          fleet == null ? null : testbed.startLoad(fleet, testbed.workload(), scale);
      long startNanos = System.nanoTime();
      double megabytes = job.runJob(context) / 1e6;
      double seconds = Testbed.getSecondsSince(startNanos);
      report.addFigure(name + ": MB", Math.rint(megabytes));
      report.addFigure(name + ": seconds", seconds);
      if (load == null) {
        report.addAtLeast(
            name + ": MB/s", Math.rint(megabytes / seconds), kind.getTargetMegabytesPerSecond());
      } else {
        report.addFigure(name + ": MB/s", Math.rint(megabytes / seconds));
        report.addLimits(name, load.stop());
      }
    }
    FileTrees.deleteTree(directory);
  }

  private double commitBacklog(Testbed testbed) throws InterruptedException {
    try (Fleet fleet =
        testbed.connectFleet(
            "backlog-" + backlogCount++, 0, clientCount, Fleet.MIN_CACHE_BYTES, _ -> {})) {
      Testbed.RunningLoad load =
          testbed.startLoad(
              fleet,
              type -> type == TransactionType.RENDER ? 0 : type.getRate(scale * BACKLOG_SCALE));
      Thread.sleep(backlog.dividedBy(BACKLOG_SCALE));
      StepReport step = load.stop();
      return step.commitsPerSecond() * step.seconds() / COMMITS_PER_SECOND_AT_SCALE_1;
    }
  }

  private static void evictStates(LocalCluster cluster) throws IOException {
    for (int index : cluster.getServerIndexes()) {
      PageCache.evictFiles(cluster.getDataDirectory(index));
    }
  }
}
