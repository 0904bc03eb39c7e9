package dev.tidemark.operations.transfer;

import dev.tidemark.base.Units;
import dev.tidemark.operations.Cluster;
import dev.tidemark.operations.archive.Archive;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs an {@link Exporter}. */
@Command(
    name = "export",
    description = "Write every object of one snapshot to a directory. Repeat it to resume.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class ExportCommand implements Callable<Integer> {
  record Result(long snapshotTid, long objectCount, long sizeBytes) {}

  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;
  @Mixin private ConcurrencyOptions concurrency;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The export.")
  private Path directory;

  @Override
  public Integer call() throws IOException {
    try (Cluster cluster = new Cluster(connection, "export");
        Archive archive = Archive.openForWriting(directory)) {
      ExportManifest manifest = new Exporter(cluster, archive, concurrency.getConcurrency()).run();
      Result result =
          new Result(
              manifest.position().tid(),
              manifest.parts().stream().mapToLong(ExportManifest.Part::objectCount).sum(),
              manifest.parts().stream().mapToLong(part -> part.file().sizeBytes()).sum());
      output.printResult(
          result,
          () ->
              "Exported %s objects (%s) at TID %s."
                  .formatted(
                      result.objectCount(),
                      Units.formatBytes(result.sizeBytes()),
                      result.snapshotTid()));
    }
    return ExitCode.SUCCESS.getCode();
  }
}
