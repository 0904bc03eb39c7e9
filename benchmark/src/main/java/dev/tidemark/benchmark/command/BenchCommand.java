package dev.tidemark.benchmark.command;

import dev.tidemark.benchmark.publishing.AppendsCommand;
import dev.tidemark.benchmark.publishing.BulkCommand;
import dev.tidemark.benchmark.publishing.PublishingCommand;
import dev.tidemark.benchmark.report.BenchmarkReport;
import dev.tidemark.benchmark.scenario.AbsenceCommand;
import dev.tidemark.benchmark.scenario.BatchCommand;
import dev.tidemark.benchmark.scenario.ContentionCommand;
import dev.tidemark.benchmark.scenario.FailoverCommand;
import dev.tidemark.benchmark.scenario.HotNodeCommand;
import dev.tidemark.benchmark.scenario.JobsCommand;
import dev.tidemark.benchmark.scenario.OverloadCommand;
import dev.tidemark.benchmark.scenario.RestartStormCommand;
import dev.tidemark.benchmark.scenario.RollingRestartCommand;
import dev.tidemark.benchmark.scenario.SlowClientCommand;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.benchmark.setup.ServerOptions;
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
      BulkCommand.class,
      ContentionCommand.class,
      BlobsCommand.class,
      GarbageCommand.class,
      ReadBackCommand.class,
      CheckCommand.class,
      HotNodeCommand.class,
      RestartStormCommand.class,
      RollingRestartCommand.class,
      FailoverCommand.class,
      AbsenceCommand.class,
      SlowClientCommand.class,
      BatchCommand.class,
      JobsCommand.class,
      OverloadCommand.class
    })
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
public final class BenchCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private Benchmark benchmark;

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

  @Mixin private ServerOptions serverOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    benchmark.validateOptions();
    serverOptions.validateOptions(directory == null);
    Options.require(
        !benchmark.isPartial()
            || (serverOptions.isExternal() && (directory != null || recordDirectory != null)),
        "--part-count needs --servers, and --directory or --record-directory");
    Consumer<String> log = Options.createLog(spec);
    try (WorkDirectory work = new WorkDirectory(directory)) {
      BenchmarkReport report =
          benchmark.run(
              serverOptions.openServers(work, log),
              Objects.requireNonNullElse(recordDirectory, work.resolve("record")),
              log);
      output.printResult(report, report::formatText);
      if (report.hasViolation()) {
        work.preserve(log);
      }
      return Options.getExitCode(report.hasViolation());
    }
  }
}
