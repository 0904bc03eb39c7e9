package dev.tidemark.client.session;

import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.cache.ObjectCache;
import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.ImportMarker;
import dev.tidemark.protocol.InvalidationReader;
import dev.tidemark.protocol.Message.ChangeSummary;
import dev.tidemark.protocol.Message.Invalidations;
import java.nio.BufferUnderflowException;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies the invalidation stream to the cache and publishes how far it has come (I4, I5). The
 * session's scheduler writes; any thread may read the TID and the generation.
 *
 * <p>Every range that a batch ends is closed before the volatile write of its last TID. A reader
 * that took its snapshot from that write therefore sees the closed ranges, and a reader with an
 * older snapshot is right with or without them.
 */
public final class Watermark {

  public final RecentInvalidations recent = new RecentInvalidations();
  private final ObjectCache cache;
  private final SessionObserver observer;
  private final Counters counters;
  private final OidPool oidPool;
  private final long[] decodedOids = new long[Long.SIZE];
  private final long[] decodedTids = new long[decodedOids.length];
  private volatile long tid;
  private volatile Generation generation = new Generation(0);
  private volatile @Nullable UUID databaseId;
  private @Nullable UUID epochId;
  private @Nullable SummaryApplier summary;

  Watermark(ObjectCache cache, SessionObserver observer, Counters counters, OidPool oidPool) {
    this.oidPool = oidPool;
    this.cache = cache;
    this.observer = observer;
    this.counters = counters;
    HistoryPosition recovered = cache.getRecoveredPosition();
    if (recovered != null) {
      moveTo(recovered);
    }
  }

  public long getTid() {
    return tid;
  }

  public Generation getGeneration() {
    return generation;
  }

  public @Nullable UUID getDatabaseId() {
    return databaseId;
  }

  /** Returns how far the cache is valid, or null before the first handshake of an empty cache. */
  @Nullable HistoryPosition getPosition() {
    UUID database = databaseId;
    return database == null || epochId == null ? null : new HistoryPosition(database, epochId, tid);
  }

  /** Makes the cache claim nothing about later TIDs, which the next server's history may lack. */
  @Nullable HistoryPosition prepareHandshake() {
    summary = null;
    cache.clampTo(tid);
    return getPosition();
  }

  void applyInvalidations(Invalidations batch, PendingFills fills) {
    checkContinuity(batch.previousTid(), batch.lastTid());
    try {
      epochId = applyRecords(batch, fills);
    } catch (BufferUnderflowException | IllegalArgumentException e) {
      throw new ProtocolViolation(
          String.format("malformed invalidations after TID %s: %s", tid, e));
    }
    tid = batch.lastTid();
    recent.add(batch);
    observer.onInvalidations(batch);
  }

  void applySummaryPart(ChangeSummary part) {
    checkContinuity(part.previousTid(), part.lastTid());
    if (summary == null) {
      summary = new SummaryApplier(cache, tid);
    }
    summary.applyPart(part.oids());
    if (part.last()) {
      summary = null;
      epochId = part.epochId();
      tid = part.lastTid();
      observer.onSummary(part.previousTid(), part.lastTid());
    }
  }

  /**
   * Discards the cache and continues at {@code position}. The generation ends first, so a lookup
   * that finds an entry of the new history also finds that its transaction has failed. {@code
   * cluster} and {@code position} may be null only before the first welcome.
   */
  void reset(
      @Nullable ClusterIdentity cluster,
      @Nullable HistoryPosition position,
      Supplier<TidemarkException> transactionFailure) {
    if (databaseId != null) {
      counters.cacheResets.increment();
    }
    generation.end(transactionFailure);
    cache.clear();
    if (position != null) {
      moveTo(position);
    }
    startGeneration(cluster);
  }

  /**
   * Keeps the cache for {@code successor}, whose history contains the watermark. The generation
   * still ends: its OIDs and commits in flight may be lost with the old cluster.
   */
  void followCluster(ClusterIdentity successor, Supplier<TidemarkException> transactionFailure) {
    generation.end(transactionFailure);
    startGeneration(successor);
  }

  private void startGeneration(@Nullable ClusterIdentity cluster) {
    recent.clear();
    Generation next = new Generation(generation.getNumber() + 1);
    if (cluster != null) {
      next.bindCluster(cluster);
    }
    generation = next;
    observer.onReset(generation.getNumber(), tid);
  }

  private void moveTo(HistoryPosition position) {
    databaseId = position.databaseId();
    epochId = position.epochId();
    tid = position.tid();
  }

  private void checkContinuity(long previousTid, long lastTid) {
    if (previousTid != tid || lastTid < previousTid) {
      throw new ProtocolViolation(
          String.format(
              "invalidations (%s, %s] do not follow the watermark %s", previousTid, lastTid, tid));
    }
  }

  /** Returns the epoch after the batch. */
  private @Nullable UUID applyRecords(Invalidations batch, PendingFills fills) {
    UUID lastEpochId = epochId;
    KnownTids knownTids = generation.getKnownTids();
    InvalidationReader reader = new InvalidationReader(batch.records());
    int decodedCount = 0;
    while (reader.advanceToRecord()) {
      long recordTid = reader.getTid();
      if (reader.getStartedEpochId() != null) {
        lastEpochId = reader.getStartedEpochId();
        continue;
      }
      if (recordTid <= batch.previousTid() || recordTid > batch.lastTid()) {
        throw new IllegalArgumentException("TID " + recordTid + " is outside its batch");
      }
      while (reader.hasOid()) {
        long oid = reader.readOid();
        if (oid == ImportMarker.OID) {
          // The import has claimed the OIDs of its source, which may include the pool's.
          oidPool.clear();
        }
        decodedOids[decodedCount] = oid;
        decodedTids[decodedCount] = recordTid;
        if (++decodedCount == decodedOids.length) {
          applyDecoded(decodedCount, fills);
          decodedCount = 0;
        }
      }
      if (knownTids != null) {
        knownTids.addTid(recordTid);
      }
    }
    applyDecoded(decodedCount, fills);
    return lastEpochId;
  }

  /** Nearly every OID is neither cached nor awaited, so filters reject them in bulk. */
  private void applyDecoded(int count, PendingFills fills) {
    long mask =
        cache.findPossiblyOpen(decodedOids, count) | fills.findPossiblyPending(decodedOids, count);
    for (; mask != 0; mask &= mask - 1) {
      int index = Long.numberOfTrailingZeros(mask);
      cache.invalidate(decodedOids[index], decodedTids[index]);
      fills.noteInvalidation(decodedOids[index], decodedTids[index]);
    }
    counters.invalidatedOids.add(count);
  }
}
