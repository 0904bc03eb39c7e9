package dev.tidemark.operations.inspect;

import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.operations.Cluster;
import dev.tidemark.protocol.CommitFilter;
import dev.tidemark.protocol.CommitTime;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Tids;
import dev.tidemark.server.admin.CommitListing;
import dev.tidemark.server.admin.CommitListing.Page;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.server.command.Text;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Streams the change log, with one line or JSON document for each commit. */
@Command(
    name = "changes",
    description = "List commits, each with its time, writer, label and OIDs.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class ChangesCommand implements Callable<Integer> {
  record Commit(
      long tid,
      @Nullable String time,
      long[] oids,
      String writer,
      String clientName,
      String label,
      byte[] metadata,
      long[] addedReferences,
      long[] undoneTids) {}

  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;

  @Mixin private CommitFilterOptions filterOptions;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description =
          "Only commits after this time, such as 2027-01-07T10:00:00Z. Default: all that are retained.")
  private @Nullable OffsetDateTime since;

  @Option(names = "--until", paramLabel = "TIME", description = "Only commits up to this time.")
  private @Nullable OffsetDateTime until;

  @Option(
      names = "--oid",
      paramLabel = "OID",
      split = ",",
      description = "Only commits that wrote one of these objects, or a map with this root.")
  private long[] oids = {};

  /** The commits up to it are listed or precede {@link #since}; -1 until the start is found. */
  private long listedTid = -1;

  /** The list may omit the commits up to it, because no server has them. */
  private long acceptedFloorTid;

  @Override
  public Integer call() {
    CommitFilter filter = filterOptions.createFilter(oids);
    try (Cluster cluster = new Cluster(connection, "changes");
        ReadTransaction latest = cluster.pinLatest()) {
      long lastTid = latest.getSnapshotTid();
      long sinceTid =
          since == null ? 0 : cluster.getClient().findEquivalentTid(convertToTid(since, lastTid));
      long maxTid = until == null ? lastTid : findUntilTid(cluster, until);
      try {
        cluster.callAnyServer(server -> listCommits(server, filter, sinceTid, maxTid));
      } catch (ControlException failure) {
        if (since != null || failure.getCode() != ErrorCode.CHANGES_EXPIRED) {
          throw failure;
        }
        // Below the horizon, a gap may also come from an increase of changes.exact_retention.
        acceptedFloorTid = cluster.getClient().getHistory().getHorizonTid();
        cluster.callAnyServer(server -> listCommits(server, filter, sinceTid, maxTid));
      }
    } catch (ControlException failure) {
      if (failure.getCode() != ErrorCode.CHANGES_EXPIRED
          && failure.getCode() != ErrorCode.SNAPSHOT_TOO_OLD) {
        throw failure;
      }
      throw new CommandException(ExitCode.USAGE, String.valueOf(failure.getMessage()), failure);
    }
    return ExitCode.SUCCESS.getCode();
  }

  /** After a server's failure, the next call continues where this one stopped. */
  private long listCommits(ControlClient server, CommitFilter filter, long sinceTid, long lastTid) {
    if (listedTid < 0 && since != null) {
      listedTid = findStartTid(server, since, sinceTid, lastTid);
    }
    while (listedTid < lastTid) {
      Page page = CommitListing.fetchPage(server, listedTid, lastTid, Integer.MAX_VALUE, filter);
      long requiredTid = since == null ? Math.max(listedTid, page.expiredTid()) : listedTid;
      if (page.floorTid() > Math.max(requiredTid, acceptedFloorTid)) {
        throw createExpiredException(page, requiredTid);
      }
      page.commits().stream()
          .filter(commit -> since == null || !isAtOrBefore(commit, since))
          .forEach(this::printCommit);
      listedTid = page.lastTid();
    }
    return listedTid;
  }

  private static long findUntilTid(Cluster cluster, OffsetDateTime until) {
    try {
      return cluster.getClient().getHistory().findTidAt(until.toInstant());
    } catch (SnapshotTooOldException e) {
      throw new CommandException(ExitCode.USAGE, "--until: " + e.getMessage(), e);
    }
  }

  /**
   * Searches for the last commit that is certainly dated at or before {@link #since}. A commit
   * without a certain time counts as later, so the list errs toward too many. Times may run
   * backward above {@code sinceTid}, so the search skips no commit there.
   *
   * @param sinceTid no commit up to it is dated after {@link #since}, as no time exceeds its TID
   */
  private long findStartTid(
      ControlClient server, OffsetDateTime since, long sinceTid, long lastTid) {
    Page emptyPage = CommitListing.fetchPage(server, lastTid, lastTid, 1);
    long floorTid = emptyPage.floorTid();
    long lowTid = floorTid;
    for (long highTid = lastTid; lowTid < highTid; ) {
      long middleTid = lowTid + (highTid - lowTid) / 2;
      List<CommitListing.Commit> next =
          CommitListing.fetchPage(server, middleTid, highTid, 1).commits();
      if (!next.isEmpty() && isAtOrBefore(next.getFirst(), since)) {
        lowTid = next.getFirst().tid();
      } else {
        highTid = middleTid;
      }
    }
    // A time between the restored data and the restore maps to one below the floor.
    if (lowTid == floorTid && sinceTid + 1 < floorTid) {
      throw createExpiredException(emptyPage, sinceTid + 1);
    }
    return Math.min(lowTid, Math.max(sinceTid, floorTid));
  }

  /** Returns {@code since} as a TID from 0 to {@code lastTid}. */
  private static long convertToTid(OffsetDateTime since, long lastTid) {
    Instant start = since.toInstant();
    if (start.isBefore(Instant.EPOCH)) {
      return 0;
    }
    return start.isAfter(Tids.toInstant(lastTid)) ? lastTid : Tids.fromInstant(start);
  }

  private static boolean isAtOrBefore(CommitListing.Commit commit, OffsetDateTime since) {
    CommitTime time = commit.time();
    long latestMicros = Math.max(time.getLatestMicros(), commit.clientMicros());
    return time.isKnown() && !Tids.toInstant(latestMicros).isAfter(since.toInstant());
  }

  /** Its code tells whether a server that is down may retain the commits after {@code afterTid}. */
  private ControlException createExpiredException(Page page, long afterTid) {
    return new ControlException(
        afterTid < page.expiredTid() ? ErrorCode.SNAPSHOT_TOO_OLD : ErrorCode.CHANGES_EXPIRED,
        since == null
            ? "The commit records up to %s are lost. List the later ones with --since"
                .formatted(Tids.toInstant(page.floorTid()))
            : "--since: the change log does not reach back to %s. It covers changes.exact_retention, and nothing before a restore"
                .formatted(since));
  }

  private void printCommit(CommitListing.Commit listed) {
    Commit commit =
        new Commit(
            listed.tid(),
            CommitListing.formatTime(listed.time()).orElse(null),
            listed.oids(),
            listed.writer(),
            listed.clientName(),
            listed.label(),
            listed.metadata(),
            listed.addedReferences(),
            listed.undoneTids());
    output.printResult(commit, () -> formatCommit(commit));
  }

  private static String formatCommit(Commit commit) {
    return "TID %s (%s): OIDs %s%s%s%s%s"
        .formatted(
            commit.tid(),
            Objects.requireNonNullElse(commit.time(), "time unknown"),
            Arrays.toString(commit.oids()),
            commit.writer().isEmpty() ? "" : ", writer " + Text.escape(commit.writer()),
            commit.clientName().isEmpty() ? "" : ", client " + Text.escape(commit.clientName()),
            commit.label().isEmpty() ? "" : ", label " + Text.escape(commit.label()),
            commit.undoneTids().length == 0
                ? ""
                : ", undoes %s commits".formatted(commit.undoneTids().length));
  }
}
