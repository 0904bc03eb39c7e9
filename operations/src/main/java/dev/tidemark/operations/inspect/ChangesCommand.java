package dev.tidemark.operations.inspect;

import dev.tidemark.client.Change;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.operations.Cluster;
import dev.tidemark.protocol.Tids;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Streams the change log, with one line or JSON document for each commit. */
@Command(name = "changes", description = "List the commits after a time, each with its OIDs.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class ChangesCommand implements Callable<Integer> {
  record Commit(long tid, String time, long[] oids) {}

  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;

  @Option(
      names = "--since",
      required = true,
      paramLabel = "TIME",
      description = "A time of the primary's clock with its zone, such as 2027-01-07T10:00:00Z.")
  private OffsetDateTime since;

  @Override
  public Integer call() {
    try (Cluster cluster = new Cluster(connection, "changes");
        ReadTransaction latest = cluster.pinLatest();
        Stream<Change> changes =
            cluster
                .getClient()
                .changesSince(
                    cluster
                        .getClient()
                        .findEquivalentTid(computeStartTid(latest.getSnapshotTid())))) {
      changes.forEach(this::printCommit);
    } catch (SnapshotTooOldException expired) {
      throw new CommandException(
          ExitCode.USAGE,
          "--since: the change log does not reach back to "
              + since
              + ". It covers changes.exact_retention, and nothing before a restore",
          expired);
    }
    return ExitCode.SUCCESS.getCode();
  }

  /** Returns {@code since} as a TID from 0 to {@code lastTid}. */
  private long computeStartTid(long lastTid) {
    Instant start = since.toInstant();
    if (start.isBefore(Instant.EPOCH)) {
      return 0;
    }
    return start.isAfter(Tids.toInstant(lastTid)) ? lastTid : Tids.fromInstant(start);
  }

  private void printCommit(Change change) {
    Commit commit =
        new Commit(change.tid(), Tids.toInstant(change.tid()).toString(), change.oids());
    output.printResult(
        commit,
        () ->
            "TID %s (%s): OIDs %s"
                .formatted(commit.tid(), commit.time(), Arrays.toString(commit.oids())));
  }
}
