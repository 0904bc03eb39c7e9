package dev.tidemark.benchmark.scenario;

import dev.tidemark.benchmark.batch.JobKind;
import dev.tidemark.benchmark.batch.JobProcess;
import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.load.Fleet;
import dev.tidemark.benchmark.load.LoadGenerator;
import dev.tidemark.benchmark.publishing.Corpus;
import dev.tidemark.benchmark.publishing.ExamplePublisherDriver;
import dev.tidemark.benchmark.publishing.PublishingBenchmark;
import dev.tidemark.benchmark.publishing.PublishingVerdict;
import dev.tidemark.benchmark.publishing.PublishingWorkload;
import dev.tidemark.benchmark.report.StepReport;
import dev.tidemark.benchmark.setup.Drivers;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.benchmark.setup.WorkDirectory;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.transport.tls.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidemark bench batch}. */
@Command(
    name = "batch",
    sortOptions = false,
    description = "Run unthrottled batch jobs, first alone and then beside the fleet's load.")
public final class BatchCommand extends ScenarioCommand {
  private enum WorkloadName {
    VANDEL,
    PUBLISHING
  }

  /** The checked load of the other clients. */
  private interface FleetLoad {
    StepReport runLoad(Duration duration) throws InterruptedException;
  }

  private record Job(JobKind kind, JobProcess process) {}

  @Option(
      names = "--workload",
      paramLabel = "vandel|publishing",
      description = "The fleet's load. Default: vandel.")
  private WorkloadName workloadName = WorkloadName.VANDEL;

  @Option(
      names = "--articles",
      paramLabel = "COUNT",
      description = "Articles to populate for publishing. Default: ${DEFAULT-VALUE}.")
  private int articleCount = 100_000;

  @Option(
      names = "--jobs",
      split = ",",
      paramLabel = "JOB",
      description = "Of map, rewrite, upload, scan and, beside publishing, reindex. Default: all.")
  private List<JobKind> jobKinds = new ArrayList<>();

  @Option(names = "--concurrent", description = "Run all jobs at once, each in its own client.")
  private boolean concurrent;

  @Option(
      names = "--threads",
      paramLabel = "COUNT",
      description = "Of each job. Default: ${DEFAULT-VALUE}.")
  private int threadCount = 96;

  @Option(
      names = "--job-size",
      paramLabel = "FACTOR",
      description =
          "Multiplies the sizes of the jobs' data and commits. Default: ${DEFAULT-VALUE}.")
  private double jobSize = 1;

  @Option(
      names = "--period",
      converter = Options.SecondsConverter.class,
      paramLabel = "DURATION",
      description = "The length of each measured period. Default: 15s.")
  private Duration period = Duration.ofSeconds(15);

  public BatchCommand() {
    super(400);
  }

  @Override
  void validateOptions() {
    PublishingBenchmark.validateArticleCount(articleCount);
    Options.require(threadCount >= 1 && threadCount <= 1000, "--threads must be from 1 to 1000");
    Options.require(jobSize >= 0.01 && jobSize <= 16, "--job-size must be from 0.01 to 16");
    Options.require(period.isPositive(), "--period must be above 0");
    Options.require(
        jobKinds.stream().allMatch(this::isSupported),
        "--jobs reindex needs --workload publishing");
  }

  @Override
  ScenarioReport runOnCluster(LocalCluster cluster, WorkDirectory work, Consumer<String> log)
      throws IOException, InterruptedException {
    if (workloadName == WorkloadName.VANDEL) {
      return super.runOnCluster(cluster, work, log);
    }
    Driver servers = Drivers.createForCluster(cluster, cacheOptions.resolveDirectory(work));
    ScenarioReport.Builder report = new ScenarioReport.Builder();
    try (ExamplePublisherDriver driver = new ExamplePublisherDriver(servers, clientCount);
        PublishingWorkload workload =
            new PublishingWorkload(driver, new Corpus(articleCount, Testbed.SEED), log)) {
      LoadGenerator generator =
          new LoadGenerator(
              servers::getServerUsage,
              workload,
              clientCount,
              PublishingBenchmark.MAX_IN_FLIGHT,
              Testbed.SEED);
      PublishingBenchmark.runWarmUp(generator, scale, warmUp, log);
      runJobs(
          cluster,
          duration -> {
            StepReport step =
                StepReport.of(generator.run(scale, duration, log), PublishingWorkload.LIMITS);
            log.accept(step.formatFigures());
            return step;
          },
          report,
          log);
      PublishingVerdict verdict = workload.verifyRun(log);
      report.checkAnswer(verdict.isClean(), verdict.formatVerdict());
      report.addFigure("checked answers", (double) verdict.answerCount());
      return report.build(null);
    }
  }

  @Override
  void runScenario(Testbed testbed, ScenarioReport.Builder report)
      throws IOException, InterruptedException {
    try (Fleet fleet = testbed.connectDefaultFleet("client", clientCount)) {
      fleet.warmCaches(testbed.workload(), Testbed.SEED, testbed.log());
      testbed.runLoad(fleet, testbed.workload(), scale, warmUp);
      runJobs(
          testbed.cluster(),
          duration -> testbed.runLoad(fleet, testbed.workload(), scale, duration),
          report,
          testbed.log());
    }
  }

  private boolean isSupported(JobKind kind) {
    return kind != JobKind.REINDEX || workloadName == WorkloadName.PUBLISHING;
  }

  private void runJobs(
      LocalCluster cluster, FleetLoad load, ScenarioReport.Builder report, Consumer<String> log)
      throws IOException, InterruptedException {
    report.addLimits("no job", load.runLoad(period));
    List<JobKind> kinds =
        jobKinds.isEmpty()
            ? Arrays.stream(JobKind.values()).filter(this::isSupported).toList()
            : jobKinds.stream().distinct().toList();
    for (List<JobKind> group :
        concurrent ? List.of(kinds) : kinds.stream().map(List::of).toList()) {
      List<Job> jobs = new ArrayList<>();
      try {
        for (JobKind kind : group) {
          log.accept("storing the data of the job " + formatName(kind));
          jobs.add(
              new Job(
                  kind,
                  new JobProcess(
                      kind,
                      cluster.getServers(),
                      cluster.getCertificates(Role.WRITE),
                      threadCount,
                      jobSize)));
        }
        measureJobs(jobs, cluster, load, report);
      } finally {
        jobs.forEach(job -> job.process().close());
      }
    }
    report.addAtMost("servers that exited", Testbed.countExitedServers(cluster), 0);
  }

  private void measureJobs(
      List<Job> jobs, LocalCluster cluster, FleetLoad load, ScenarioReport.Builder report)
      throws IOException, InterruptedException {
    startJobs(jobs);
    Thread.sleep(period);
    List<JobProcess.Result> aloneResults = stopJobs(jobs, report);

    String groupName = concurrent ? "all jobs" : formatName(jobs.getFirst().kind());
    List<JobProcess.Result> besideResults;
    try (LeaseProbe probe = new LeaseProbe(cluster)) {
      startJobs(jobs);
      report.addLimits(groupName, load.runLoad(period));
      besideResults = stopJobs(jobs, report);
      report.addAtMost(groupName + ": lease lapses", (double) probe.getLapseCount(), 0);
    }
    for (int index = 0; index < jobs.size(); index++) {
      Job job = jobs.get(index);
      String name = formatName(job.kind());
      JobProcess.Result alone = aloneResults.get(index);
      JobProcess.Result beside = besideResults.get(index);
      report.addFigure(
          name + ": " + job.kind().getUnit() + " a second, alone",
          Math.rint(alone.ratePerSecond()));
      report.addAtLeast(
          name + ": rate beside the fleet, %",
          100 * beside.ratePerSecond() / Math.max(1, alone.ratePerSecond()),
          50);
      report.addAtMost(
          name + ": failed transactions of the job",
          (double) (alone.failureCount() + beside.failureCount()),
          0);
      job.process().verifyData().forEach(violation -> report.checkAnswer(false, violation));
    }
  }

  private static void startJobs(List<Job> jobs) throws IOException {
    for (Job job : jobs) {
      job.process().startThreads();
    }
  }

  private static List<JobProcess.Result> stopJobs(List<Job> jobs, ScenarioReport.Builder report) {
    List<JobProcess.Result> results =
        jobs.stream().map(job -> Testbed.startTask(job.process()::stopThreads)).toList().stream()
            .map(Testbed::awaitTask)
            .toList();
    results.forEach(
        result -> result.violations().forEach(violation -> report.checkAnswer(false, violation)));
    return results;
  }

  private static String formatName(JobKind kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }
}
