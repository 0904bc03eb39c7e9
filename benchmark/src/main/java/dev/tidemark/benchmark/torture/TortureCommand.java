package dev.tidemark.benchmark.torture;

import dev.tidemark.benchmark.command.CheckCommand;
import dev.tidemark.benchmark.command.ReadBackCommand;
import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.load.Fleet;
import dev.tidemark.benchmark.load.LoadGenerator;
import dev.tidemark.benchmark.load.Measurement;
import dev.tidemark.benchmark.load.RecordingClient;
import dev.tidemark.benchmark.load.Retries;
import dev.tidemark.benchmark.load.Verification;
import dev.tidemark.benchmark.report.StepReport;
import dev.tidemark.benchmark.setup.ClusterOptions;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.benchmark.setup.WorkDirectory;
import dev.tidemark.benchmark.workload.Dataset;
import dev.tidemark.benchmark.workload.TransactionPlan;
import dev.tidemark.benchmark.workload.TransactionType;
import dev.tidemark.benchmark.workload.Workload;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.testkit.checker.CheckResult;
import dev.tidemark.testkit.checker.HistoryRecorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tidemark torture}. */
@Command(
    name = "torture",
    description = "Run checked load on a local cluster while processes, links and disks fail.",
    sortOptions = false,
    subcommands = {
      PublishingTortureCommand.class,
      RecordCommand.class,
      ReadBackCommand.class,
      CheckCommand.class
    })
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
public final class TortureCommand implements Callable<Integer> {
  /**
   * The result of a run.
   *
   * @param problems crashes, missing recoveries and unexpected exceptions
   */
  public record TortureReport(
      long seed,
      Map<String, Integer> faultCounts,
      StepReport load,
      CheckResult check,
      List<String> problems,
      boolean passed) {
    String formatText() {
      return "%sFaults: %s%nChecker: %s%n%sSeed %s %s"
          .formatted(
              load.formatFigures(),
              faultCounts,
              check.formatVerdict(),
              problems.stream()
                  .map(problem -> "Problem: " + problem + "\n")
                  .collect(Collectors.joining()),
              seed,
              passed ? "passed" : "FAILED");
    }
  }

  private static final String CLIENT_NAME = "client";
  private static final String KILL_CLIENT_PROCESS = "kill-client-process";

  @Spec private CommandSpec spec;
  @Mixin private TortureLoad load;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "NAME",
      description = "Inject only these faults. Default: all.")
  private List<String> faultNames = new ArrayList<>();

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description =
          "An empty directory that keeps the cluster and record. Default: a temporary one.")
  private @Nullable Path directory;

  @Mixin private ClusterOptions clusterOptions;
  @Mixin private OutputOptions output;

  private final List<String> problems = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    load.validateOptions();
    clusterOptions.validateOptions();
    Consumer<String> log = Options.createLog(spec);
    try (WorkDirectory work = new WorkDirectory(directory)) {
      Options.require(
          Files.notExists(work.resolve("cluster")), "--directory already holds a cluster");
      boolean passed = false;
      try (ProxiedCluster cluster = new ProxiedCluster(work, clusterOptions, load.seed)) {
        TortureReport report = runTorture(work, cluster, log);
        output.printResult(report, report::formatText);
        passed = report.passed;
      } finally {
        if (!passed) {
          work.preserve(log);
        }
      }
      return Options.getExitCode(!passed);
    }
  }

  private TortureReport runTorture(WorkDirectory work, ProxiedCluster cluster, Consumer<String> log)
      throws IOException, InterruptedException, ExecutionException {
    Driver driver =
        TortureLoad.createDriver(
            cluster::getProxiedAddresses, cluster.getClientCertificates(), work.resolve("caches"));
    Dataset dataset;
    FaultRunner.Result faults;
    Measurement measurement;
    try (HistoryRecorder recorder = new HistoryRecorder(work.resolve("record"), false)) {
      dataset = load.populate(driver, recorder, log);
      Workload workload = load.createWorkload(dataset);
      try (Fleet fleet =
          new Fleet(
              driver, recorder, dataset, CLIENT_NAME, 0, load.clientCount, Fleet.MIN_CACHE_BYTES)) {
        List<List<FaultRunner.Fault>> groups = selectFaults(work, cluster, fleet);
        LoadGenerator generator = load.createGenerator(driver, fleet, workload, CLIENT_NAME);
        FutureTask<Measurement> running =
            new FutureTask<>(() -> generator.run(load.scale, Duration.ofDays(365), log));
        Thread.ofPlatform().name("load").daemon().start(running);
        faults = FaultRunner.run(groups, load.seed, load.duration, log);
        faults.problems().forEach(problem -> log.accept("Problem: " + problem));
        problems.addAll(faults.problems());
        generator.stop();
        measurement = running.get();
        checkRecovery(cluster, fleet, workload);
      }
    }
    problems.addAll(TortureLoad.listUnexpectedFailures(measurement));
    CheckResult check = Verification.verify(driver, dataset, work.resolve("record"), log);
    if (check.indeterminateCount() > 0 && !faults.faultCounts().containsKey(KILL_CLIENT_PROCESS)) {
      problems.add(
          check.indeterminateCount() + " attempts have no outcome, and no client was killed");
    }
    if (clusterOptions.getServerCount() == 1 && faultNames.isEmpty() && check.isClean()) {
      log.accept("rolling back the only server's disk");
      problems.addAll(RollbackCheck.run(cluster, driver, dataset));
    }
    return new TortureReport(
        load.seed,
        faults.faultCounts(),
        StepReport.of(measurement),
        check,
        List.copyOf(problems),
        check.isClean() && problems.isEmpty());
  }

  private List<List<FaultRunner.Fault>> selectFaults(
      WorkDirectory work, ProxiedCluster cluster, Fleet fleet) {
    List<String> loadArguments = List.of("--seed=" + load.seed, "--workload=" + load.workloadName);
    List<List<FaultRunner.Fault>> groups =
        List.of(
            ServerFaults.createGroup(cluster),
            NetworkFaults.createGroup(cluster),
            ClientFaults.createGroup(cluster, fleet, work.resolve("caches")),
            List.of(
                new FaultRunner.Fault(
                    KILL_CLIENT_PROCESS, new ClientProcessFault(cluster, work, loadArguments))));
    List<String> allNames =
        groups.stream().flatMap(List::stream).map(FaultRunner.Fault::name).toList();
    Options.require(
        allNames.containsAll(faultNames), "--faults must be among " + String.join(", ", allNames));
    return groups.stream()
        .map(
            group ->
                group.stream()
                    .filter(fault -> faultNames.isEmpty() || faultNames.contains(fault.name()))
                    .toList())
        .toList();
  }

  /** With the faults undone, every server must serve and every client must commit. */
  private void checkRecovery(ProxiedCluster cluster, Fleet fleet, Workload workload) {
    try {
      cluster.requireAllRunning();
    } catch (IllegalStateException e) {
      problems.add(e.toString());
    }
    cluster.getServers().start();
    for (int slot = 0; slot < fleet.getSize(); slot++) {
      RecordingClient client = fleet.getClient(slot);
      TransactionPlan plan =
          workload.createPlan(TransactionType.EDIT, slot, new SplittableRandom(slot));
      try {
        Retries.repeatWhileUnavailable(() -> client.execute(plan, workload));
      } catch (RuntimeException e) {
        problems.add(fleet.getClientName(slot) + " cannot commit after the faults: " + e);
        return;
      }
    }
  }
}
