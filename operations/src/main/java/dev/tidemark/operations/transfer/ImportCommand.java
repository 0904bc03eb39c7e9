package dev.tidemark.operations.transfer;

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

/** Runs an {@link Importer}. */
@Command(
    name = "import",
    description = "Create the objects of an export, with their OIDs. Repeat it to resume.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class ImportCommand implements Callable<Integer> {
  record Result(long createdCount) {}

  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;
  @Mixin private ConcurrencyOptions concurrency;

  @Option(names = "--input", required = true, paramLabel = "DIRECTORY", description = "The export.")
  private Path directory;

  @Override
  public Integer call() throws IOException {
    try (Archive archive = Archive.openForReading(directory);
        Cluster cluster = new Cluster(connection, "import")) {
      long count = new Importer(cluster.getClient(), archive, concurrency.getConcurrency()).run();
      output.printResult(new Result(count), () -> "Imported " + count + " objects.");
    }
    return ExitCode.SUCCESS.getCode();
  }
}
