package dev.tidemark.server.admin;

import dev.tidemark.protocol.CommitFilter;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.CommitTime;
import dev.tidemark.protocol.LoggedCommit;
import dev.tidemark.protocol.Message.CommitList;
import dev.tidemark.protocol.Message.ListCommits;
import dev.tidemark.protocol.Tids;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.session.CommitSearch;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.transport.control.ControlClient;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Lists commits with their records from the change log, in pages, for the command line. */
public final class CommitListing {
  static final String COMMAND = "history.records";

  /** Asks for the first retained commits in {@code (afterTid, maxTid]}. */
  record Request(long afterTid, long maxTid, int maxCount, CommitFilter filter) {}

  /**
   * One commit.
   *
   * @param time its TID if it is from before version 0.2
   * @param clientMicros the time by its client's clock, or 0
   * @param uncachedNodeOids the changed nodes of uncached maps, which {@code oids} omits (M8)
   */
  public record Commit(
      long tid,
      CommitTime time,
      long clientMicros,
      String writer,
      String clientName,
      String label,
      byte[] metadata,
      long[] oids,
      long[] uncachedNodeOids,
      long[] addedReferences,
      long[] undoneTids) {}

  /**
   * The selected commits up to {@code lastTid}. Without a filter, none only if the range has none.
   *
   * @param floorTid the commits up to it are not retained
   * @param expiredTid no server must retain the commits up to it
   */
  public record Page(long floorTid, long expiredTid, long lastTid, List<Commit> commits) {}

  private CommitListing() {}

  public static Page fetchPage(ControlClient server, long afterTid, long maxTid, int maxCount) {
    return fetchPage(server, afterTid, maxTid, maxCount, CommitFilter.ALL);
  }

  public static Page fetchPage(
      ControlClient server, long afterTid, long maxTid, int maxCount, CommitFilter filter) {
    return Json.decode(
        server.runCommand(COMMAND, Json.encode(new Request(afterTid, maxTid, maxCount, filter))),
        Page.class);
  }

  /**
   * Returns the time of the commit {@code tid} as {@link #formatTime} does. The TID stands in for
   * it if the change log has no such commit.
   */
  public static Optional<String> fetchTime(ControlClient server, long tid) {
    List<Commit> commits = fetchPage(server, tid - 1, tid, 1).commits();
    return formatTime(commits.isEmpty() ? CommitTime.createExact(tid) : commits.getFirst().time());
  }

  /** Returns {@code time} in ISO 8601, if it is known. */
  public static Optional<String> formatTime(CommitTime time) {
    return time.isKnown()
        ? Optional.of(Tids.toInstant(time.micros()).toString())
        : Optional.empty();
  }

  static Page answerRequest(ChangeLog changeLog, long expiredTid, Request request) {
    CommitList list =
        CommitSearch.listWholeCommits(
            changeLog,
            new ListCommits(
                request.afterTid(), request.maxTid(), request.maxCount(), request.filter()));
    return new Page(
        list.floorTid(),
        expiredTid,
        list.lastTid(),
        list.commits().stream().map(CommitListing::describeCommit).toList());
  }

  private static Commit describeCommit(LoggedCommit commit) {
    CommitRecord record = commit.record();
    return new Commit(
        commit.getTid(),
        Objects.requireNonNullElse(record.getTime(), CommitTime.createExact(commit.getTid())),
        record.getClientMicros(),
        record.getWriter(),
        record.getClientName(),
        record.getLabel(),
        record.getMetadata(),
        commit.listInvalidatedOids(),
        record.getUncachedNodes(),
        record.getAddedReferences(),
        record.getUndoneTids());
  }
}
