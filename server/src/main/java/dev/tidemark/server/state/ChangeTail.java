package dev.tidemark.server.state;

import dev.tidemark.base.HeapShare;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.Message.Invalidations;
import java.util.Arrays;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * The newest invalidations, in memory and already encoded. Appending here publishes a commit (I2):
 * no client can learn of a TID before {@link #getLastTid} covers it. One thread appends, and any
 * thread reads.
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

  /**
   * Held while records move. An append only writes beyond {@link #lastIndex}, and takes no lock.
   */
  private final StampedLock moveLock = new StampedLock();

  private volatile int lastIndex;
  private volatile long lastTid;

  /** Cursors that move in step share this batch. Batches are immutable, so races are harmless. */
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

  void append(long tid, byte[] record) {
    if (record.length > records.length / 2) {
      moveRecords(() -> dropAllRecords(tid));
    } else {
      if (ends[lastIndex] + record.length > records.length) {
        moveRecords(this::dropOlderHalf);
      }
      int index = lastIndex + 1;
      System.arraycopy(record, 0, records, ends[index - 1], record.length);
      ends[index] = ends[index - 1] + record.length;
      tids[index] = tid;
      lastIndex = index;
    }
    lastTid = tid;
  }

  /**
   * Returns about {@code maxBytes} of the records after {@code afterTid}, which is below {@link
   * #getLastTid}, or null if they are no longer in memory. A batch above {@link
   * InvalidationRecords#MAX_BATCH_BYTES} is one record, if {@code maxBytes} is below that.
   */
  public @Nullable Invalidations read(long afterTid, int maxBytes) {
    Invalidations batch = lastBatch;
    if (batch != null && batch.previousTid() == afterTid && batch.lastTid() == lastTid) {
      return batch;
    }
    long stamp = moveLock.readLock();
    try {
      // The arrays may already have records that are not published.
      long publishedTid = lastTid;
      if (afterTid < tids[0]) {
        return null;
      }
      int endIndex = findLastAtOrBefore(publishedTid, lastIndex);
      int first = findLastAtOrBefore(afterTid, endIndex);
      int last = findFirstEndingAtOrAfter(ends[first] + maxBytes, endIndex);
      if (ends[last] - ends[first] > InvalidationRecords.MAX_BATCH_BYTES && last > first + 1) {
        last--;
      }
      batch =
          new Invalidations(
              afterTid, tids[last], Arrays.copyOfRange(records, ends[first], ends[last]));
    } finally {
      moveLock.unlockRead(stamp);
    }
    lastBatch = batch;
    return batch;
  }

  private void moveRecords(Runnable move) {
    long stamp = moveLock.writeLock();
    try {
      move.run();
    } finally {
      moveLock.unlockWrite(stamp);
    }
  }

  private void dropAllRecords(long floorTid) {
    tids[0] = floorTid;
    lastIndex = 0;
  }

  private void dropOlderHalf() {
    int floor = findFirstEndingAtOrAfter(records.length / 2, lastIndex);
    int keptCount = lastIndex - floor;
    int droppedBytes = ends[floor];
    System.arraycopy(records, droppedBytes, records, 0, ends[lastIndex] - droppedBytes);
    for (int index = 0; index <= keptCount; index++) {
      tids[index] = tids[floor + index];
      ends[index] = ends[floor + index] - droppedBytes;
    }
    lastIndex = keptCount;
  }

  /** Searches backward from {@code endIndex} in growing steps, since most cursors are near it. */
  private int findLastAtOrBefore(long tid, int endIndex) {
    int startIndex = endIndex;
    for (int step = 1; startIndex > 0 && tids[startIndex] > tid; step *= 2) {
      startIndex = Math.max(0, startIndex - step);
    }
    int found = Arrays.binarySearch(tids, startIndex, endIndex + 1, tid);
    return found >= 0 ? found : -found - 2;
  }

  private int findFirstEndingAtOrAfter(int offset, int endIndex) {
    if (offset >= ends[endIndex]) {
      return endIndex;
    }
    int found = Arrays.binarySearch(ends, 0, endIndex + 1, offset);
    return found >= 0 ? found : -found - 1;
  }
}
