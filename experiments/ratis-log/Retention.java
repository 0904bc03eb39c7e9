package dev.tidemark.replication.ratis;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** Decides how far the log may be purged. Thread-safe. */
final class Retention {
  private static final int SAMPLES_PER_RETAINED_RANGE = 64;

  private final long retainedBytes;

  /** The bytes applied by this process up to some indexes. */
  private final NavigableMap<Long, Long> bytesByIndex = new TreeMap<>();

  private final List<Long> heldIndexes = new ArrayList<>();
  private long appliedBytes;
  private long nextSampleBytes;

  Retention(long retainedBytes) {
    this.retainedBytes = retainedBytes;
  }

  synchronized void recordEntry(long index, int entryBytes) {
    appliedBytes += entryBytes;
    if (appliedBytes >= nextSampleBytes) {
      bytesByIndex.put(index, appliedBytes);
      nextSampleBytes = appliedBytes + retainedBytes / SAMPLES_PER_RETAINED_RANGE;
    }
  }

  synchronized Runnable retainFrom(long index) {
    heldIndexes.add(index);
    AtomicBoolean released = new AtomicBoolean();
    return () -> {
      if (!released.getAndSet(true)) {
        release(index);
      }
    };
  }

  /** Returns the last index that may be purged, or -1. */
  synchronized long getPurgeIndex(long checkpointIndex) {
    Map.Entry<Long, Long> checkpoint = bytesByIndex.floorEntry(checkpointIndex);
    long purgeIndex = -1;
    while (checkpoint != null
        && !bytesByIndex.isEmpty()
        && bytesByIndex.firstKey() <= checkpointIndex
        && checkpoint.getValue() - bytesByIndex.firstEntry().getValue() >= retainedBytes) {
      purgeIndex = bytesByIndex.pollFirstEntry().getKey();
    }
    for (long heldIndex : heldIndexes) {
      purgeIndex = Math.min(purgeIndex, heldIndex - 1);
    }
    return purgeIndex;
  }

  private synchronized void release(Long index) {
    heldIndexes.remove(index);
  }
}
