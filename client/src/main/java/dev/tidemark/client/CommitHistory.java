package dev.tidemark.client;

import dev.tidemark.protocol.CommitFilter;
import java.time.Instant;
import java.util.stream.Stream;

/**
 * The database's past: commits from the change log, and versions down to the horizon. Thread-safe.
 * Its streams are lazy, belong to one thread, and put nothing into the cache.
 */
public interface CommitHistory {
  /** Returns the oldest snapshot that can be read. It rises as history is reclaimed. */
  long getHorizonTid();

  /**
   * Returns the commits in {@code (afterTid, maxTid]} that {@code filter} selects, oldest first. A
   * server reads the change log of the whole range. The stream throws {@link
   * SnapshotTooOldException} if that no longer reaches back to {@code afterTid}.
   *
   * @throws IllegalArgumentException if {@code maxTid} is above the database's last TID
   */
  Stream<CommitSummary> listCommits(long afterTid, long maxTid, CommitFilter filter);

  /**
   * Returns the commits that {@code filter} selects, newest first. The stream starts with the
   * latest one, and ends where the change log has expired. If every server has lost unexpired
   * records above the horizon, it throws {@link SnapshotTooOldException} there.
   */
  Stream<CommitSummary> listLatestCommits(CommitFilter filter);

  /** Like {@link #listLatestCommits(CommitFilter)}, for the commits up to {@code maxTid}. */
  Stream<CommitSummary> listLatestCommits(long maxTid, CommitFilter filter);

  /**
   * Returns the versions and deletions of an object, newest first, as far as they are retained.
   * Each takes two round trips.
   */
  Stream<ObjectRevision> listRevisions(long oid);

  /**
   * Returns the retained writes of {@code key}, newest first. A server searches the change log, so
   * the time grows with the age of the last result that is read.
   *
   * @throws IllegalArgumentException from the stream, for a map of an indexed collection
   */
  Stream<EntryRevision> listRevisions(MapHandle map, byte[] key);

  /**
   * Returns the snapshot with the commits that are dated up to {@code time} by the cluster's clock.
   *
   * @throws SnapshotTooOldException if the change log no longer reaches back to {@code time}
   * @throws AmbiguousTimeException if a commit next to {@code time} has no time, or two on
   *     different sides of it (on a standalone server, one may be its client's), or if the times
   *     run backward across it
   */
  long findTidAt(Instant time);

  /**
   * Gives up the versions that only snapshots below {@code horizonTid} read, and with them the undo
   * of earlier commits. It needs the role {@code admin}. The servers then reclaim their space.
   *
   * @return the new horizon. It is lower while a snapshot below {@code horizonTid} is open, and for
   *     {@code history.pin_grace} afterwards; call again to continue
   */
  long trimHistory(long horizonTid);
}
