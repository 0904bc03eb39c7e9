package dev.tidemark.benchmark.command;

import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.publishing.AppendsCommand;
import dev.tidemark.benchmark.publishing.PublishingCommand;
import dev.tidemark.benchmark.report.BenchmarkReport;
import dev.tidemark.benchmark.scenario.AbsenceCommand;
import dev.tidemark.benchmark.scenario.BatchCommand;
import dev.tidemark.benchmark.scenario.ContentionCommand;
import dev.tidemark.benchmark.scenario.FailoverCommand;
import dev.tidemark.benchmark.scenario.HotNodeCommand;
import dev.tidemark.benchmark.scenario.OverloadCommand;
import dev.tidemark.benchmark.scenario.RestartStormCommand;
import dev.tidemark.benchmark.scenario.RollingRestartCommand;
import dev.tidemark.benchmark.scenario.SlowClientCommand;
import dev.tidemark.benchmark.setup.ClusterOptions;
import dev.tidemark.benchmark.setup.Drivers;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.benchmark.setup.WorkDirectory;
import dev.tidemark.server.command.OutputOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tidemark bench}. */
@Command(
    name = "bench",
    description = "Run the publisher's workload, check every answer, and print the figures.",
    sortOptions = false,
    subcommands = {
      PublishingCommand.class,
      AppendsCommand.class,
      ContentionCommand.class,
      ReadBackCommand.class,
      CheckCommand.class,
      HotNodeCommand.class,
      RestartStormCommand.class,
      RollingRestartCommand.class,
      FailoverCommand.class,
      AbsenceCommand.class,
      SlowClientCommand.class,
      BatchCommand.class,
      OverloadCommand.class
    })
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
public final class BenchCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private Benchmark benchmark;

  @Option(
      names = "--servers",
      paramLabel = "HOST:PORT,...",
      description = "Use this cluster instead of starting one.")
  private @Nullable String servers;

  @Option(
      names = "--certificates",
      paramLabel = "DIRECTORY",
      defaultValue = "${env:TIDEMARK_CERTIFICATES}",
      description = "The TLS files for --servers. Default: TIDEMARK_CERTIFICATES, or no TLS.")
  private @Nullable Path certificates;

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description =
          "Keep the cluster, caches and record here, for reuse. Default: a temporary one.")
  private @Nullable Path directory;

  @Option(
      names = "--record-directory",
      paramLabel = "DIRECTORY",
      description = "Where the histories and raw figures go. Default: record in --directory.")
  private @Nullable Path recordDirectory;

  @Mixin private ClusterOptions cluster;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    benchmark.validateOptions();
    cluster.validateOptions();
    Options.require(
        !benchmark.isPartial()
            || (servers != null && (directory != null || recordDirectory != null)),
        "--part-count needs --servers, and --directory or --record-directory");
    Options.require(
        !cluster.hasDelay() || (servers == null && directory == null),
        "--round-trip needs a temporary cluster; omit --servers and --directory");
    Consumer<String> log = Options.createLog(spec);
    try (WorkDirectory work = new WorkDirectory(directory)) {
      Path caches = work.resolve("caches");
      Driver driver =
          servers != null
              ? Drivers.createForServers(servers, certificates, caches)
              : Drivers.createForCluster(work.startCluster(cluster::configure), caches);
      BenchmarkReport report =
          benchmark.run(
              driver, Objects.requireNonNullElse(recordDirectory, work.resolve("record")), log);
      output.printResult(report, report::formatText);
      if (report.hasViolation()) {
        work.preserve(log);
      }
      return Options.getExitCode(report.hasViolation());
    }
  }
}
