package dev.tidemark.server.admin;

import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.CommitTime;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.Tids;
import dev.tidemark.server.command.Json;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.transport.control.ControlClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/** Lists commits with their records from the change log, in pages, for the command line. */
public final class CommitListing {
  static final String COMMAND = "history.records";
  private static final int PAGE_BYTES = 256 << 10;

  /** Asks for the first retained commits in {@code (afterTid, maxTid]}. */
  record Request(long afterTid, long maxTid, int maxCount) {}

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
      String clientName,
      String label,
      byte[] metadata,
      long[] oids,
      long[] uncachedNodeOids,
      long[] addedReferences) {}

  /**
   * Some commits; none if the range has none.
   *
   * @param floorTid the commits up to it are not retained
   * @param expiredTid no server must retain the commits up to it
   */
  public record Page(long floorTid, long expiredTid, List<Commit> commits) {}

  private CommitListing() {}

  public static Page fetchPage(ControlClient server, long afterTid, long maxTid, int maxCount) {
    return Json.decode(
        server.runCommand(COMMAND, Json.encode(new Request(afterTid, maxTid, maxCount))),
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
    long floorTid = changeLog.getExactFloorTid();
    List<Commit> commits = new ArrayList<>();
    AtomicLong sizeBytes = new AtomicLong();
    boolean retained =
        changeLog.visitCommits(
            Math.max(floorTid, request.afterTid()),
            request.maxTid(),
            commit -> {
              commits.add(describeCommit(commit));
              int commitBytes = commit.invalidation().length + commit.record().getBytes().length;
              return sizeBytes.addAndGet(commitBytes) < PAGE_BYTES
                  && commits.size() < request.maxCount();
            });
    // A failed read has raised the floor.
    return retained
        ? new Page(floorTid, expiredTid, commits)
        : answerRequest(changeLog, expiredTid, request);
  }

  private static Commit describeCommit(ChangeLog.Commit commit) {
    LongStream.Builder oids = LongStream.builder();
    InvalidationRecords.decode(commit.invalidation(), (_, oid) -> oids.add(oid));
    CommitRecord record = commit.record();
    return new Commit(
        commit.tid(),
        Objects.requireNonNullElse(record.getTime(), CommitTime.createExact(commit.tid())),
        record.getClientMicros(),
        record.getClientName(),
        record.getLabel(),
        record.getMetadata(),
        oids.build().toArray(),
        record.getUncachedNodes(),
        record.getAddedReferences());
  }
}
