package dev.tidemark.client.session;

import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.Message.Invalidations;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongPredicate;

/**
 * The latest batches of invalidations. They prove some conflicts before a large vote is uploaded;
 * the primary finds the rest. Summaries and evictions leave gaps, so an absent OID proves nothing
 * without {@link #coversRange}. Confined to the session's scheduler.
 */
public final class RecentInvalidations {
  /** About 0.1 s of the stream at 90,000 changed objects a second. */
  private static final int MAX_BYTES = 32 << 10;

  private static final int BATCH_OVERHEAD_BYTES = 48;

  private final Deque<Invalidations> batches = new ArrayDeque<>();
  private int sizeBytes;

  public void add(Invalidations batch) {
    batches.add(batch);
    sizeBytes += getSizeBytes(batch);
    while (sizeBytes > MAX_BYTES) {
      sizeBytes -= getSizeBytes(batches.remove());
    }
  }

  void clear() {
    batches.clear();
    sizeBytes = 0;
  }

  /** Returns whether every invalidation in {@code (afterTid, lastTid]} is here. */
  public boolean coversRange(long afterTid, long lastTid) {
    long uncoveredTid = lastTid;
    for (Invalidations batch : batches.reversed()) {
      if (uncoveredTid <= afterTid || batch.lastTid() != uncoveredTid) {
        break;
      }
      uncoveredTid = batch.previousTid();
    }
    return uncoveredTid <= afterTid;
  }

  /**
   * Returns the selected OIDs that are known to have changed after {@code tid}, with their last
   * TIDs.
   */
  public Long2LongSortedMap findChanges(long tid, LongPredicate selectedOids) {
    Long2LongSortedMap changes = new Long2LongAVLTreeMap();
    for (Invalidations batch : batches.reversed()) {
      if (batch.lastTid() <= tid) {
        break;
      }
      InvalidationRecords.decode(
          batch.records(),
          (commitTid, oid) -> {
            if (commitTid > tid && selectedOids.test(oid)) {
              changes.put(oid, Math.max(commitTid, changes.get(oid)));
            }
          });
    }
    return changes;
  }

  private static int getSizeBytes(Invalidations batch) {
    return batch.records().length + BATCH_OVERHEAD_BYTES;
  }
}
