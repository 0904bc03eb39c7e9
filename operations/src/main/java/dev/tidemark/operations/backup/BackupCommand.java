package dev.tidemark.operations.backup;

import dev.tidemark.client.UnavailableException;
import dev.tidemark.operations.Cluster;
import dev.tidemark.operations.archive.Archive;
import dev.tidemark.server.admin.CommitListing;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.server.command.Text;
import dev.tidemark.transport.control.ControlException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a {@link BackupWriter}, once or continuously. */
@Command(
    name = "backup",
    description =
        "Back up a running cluster. If the directory holds a backup, add the new commits.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class BackupCommand implements Callable<Integer> {
  private static final Duration FOLLOW_INTERVAL = Duration.ofSeconds(1);

  /** The commits between two TIDs, of which only the ends can be restored. */
  record Gap(long afterTid, long lastTid) {}

  record Result(long firstTid, long lastTid, @Nullable String lastTime, List<Gap> gaps) {}

  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The backup.")
  private Path directory;

  @Option(names = "--follow", description = "Keep adding new commits every second, until stopped.")
  private boolean follow;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Cluster cluster = new Cluster(connection, "backup");
        Archive archive = Archive.openForWriting(directory)) {
      BackupWriter writer = new BackupWriter(cluster, archive, BackupWriter.MAX_INCREMENT_BYTES);
      BackupManifest manifest = writer.update();
      long lastTid = manifest.position().tid();
      List<Gap> gaps =
          manifest.increments().stream()
              .filter(increment -> !increment.exact())
              .map(increment -> new Gap(increment.afterTid(), increment.lastTid()))
              .toList();
      String lastTime =
          cluster.callAnyServer(server -> CommitListing.fetchTime(server, lastTid)).orElse(null);
      Result result = new Result(manifest.firstTid(), lastTid, lastTime, gaps);
      output.printResult(
          result,
          () ->
              "Backed up through TID %s (%s)."
                  .formatted(lastTid, Objects.requireNonNullElse(lastTime, "time unknown")));
      if (follow) {
        followCluster(writer, archive);
      }
    }
    return ExitCode.SUCCESS.getCode();
  }

  private static void followCluster(BackupWriter writer, Archive archive)
      throws IOException, InterruptedException {
    try (BackupScrubber scrubber = new BackupScrubber(archive)) {
      while (true) {
        Thread.sleep(FOLLOW_INTERVAL);
        scrubber.checkNoDamage();
        updateIfAvailable(writer);
      }
    }
  }

  private static void updateIfAvailable(BackupWriter writer) throws IOException {
    try {
      writer.update();
    } catch (UnavailableException | ControlException failure) {
      if (failure instanceof ControlException refusal && !Cluster.isTransient(refusal.getCode())) {
        throw failure;
      }
      System.err.println("Waiting for the cluster: " + Text.escape(failure.toString()));
    }
  }
}
