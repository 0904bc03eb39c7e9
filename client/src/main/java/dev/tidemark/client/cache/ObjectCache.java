package dev.tidemark.client.cache;

import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.ClusterLineage;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Version;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Versions of objects with their validity ranges (I1). A closed range is a fact; an open one means
 * "current through the watermark", which the caller keeps.
 *
 * <p><b>Lookups</b> take no lock and may run on any thread. Their {@code snapshotTid} must be at
 * most a watermark that was read earlier with acquire ordering (I4). Any lookup may miss. One that
 * overlaps {@link #clear} may return a version of either history, so the caller checks afterwards
 * that its history is still current.
 *
 * <p><b>All other methods</b> belong to one writer thread, the connection's event loop, and none of
 * them but {@link #close} waits for the disk.
 */
public interface ObjectCache extends AutoCloseable {
  /** The result of {@link #getStartTid} for a miss. */
  long MISS = -1;

  /** Cached versions with their envelopes' checksums, or 0 for an absence. */
  record Sample(long[] oids, long[] startTids, int[] checksums) {}

  /**
   * Returns a verified copy of the version or absence at {@code snapshotTid}, or null. Hit or miss,
   * it counts as an access for eviction.
   */
  @Nullable Version get(long oid, long snapshotTid);

  /**
   * Like {@link #get}, but pins the bytes instead of copying them where they are in memory. The
   * caller closes the result promptly, because a pin can prevent installs.
   */
  @Nullable PinnedVersion pin(long oid, long snapshotTid);

  /**
   * Returns the {@code startTid} of the version or absence at {@code snapshotTid}, or {@link
   * #MISS}, from the index alone. A hit counts as an access.
   */
  long getStartTid(long oid, long snapshotTid);

  /** Returns whether the index has an entry at {@code snapshotTid}. Does not count as an access. */
  boolean contains(long oid, long snapshotTid);

  /** Returns the form, plain or compressed, in which an intact {@code envelope} is best cached. */
  byte[] convertEnvelope(long oid, byte[] envelope);

  /**
   * Adds a version whose envelope is intact and whose range already reflects every applied
   * invalidation (I3). The cache may decline it.
   */
  void install(Version version);

  /**
   * Makes eviction prefer to keep the present and the later versions of {@code oid}, until {@link
   * #ageRetention} has been called seven times.
   */
  void retainObject(long oid);

  void ageRetention();

  /** Returns the space that retained objects may take. */
  long getRetentionBytes();

  /** Closes at {@code tid} each open entry of {@code oid} that starts below {@code tid}. */
  void invalidate(long oid, long tid);

  /**
   * Returns a mask in which bit {@code i} is clear only if {@code oids[i]} has no open entry, and
   * so needs no {@link #invalidate}. {@code count} is at most 64.
   */
  long findPossiblyOpen(long[] oids, int count);

  /**
   * Passes the OID of each open entry to {@code action}, in no particular order. It scans the whole
   * index.
   */
  void forEachOpenOid(LongConsumer action);

  /** Drops entries that start above {@code watermark} and ends closed ones by the TID after it. */
  void clampTo(long watermark);

  /** Drops every entry and the stored checkpoint. */
  void clear();

  /** Returns up to {@code maxCount} random entries that are valid at {@code snapshotTid}. */
  CompletableFuture<Sample> takeSample(long snapshotTid, int maxCount);

  /** Returns the position of the checkpoint from which this cache was opened, or null. */
  @Nullable HistoryPosition getRecoveredPosition();

  /** Returns the cluster in whose history that position was, or null. */
  @Nullable UUID getRecoveredClusterId();

  /**
   * Returns the last position in that cluster which any cache of the directory had stored, or null.
   */
  @Nullable HistoryPosition findSeenPosition(UUID clusterId);

  /**
   * Returns the cluster in use, or before that the last one of this cache's directory, or null.
   *
   * @param databaseId the database that the client names, or null for any
   */
  @Nullable ClusterLineage findLineage(@Nullable UUID databaseId);

  /**
   * Notes the cluster in use. For a new one, it syncs one small file in the background, ahead of
   * any later checkpoint. The result completes when that write has ended, also if it has failed.
   */
  CompletableFuture<?> recordCluster(ClusterIdentity cluster);

  /**
   * Stores the index in the background. Every invalidation up to {@code position} must have been
   * applied. The result, completed on a background thread, tells whether it was stored. The cache
   * may defer a costly checkpoint to a later call or to {@link #close}.
   */
  CompletableFuture<Boolean> checkpoint(HistoryPosition position);

  /** May be called on any thread. */
  CacheUsage getUsage();

  /**
   * Waits for background work, including a last {@link #checkpoint}, and releases memory, files and
   * the slot. Any thread may call it once the writer has stopped. Later lookups miss.
   */
  @Override
  void close();
}
