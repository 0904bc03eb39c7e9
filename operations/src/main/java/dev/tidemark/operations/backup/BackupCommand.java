package dev.tidemark.operations.backup;

import dev.tidemark.operations.Cluster;
import dev.tidemark.operations.backup.BackupWriter.Schedule;
import dev.tidemark.operations.repository.Repository;
import dev.tidemark.operations.repository.RepositoryOptions;
import dev.tidemark.server.admin.CommitListing;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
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
    description = "Back up a running cluster. If the output holds a backup, add the new commits.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class BackupCommand implements Callable<Integer> {
  private static final Duration MAX_DEFAULT_BASE_INTERVAL = Duration.ofDays(7);

  /** The commits between two TIDs, of which only the ends can be restored. */
  record Gap(long afterTid, long lastTid) {}

  record Result(long firstTid, long lastTid, @Nullable String lastTime, List<Gap> gaps) {}

  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;
  @Mixin private RepositoryOptions repositoryOptions;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIRECTORY|URL",
      description = "The backup: a directory, or s3://BUCKET/PREFIX.")
  private String location;

  @Option(names = "--follow", description = "Keep adding new commits every second, until stopped.")
  private boolean follow;

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      description =
          "Delete what no restore to a time in this period needs. Default: delete nothing.")
  private @Nullable Duration retention;

  @Option(
      names = "--base-interval",
      paramLabel = "DURATION",
      description =
          "Copy a new base when the last is this old. Default: --retention, at most 7d; without that, never.")
  private @Nullable Duration baseInterval;

  @Option(
      names = "--verify",
      description =
          "With --follow, compare all checksums before the first result, not in the background.")
  private boolean verify;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (baseInterval == null && retention != null) {
      baseInterval = Collections.min(List.of(retention, MAX_DEFAULT_BASE_INTERVAL));
    }
    if (follow && baseInterval != null && baseInterval.isZero()) {
      throw new CommandException(
          ExitCode.USAGE,
          "--follow needs a --base-interval above 0s, or it would copy without end");
    }
    Schedule schedule = new Schedule(baseInterval, retention);
    try (Repository repository = repositoryOptions.openRepository(location);
        Cluster cluster = new Cluster(connection, "backup");
        ManifestWriter manifestWriter = runStartupStep(() -> new ManifestWriter(repository));
        BackupWriter writer = new BackupWriter(cluster, manifestWriter, schedule)) {
      var _ =
          runStartupStep(
              () -> {
                writer.prepareBackup(/* readsAllFiles= */ verify || !follow);
                return writer;
              });
      if (follow) {
        writer.followCluster(manifest -> printResult(cluster, repository, manifest));
      } else {
        printResult(cluster, repository, writer.updateBackup());
      }
    }
    return ExitCode.SUCCESS.getCode();
  }

  private interface StartupStep<T> {
    T run() throws IOException, InterruptedException;
  }

  /** With {@code --follow}, repeats {@code step} until an outage has ended. */
  private <T> T runStartupStep(StartupStep<T> step) throws IOException, InterruptedException {
    while (follow) {
      try {
        return step.run();
      } catch (RuntimeException failure) {
        BackupWriter.reportOutage(failure);
      }
      Thread.sleep(BackupWriter.FOLLOW_INTERVAL);
    }
    return step.run();
  }

  private void printResult(Cluster cluster, Repository repository, BackupManifest manifest) {
    long lastTid = manifest.position().tid();
    Base base = manifest.getOldestBase();
    List<Gap> gaps =
        manifest.readIncrements(repository, base.lastTid()).stream()
            .filter(increment -> !increment.exact())
            .map(increment -> new Gap(increment.afterTid(), increment.lastTid()))
            .toList();
    String lastTime =
        cluster.callAnyServer(server -> CommitListing.fetchTime(server, lastTid)).orElse(null);
    output.printResult(
        new Result(manifest.findEarliestHistoryBase().firstTid(), lastTid, lastTime, gaps),
        () ->
            "Backed up through TID %s (%s)."
                .formatted(lastTid, Objects.requireNonNullElse(lastTime, "time unknown")));
  }
}
