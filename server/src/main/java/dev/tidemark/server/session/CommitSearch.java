package dev.tidemark.server.session;

import dev.tidemark.protocol.CommitFilter;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.CommitRecord.Field;
import dev.tidemark.protocol.LoggedCommit;
import dev.tidemark.protocol.Message.CommitList;
import dev.tidemark.protocol.Message.ListCommits;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.tree.WriteSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** One bounded scan of the change log for the commits that a filter selects. It reads the disk. */
public final class CommitSearch {
  private static final int MAX_REPLY_BYTES = 256 << 10;

  /** About 20 ms of work, after which other reads of the change log get their turn. */
  private static final int MAX_SCANNED_BYTES = 8 << 20;

  private final ListCommits request;
  private final CommitFilter filter;
  private final LongSet oids;
  private final List<LoggedCommit> commits = new ArrayList<>();
  private long replyBytes;
  private long scannedBytes;
  private long lastTid;

  private CommitSearch(ListCommits request) {
    this.request = request;
    this.filter = request.filter();
    this.oids = new LongOpenHashSet(filter.oids());
    this.lastTid = request.maxTid();
  }

  /**
   * The records of the result have their details, client's time, write set and added references.
   */
  public static CommitList listCommits(ChangeLog changeLog, ListCommits request) {
    return search(
        changeLog,
        request,
        record ->
            record
                .selectDetails()
                .withFields(
                    record.selectFields(
                        Field.CLIENT_TIME, Field.WRITE_SET, Field.ADDED_REFERENCES)));
  }

  /** Like {@link #listCommits}, with the whole records. */
  public static CommitList listWholeCommits(ChangeLog changeLog, ListCommits request) {
    return search(changeLog, request, record -> record);
  }

  private static CommitList search(
      ChangeLog changeLog, ListCommits request, UnaryOperator<CommitRecord> projection) {
    while (true) {
      long floorTid = changeLog.getExactFloorTid();
      long afterTid = Math.max(floorTid, request.afterTid());
      CommitSearch search = new CommitSearch(request);
      // A failed visit has raised the floor.
      if (afterTid >= request.maxTid()
          || changeLog.visitCommits(
              afterTid, request.maxTid(), commit -> search.visitCommit(commit, projection))) {
        return new CommitList(floorTid, search.lastTid, search.commits);
      }
    }
  }

  private boolean visitCommit(ChangeLog.Commit commit, UnaryOperator<CommitRecord> projection) {
    LoggedCommit logged = new LoggedCommit(commit.invalidation(), commit.record());
    scannedBytes += logged.getSizeBytes();
    if (matchesDetails(commit.record()) && (oids.isEmpty() || matchesOids(logged))) {
      commits.add(new LoggedCommit(commit.invalidation(), projection.apply(commit.record())));
      replyBytes += commits.getLast().getSizeBytes();
    }
    boolean continues =
        commits.size() < request.maxCount()
            && replyBytes < MAX_REPLY_BYTES
            && scannedBytes < MAX_SCANNED_BYTES;
    if (!continues) {
      lastTid = commit.tid();
    }
    return continues;
  }

  private boolean matchesDetails(CommitRecord record) {
    return (filter.label() == null || filter.label().equals(record.getLabel()))
        && (filter.writer() == null || filter.writer().equals(record.getWriter()))
        && (filter.clientName() == null || filter.clientName().equals(record.getClientName()));
  }

  private boolean matchesOids(LoggedCommit commit) {
    WriteSet writeSet = WriteSet.decode(commit, oids::contains);
    byte[] key = filter.key();
    if (key != null) {
      return writeSet.maps().stream().anyMatch(map -> map.findKey(key) != null);
    }
    return !writeSet.maps().isEmpty()
        || containsAny(commit.listInvalidatedOids())
        || (filter.includesReferences() && containsAny(commit.record().getAddedReferences()));
  }

  private boolean containsAny(long[] candidateOids) {
    for (long oid : candidateOids) {
      if (oids.contains(oid)) {
        return true;
      }
    }
    return false;
  }
}
