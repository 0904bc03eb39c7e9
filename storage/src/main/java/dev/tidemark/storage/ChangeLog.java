package dev.tidemark.storage;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Invalidations;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The durable sequence of invalidations, which also records each commit's {@link CommitRecord}, and
 * its ID and so its outcome. Its recovery and threading rules are those of {@link ObjectStore},
 * with {@link #append} as the single writer. Reads may wait for the disk, and see every append that
 * has returned.
 */
public interface ChangeLog extends ChangeAppender, AutoCloseable {
  /**
   * A position in a superset of the OIDs that changed after some TID, up to {@link #lastTid}. It is
   * immutable and holds none of the OIDs.
   */
  interface Summary {
    long lastTid();

    /**
     * Returns the next parts: at least one, and usually at most 2 MiB. Returns null if their data
     * has been discarded or is damaged; a new summary then avoids that data.
     */
    @Nullable List<SummaryPart> readParts();
  }

  /**
   * One part of a {@link Summary}.
   *
   * @param oids a shared array of at most 32 KiB, as in {@link Message.ChangeSummary#oids}
   * @param remainder the position after this part, or null if it is the last
   */
  record SummaryPart(byte[] oids, @Nullable Summary remainder) {}

  /**
   * One commit of the log.
   *
   * @param invalidation one of the {@link InvalidationRecords}
   */
  record Commit(long tid, CommitId commitId, byte[] invalidation, CommitRecord record) {}

  /** Returns the lowest {@code afterTid} that {@link #read} accepts. */
  long getExactFloorTid();

  /** Returns the lowest {@code afterTid} from which summaries and records reach the end. */
  long getSummaryFloorTid();

  /**
   * Returns the first records in {@code (afterTid, maxTid]}: about {@code maxBytes}, and at least
   * one if there is any. Returns null if {@code afterTid} is below the exact floor.
   */
  @Nullable Invalidations read(long afterTid, long maxTid, int maxBytes);

  /**
   * Like {@link #read}, but from another server's log. Returns null if none has the records.
   *
   * @throws dev.tidemark.transport.control.ControlException if one that may have them is
   *     unavailable
   */
  default @Nullable Invalidations readFromPeers(long afterTid, long maxTid, int maxBytes) {
    return null;
  }

  /** Returns the record of the commit {@code tid}, or null if this log has no such commit. */
  default @Nullable CommitRecord findRecord(long tid) {
    List<CommitRecord> records = new ArrayList<>(1);
    var _ = visitCommits(tid - 1, tid, commit -> records.add(commit.record()));
    return records.isEmpty() ? null : records.getFirst();
  }

  /** Like {@link #findRecord}, but from other servers' logs, as {@link #readFromPeers} reads. */
  default @Nullable CommitRecord findRecordOnPeers(long tid) {
    return null;
  }

  /**
   * Answers {@code request} from the other server whose log reaches back furthest, or from the
   * first that has the whole range. Returns null without peers. It throws as {@link #readFromPeers}
   * does.
   */
  default Message.@Nullable CommitList listCommitsOnPeers(Message.ListCommits request) {
    return null;
  }

  /**
   * Passes the commits in {@code (afterTid, maxTid]} to {@code visitor} in TID order, until it
   * returns false.
   *
   * @return false if a commit that was due is discarded or damaged; earlier ones may have been
   *     visited
   */
  boolean visitCommits(long afterTid, long maxTid, Predicate<Commit> visitor);

  /**
   * Returns a summary with {@code afterTid < lastTid <= maxTid} if the exact records are gone or
   * much larger. Returns null if the caller should {@link #read}, or if nothing is retained. It
   * never waits for the disk.
   */
  @Nullable Summary readSummary(long afterTid, long maxTid);

  /**
   * Returns the TID of the commit with this ID, 0 if there is none, or -1 if records after its
   * {@code baseTid} have been discarded.
   */
  long findCommit(CommitId commitId);

  /**
   * Builds the summaries that are due, then discards records up to {@code exactTid} and summaries
   * up to {@code summaryTid}. One background thread calls it every few seconds.
   */
  void compact(long exactTid, long summaryTid);

  /** See {@link ObjectStore#sync}. */
  void sync();

  /** See {@link ObjectStore#exportTo}. */
  void exportTo(Path directory);

  @Override
  void close();
}
