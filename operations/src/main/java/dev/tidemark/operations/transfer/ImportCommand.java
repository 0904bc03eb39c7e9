package dev.tidemark.operations.transfer;

import dev.tidemark.operations.Cluster;
import dev.tidemark.operations.access.PolicyEditor;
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
  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;
  @Mixin private ConcurrencyOptions concurrency;

  @Option(names = "--input", required = true, paramLabel = "DIRECTORY", description = "The export.")
  private Path directory;

  @Override
  public Integer call() throws IOException {
    try (Archive archive = Archive.openForReading(directory);
        Cluster cluster = new Cluster(connection, "import")) {
      PolicyImporter policies =
          new PolicyImporter(new PolicyEditor(cluster), connection.getCertificates());
      Importer.Result result =
          new Importer(cluster.getClient(), archive, concurrency.getConcurrency())
              .importObjects(policies::importPolicy);
      output.printResult(result, () -> formatResult(result));
    }
    return ExitCode.SUCCESS.getCode();
  }

  private static String formatResult(Importer.Result result) {
    String summary = "Imported " + result.createdCount() + " objects.";
    return result.missingTargetCount() == 0
        ? summary
        : "%s As in the source, %s referenced objects do not exist; 'tidemark verify' lists them."
            .formatted(summary, result.missingTargetCount());
  }
}
