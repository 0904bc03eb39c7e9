package dev.tidemark.benchmark.torture;

import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.load.Fleet;
import dev.tidemark.benchmark.load.Measurement;
import dev.tidemark.benchmark.load.Population;
import dev.tidemark.benchmark.load.Retries;
import dev.tidemark.benchmark.report.StepReport;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.benchmark.workload.Dataset;
import dev.tidemark.server.command.Commands;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.testkit.checker.HistoryRecorder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tidemark torture record}. It may be killed and started again with the same options. */
@Command(
    name = "record",
    description = "Record load against a cluster whose faults come from outside.",
    sortOptions = false)
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
public final class RecordCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--servers",
      required = true,
      paramLabel = "HOST:PORT,...",
      description = "All servers.")
  private String servers;

  @Option(
      names = "--certificates",
      paramLabel = "DIRECTORY",
      description = "The TLS files for --servers. Default: no TLS.")
  private @Nullable Path certificates;

  @Option(
      names = "--record-directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Where the histories go. It must survive the faults.")
  private Path recordDirectory;

  @Option(
      names = "--cache-directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Where the clients keep their caches.")
  private Path cacheDirectory;

  @Option(
      names = "--name",
      defaultValue = "client",
      description = "Prefix of the clients' names. Give each process its own.")
  private String name;

  @Option(names = "--populate-only", description = "Populate an empty database and offer no load.")
  private boolean populateOnly;

  @Mixin private TortureLoad load;
  @Mixin private OutputOptions output;

  public static void main(String[] arguments) {
    Commands.configureLogging();
    System.exit(Commands.createCommandLine(new RecordCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    load.validateOptions();
    Options.require(
        name.matches("[\\w-]{1,40}"), "--name must be 1 to 40 letters, digits, '_' or '-'");
    Consumer<String> log = Options.createLog(spec);
    Driver driver = TortureLoad.createDriver(_ -> servers, certificates, cacheDirectory);
    Measurement measurement;
    try (HistoryRecorder recorder = new HistoryRecorder(recordDirectory, true)) {
      if (populateOnly) {
        Options.require(
            Population.findDataset(driver).isEmpty(), "The database is already populated");
        load.populate(driver, recorder, log);
        return ExitCode.SUCCESS.getCode();
      }
      Dataset dataset = Retries.repeatWhileUnavailable(() -> Population.requireDataset(driver));
      try (Fleet fleet =
          new Fleet(driver, recorder, dataset, name, 0, load.clientCount, Fleet.MIN_CACHE_BYTES)) {
        measurement =
            load.createGenerator(driver, fleet, load.createWorkload(dataset), name)
                .run(load.scale, load.duration, log);
      }
    }
    StepReport report = StepReport.of(measurement);
    output.printResult(report, report::formatFigures);
    return (TortureLoad.listUnexpectedFailures(measurement).isEmpty()
            ? ExitCode.SUCCESS
            : ExitCode.FAILURE)
        .getCode();
  }
}
