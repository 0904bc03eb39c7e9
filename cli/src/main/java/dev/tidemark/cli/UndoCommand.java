package dev.tidemark.cli;

import dev.tidemark.client.AmbiguousTimeException;
import dev.tidemark.client.CommitDetails;
import dev.tidemark.client.CommitHistory;
import dev.tidemark.client.CommitSummary;
import dev.tidemark.client.Priority;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.UndoRefusedException;
import dev.tidemark.client.UndoSummary;
import dev.tidemark.objects.HousekeepingCommits;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.ObjectTransaction;
import dev.tidemark.operations.Cluster;
import dev.tidemark.operations.inspect.CommitFilterOptions;
import dev.tidemark.protocol.CommitFilter;
import dev.tidemark.protocol.Tids;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Selects commits, and undoes them with one new commit. It needs none of the application's classes.
 */
@Command(
    name = "undo",
    description = "Undo commits, by label, writer, time or TID, with one new commit.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class UndoCommand implements Callable<Integer> {
  /** The shortest time without a selected commit that shows the start of a batch. */
  private static final Duration MIN_TIME_BEFORE_BATCH = Duration.ofHours(1);

  /** {@code tid} is null after a dry run. */
  record Result(@Nullable Long tid, String firstTime, String lastTime, UndoSummary summary) {}

  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;
  @Mixin private CommitFilterOptions filterOptions;

  @Option(
      names = "--tid",
      paramLabel = "TID",
      split = ",",
      description = "These commits, beside the selected ones.")
  private long[] namedTids = {};

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description = "Only commits after this time, such as 2027-01-07T10:00:00Z.")
  private @Nullable OffsetDateTime since;

  @Option(names = "--until", paramLabel = "TIME", description = "Only commits up to this time.")
  private @Nullable OffsetDateTime until;

  @Option(names = "--dry-run", description = "Check the undo and report it, but save nothing.")
  private boolean dryRun;

  @Override
  public Integer call() {
    boolean hasSelection = filterOptions.hasCondition() || since != null;
    if (!hasSelection && (namedTids.length == 0 || until != null)) {
      throw new CommandException(
          ExitCode.USAGE,
          "Select the commits with --label, --writer, --client or --since, or only with --tid");
    }
    CommitFilter filter = filterOptions.createFilter();
    try (Cluster cluster = new Cluster(connection, "undo")) {
      TidemarkClient client = cluster.getClient();
      client.beginLatest().close();
      long[] tids =
          LongStream.concat(
                  LongStream.of(namedTids),
                  hasSelection ? selectTids(client, filter) : LongStream.empty())
              .sorted()
              .toArray();
      if (tids.length == 0) {
        throw new CommandException(
            ExitCode.USAGE,
            "No retained commit matches, apart from those of gc, access, blob uploads and subscriptions, which undo skips. 'tidemark changes' lists all commits");
      }
      Result result =
          ObjectDatabase.open(client).run(transaction -> undoCommits(client, transaction, tids));
      output.printResult(result, () -> formatResult(result));
    } catch (UndoRefusedException refusal) {
      if (output.isJson()) {
        output.printResult(Map.of("refusedOids", refusal.getOids()), () -> "");
      }
      throw refusal;
    } catch (IllegalArgumentException | SnapshotTooOldException e) {
      throw new CommandException(ExitCode.USAGE, String.valueOf(e.getMessage()), e);
    }
    return ExitCode.SUCCESS.getCode();
  }

  private LongStream selectTids(TidemarkClient client, CommitFilter filter) {
    CommitHistory history = client.getHistory();
    HousekeepingCommits housekeeping = new HousekeepingCommits(client);
    long lastTid = client.getLastTid();
    long maxTid = until == null ? lastTid : history.findTidAt(until.toInstant());
    // The commits above maxTid are read too, since one of them may be dated up to --until.
    Stream<CommitSummary> commits =
        since == null
            ? history.listLatestCommits(Math.max(lastTid, maxTid), filter)
            : history.listCommits(
                history.findTidAt(since.toInstant()), Math.max(lastTid, maxTid), filter);
    long[] tids =
        commits
            .filter(commit -> isInPeriod(commit.details(), maxTid))
            .filter(commit -> !housekeeping.isHousekeeping(commit))
            .mapToLong(CommitSummary::getTid)
            .sorted()
            .toArray();
    if (since == null && tids.length > 0) {
      checkBatchStartIsRetained(client, tids[0], tids[tids.length - 1]);
    }
    return LongStream.of(tids);
  }

  /** Takes a commit above the TID of {@code --since}, and refuses if its time contradicts that. */
  private boolean isInPeriod(CommitDetails commit, long maxTid) {
    boolean isInPeriodByTime =
        (since == null || commit.time().isAfter(since.toInstant()))
            && (until == null || !commit.time().isAfter(until.toInstant()));
    if (isInPeriodByTime != (commit.tid() <= maxTid)) {
      throw new AmbiguousTimeException(
          "Nothing was undone, because a server's clock was wrong: TID %s is dated %s, out of TID order. Select the commits with --tid; 'tidemark changes' lists them"
              .formatted(commit.tid(), commit.time()));
    }
    return isInPeriodByTime;
  }

  /** Refuses a selection that may be only the end of a batch (journal/undo.md). */
  private static void checkBatchStartIsRetained(
      TidemarkClient client, long firstTid, long lastTid) {
    Instant firstTime = findTime(client, firstTid);
    Duration duration = Duration.between(firstTime, findTime(client, lastTid));
    Duration margin =
        duration.compareTo(MIN_TIME_BEFORE_BATCH) > 0 ? duration : MIN_TIME_BEFORE_BATCH;
    try {
      var _ = client.getHistory().findTidAt(firstTime.minus(margin));
    } catch (AmbiguousTimeException _) {
      // The change log reaches back to that time.
    } catch (SnapshotTooOldException e) {
      throw new CommandException(
          ExitCode.USAGE,
          "The first selected commit, at %s, is less than %s minutes after the start of the change log, which may lack earlier ones of its batch. Give the start of the commits to undo with --since"
              .formatted(firstTime, margin.toMinutes()),
          e);
    }
  }

  private Result undoCommits(TidemarkClient client, ObjectTransaction transaction, long[] tids) {
    transaction.unwrap().setLabel("undo").setPriority(Priority.BATCH);
    UndoSummary summary = transaction.undoCommits(tids);
    String firstTime = findTime(client, tids[0]).toString();
    String lastTime = findTime(client, tids[tids.length - 1]).toString();
    if (dryRun) {
      transaction.unwrap().abort();
    }
    return new Result(dryRun ? null : transaction.commit(), firstTime, lastTime, summary);
  }

  private static Instant findTime(TidemarkClient client, long tid) {
    return client.findCommit(tid).map(CommitDetails::time).orElse(Tids.toInstant(tid));
  }

  private static String formatResult(Result result) {
    UndoSummary summary = result.summary();
    return "%s %s commits from %s to %s: %s objects reverted, %s restored, %s deleted; %s entries of maps. %s"
        .formatted(
            result.tid() == null ? "Would undo" : "Undid",
            summary.commitCount(),
            result.firstTime(),
            result.lastTime(),
            summary.revertedCount(),
            summary.restoredCount(),
            summary.deletedCount(),
            summary.entryCount(),
            result.tid() == null ? "Nothing was saved." : "The undo is TID " + result.tid() + ".");
  }
}
