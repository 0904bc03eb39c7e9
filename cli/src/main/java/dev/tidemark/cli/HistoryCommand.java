package dev.tidemark.cli;

import dev.tidemark.client.CommitHistory;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.operations.Cluster;
import dev.tidemark.operations.KeptHistory;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Groups the commands on the retained versions. */
@Command(
    name = "history",
    description = "Free old versions before history.retention does.",
    subcommands = HistoryCommand.TrimHistory.class)
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class HistoryCommand {
  @Command(
      name = "trim",
      description = "Give up the snapshots before a time, and the undo of earlier commits.")
  static final class TrimHistory implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    record Result(long horizonTid, long requestedTid) {}

    static final class Target {
      @Option(
          names = "--keep",
          paramLabel = "DURATION",
          description = "The history to keep, such as 1h or 0s.")
      @Nullable Duration keptDuration;

      @Option(
          names = "--before",
          paramLabel = "TIME",
          description = "The oldest time to keep, such as 2027-01-07T10:00:00Z.")
      @Nullable OffsetDateTime time;
    }

    @Mixin private ConnectionOptions connection;
    @Mixin private OutputOptions output;

    @ArgGroup(multiplicity = "1")
    private Target target;

    @Option(
        names = "--wait",
        paramLabel = "DURATION",
        defaultValue = "45s",
        description = "How long to wait for older snapshots to close. Default: 45s.")
    private Duration waitDuration;

    @Override
    public Integer call() throws InterruptedException {
      try (Cluster cluster = new Cluster(connection, "history")) {
        CommitHistory history = cluster.getClient().getHistory();
        long requestedTid = findRequestedTid(cluster);
        long deadlineNanos = System.nanoTime() + waitDuration.toNanos();
        long horizonTid = history.trimHistory(requestedTid);
        while (horizonTid < requestedTid && System.nanoTime() - deadlineNanos < 0) {
          Thread.sleep(POLL_INTERVAL);
          horizonTid = history.trimHistory(requestedTid);
        }
        if (horizonTid < requestedTid) {
          throw new CommandException(
              ExitCode.FAILURE,
              "History starts at TID %s instead of %s, because an older snapshot is open or closed within history.pin_grace. 'tidemark status' shows each client's oldest snapshot"
                  .formatted(horizonTid, requestedTid));
        }
        Result result = new Result(horizonTid, requestedTid);
        output.printResult(
            result,
            () ->
                "History starts at TID %s. The servers reclaim older versions in the background."
                    .formatted(result.horizonTid()));
      }
      return ExitCode.SUCCESS.getCode();
    }

    private long findRequestedTid(Cluster cluster) {
      if (target.time == null) {
        return KeptHistory.findStartTid(cluster, Objects.requireNonNull(target.keptDuration));
      }
      try {
        return cluster.getClient().getHistory().findTidAt(target.time.toInstant());
      } catch (SnapshotTooOldException _) {
        return 0; // That history is gone already.
      }
    }
  }
}
