package dev.tidemark.server.state;

import dev.tidemark.base.HeapShare;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.Message.Invalidations;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The newest invalidations, in memory and already encoded. Appending here publishes a commit (I2):
 * no client can learn of a TID before {@link #getLastTid} covers it. Thread-safe.
 *
 * <p>The records are contiguous, so any batch is one copy. When the buffer fills, its older half is
 * dropped; a cursor behind the rest reads the durable change log.
 */
public final class ChangeTail {
  private static final int MIN_RECORD_BYTES = 10;

  private final byte[] records;

  /** Record {@code i} has {@code tids[i]} and ends at {@code ends[i]}. Index 0 is the floor. */
  private final long[] tids;

  private final int[] ends;
  private int lastIndex;
  private volatile long lastTid;

  /** Cursors move in step, so consecutive reads usually share this batch. */
  private @Nullable Invalidations lastBatch;

  public ChangeTail(long lastTid, int capacityBytes) {
    this.records = new byte[capacityBytes];
    this.tids = new long[capacityBytes / MIN_RECORD_BYTES + 1];
    this.ends = new int[tids.length];
    this.tids[0] = lastTid;
    this.lastTid = lastTid;
  }

  /** Returns the capacity, up to {@code requestedBytes}, that fits a heap of {@code heapBytes}. */
  public static int computeCapacity(int requestedBytes, long heapBytes) {
    long recordCount =
        HeapShare.CHANGE_TAIL.getBytes(heapBytes) / (MIN_RECORD_BYTES + Long.BYTES + Integer.BYTES);
    return (int) Math.min(requestedBytes, recordCount * MIN_RECORD_BYTES);
  }

  public long getLastTid() {
    return lastTid;
  }

  synchronized void append(long tid, byte[] record) {
    if (record.length > records.length / 2) {
      lastIndex = 0;
    } else {
      if (ends[lastIndex] + record.length > records.length) {
        dropOlderHalf();
      }
      System.arraycopy(record, 0, records, ends[lastIndex], record.length);
      ends[lastIndex + 1] = ends[lastIndex] + record.length;
      lastIndex++;
    }
    tids[lastIndex] = tid;
    lastTid = tid;
  }

  /**
   * Returns about {@code maxBytes} of the records after {@code afterTid}, which is below {@link
   * #getLastTid}, or null if they are no longer in memory. A batch above {@link
   * InvalidationRecords#MAX_BATCH_BYTES} is one record, if {@code maxBytes} is below that.
   */
  public synchronized @Nullable Invalidations read(long afterTid, int maxBytes) {
    Invalidations batch = lastBatch;
    if (batch != null && batch.previousTid() == afterTid && batch.lastTid() == lastTid) {
      return batch;
    }
    if (afterTid < tids[0]) {
      return null;
    }
    int found = Arrays.binarySearch(tids, 0, lastIndex + 1, afterTid);
    int first = found >= 0 ? found : -found - 2;
    int last = findFirstEndingAtOrAfter(ends[first] + maxBytes);
    if (ends[last] - ends[first] > InvalidationRecords.MAX_BATCH_BYTES && last > first + 1) {
      last--;
    }
    batch =
        new Invalidations(
            afterTid, tids[last], Arrays.copyOfRange(records, ends[first], ends[last]));
    lastBatch = batch;
    return batch;
  }

  private void dropOlderHalf() {
    int floor = findFirstEndingAtOrAfter(records.length / 2);
    int droppedBytes = ends[floor];
    System.arraycopy(records, droppedBytes, records, 0, ends[lastIndex] - droppedBytes);
    lastIndex -= floor;
    for (int index = 0; index <= lastIndex; index++) {
      tids[index] = tids[floor + index];
      ends[index] = ends[floor + index] - droppedBytes;
    }
  }

  private int findFirstEndingAtOrAfter(int offset) {
    if (offset >= ends[lastIndex]) {
      return lastIndex;
    }
    int found = Arrays.binarySearch(ends, 0, lastIndex + 1, offset);
    return found >= 0 ? found : -found - 1;
  }
}
