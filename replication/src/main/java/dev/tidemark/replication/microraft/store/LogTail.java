package dev.tidemark.replication.microraft.store;

import dev.tidemark.protocol.Invariant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The newest entries, in memory: all that are uncommitted or not yet durable, and a bounded number
 * before them. The Raft thread changes it; any thread reads it.
 */
public final class LogTail {
  private static final long MIN_CACHED_BYTES = 2 << 20;
  private static final long MAX_CACHED_BYTES = 64 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  /** A ring whose size is a power of two, addressed by entry index. */
  private @Nullable Entry[] ring = new Entry[1024];

  private long baseIndex;
  private int baseTerm;
  private long lastIndex;
  private long cachedBytes;
  private CommitPoint commitPoint = CommitPoint.EMPTY;

  public synchronized long getLastIndex() {
    return lastIndex;
  }

  public synchronized CommitPoint getCommitPoint() {
    return commitPoint;
  }

  /** Returns whether the entries that are still needed come close to the cache's limit. */
  public synchronized boolean isNearlyFull() {
    return cachedBytes > MAX_CACHED_BYTES * 3 / 4;
  }

  /** Returns the highest index that has left the cache. */
  public synchronized long getBaseIndex() {
    return baseIndex;
  }

  /**
   * Returns about {@code maxBytes} of the entries from {@code firstIndex} to {@code maxIndex},
   * possibly none, or null if {@code firstIndex} has left the cache.
   */
  public synchronized @Nullable Batch getEntries(long firstIndex, long maxIndex, int maxBytes) {
    if (firstIndex <= baseIndex) {
      return null;
    }
    List<Entry> entries = new ArrayList<>();
    int bytes = 0;
    for (long i = firstIndex; i <= Math.min(maxIndex, lastIndex) && bytes < maxBytes; i++) {
      Entry entry = getEntry(i);
      entries.add(entry);
      bytes += entry.getEncodedBytes();
    }
    return new Batch(firstIndex - 1, getTerm(firstIndex - 1), commitPoint.index(), entries);
  }

  public synchronized List<Entry> getUncommittedEntries() {
    return LongStream.rangeClosed(commitPoint.index() + 1, lastIndex)
        .mapToObj(this::getEntry)
        .toList();
  }

  /** Returns the end of the log with the newest membership, committed or not. */
  synchronized CommitPoint getLatestPoint() {
    CommitPoint point = commitPoint;
    for (Entry entry : getUncommittedEntries()) {
      point = point.advanceTo(entry);
    }
    return point;
  }

  public synchronized int getTerm(long index) {
    return index == baseIndex ? baseTerm : getEntry(index).term();
  }

  synchronized void appendEntry(Entry entry) {
    Invariant.check(
        entry.index() == lastIndex + 1, "entries are appended in order", entry.index(), lastIndex);
    if (lastIndex - baseIndex == ring.length) {
      @Nullable Entry[] larger = new Entry[ring.length * 2];
      for (long i = baseIndex + 1; i <= lastIndex; i++) {
        larger[(int) (i & (larger.length - 1))] = getEntry(i);
      }
      ring = larger;
    }
    ring[getSlot(++lastIndex)] = entry;
    cachedBytes += entry.payload().length + ENTRY_OVERHEAD_BYTES;
  }

  synchronized void commitThrough(long index) {
    while (commitPoint.index() < index) {
      commitPoint = commitPoint.advanceTo(getEntry(commitPoint.index() + 1));
    }
  }

  synchronized void truncateFrom(long index) {
    Invariant.check(
        index > commitPoint.index(), "no committed entry is truncated", index, commitPoint.index());
    while (lastIndex >= index) {
      removeEntry(lastIndex);
      lastIndex--;
    }
  }

  synchronized void resetTo(CommitPoint point) {
    Arrays.fill(ring, null);
    cachedBytes = 0;
    baseIndex = point.index();
    baseTerm = point.term();
    lastIndex = point.index();
    commitPoint = point;
  }

  /** Evicts entries through {@code consumedIndex}, and others only if the cache is full. */
  synchronized void evictEntries(long consumedIndex, long durableIndex) {
    long maxIndex = Math.min(durableIndex, commitPoint.index());
    while (baseIndex < maxIndex
        && cachedBytes > (baseIndex < consumedIndex ? MIN_CACHED_BYTES : MAX_CACHED_BYTES)) {
      baseTerm = getTerm(baseIndex + 1);
      removeEntry(baseIndex + 1);
      baseIndex++;
    }
  }

  private void removeEntry(long index) {
    cachedBytes -= getEntry(index).payload().length + ENTRY_OVERHEAD_BYTES;
    ring[getSlot(index)] = null;
  }

  private Entry getEntry(long index) {
    Invariant.check(
        index > baseIndex && index <= lastIndex, "the entry is cached", index, lastIndex);
    return Objects.requireNonNull(ring[getSlot(index)]);
  }

  private int getSlot(long index) {
    return (int) (index & (ring.length - 1));
  }
}
