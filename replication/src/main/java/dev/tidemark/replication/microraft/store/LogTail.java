package dev.tidemark.replication.microraft.store;

import dev.tidemark.base.ArrayPadding;
import dev.tidemark.base.HeapShare;
import dev.tidemark.base.Invariant;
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
  private static final long MAX_BACKLOG_BYTES = 48 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private final long heapBytes;
  private final long capacityBytes;
  private final EvictedBacklog evictedBacklog = new EvictedBacklog();

  /** A ring whose size is a power of two, addressed by entry index. */
  private @Nullable Entry[] ring = new Entry[1024];

  private long baseIndex;
  private int baseTerm;
  private long lastIndex;
  private long cachedBytes;
  private long paddingBytes;
  private CommitPoint commitPoint = CommitPoint.EMPTY;

  /** That of the last committed command, or the point of the last reset. */
  private CommitPoint commandPoint = CommitPoint.EMPTY;

  /** Caches up to the {@link HeapShare#LOG_TAIL} of {@code heapBytes}. */
  LogTail(long heapBytes) {
    this.heapBytes = heapBytes;
    capacityBytes = HeapShare.LOG_TAIL.getBytes(heapBytes);
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  public synchronized long getLastIndex() {
    return lastIndex;
  }

  public synchronized CommitPoint getCommitPoint() {
    return commitPoint;
  }

  /**
   * Returns a recent commit point, from {@code minIndex} on, for a member that copies the state. A
   * state has the index of its last command, so it reaches a later point only with the next commit,
   * which may need that member.
   */
  public synchronized CommitPoint selectCopyPoint(long minIndex) {
    return commandPoint.index() >= minIndex ? commandPoint : commitPoint;
  }

  /**
   * Returns whether the unconsumed entries, cached or evicted, exceed {@link #MAX_BACKLOG_BYTES}.
   */
  public synchronized boolean exceedsBacklogLimit() {
    return cachedBytes + evictedBacklog.getTotalBytes() > MAX_BACKLOG_BYTES;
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
    cachedBytes += getSizeBytes(entry);
    paddingBytes += computePaddingBytes(entry);
  }

  synchronized void commitThrough(long index) {
    while (commitPoint.index() < index) {
      Entry entry = getEntry(commitPoint.index() + 1);
      commitPoint = commitPoint.advanceTo(entry);
      if (entry.kind() == Entry.Kind.COMMAND) {
        commandPoint = commitPoint;
      }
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
    paddingBytes = 0;
    evictedBacklog.removeEntriesThrough(Long.MAX_VALUE);
    baseIndex = point.index();
    baseTerm = point.term();
    lastIndex = point.index();
    commitPoint = point;
    commandPoint = point;
  }

  /** Evicts entries through {@code consumedIndex}, and others only if the cache is full. */
  synchronized void evictEntries(long consumedIndex, long durableIndex) {
    long maxIndex = Math.min(durableIndex, commitPoint.index());
    while (baseIndex < maxIndex
        && (cachedBytes + paddingBytes > capacityBytes
            || (baseIndex < consumedIndex && cachedBytes > MIN_CACHED_BYTES))) {
      if (baseIndex >= consumedIndex) {
        evictedBacklog.addEntry(baseIndex + 1, getSizeBytes(getEntry(baseIndex + 1)));
      }
      baseTerm = getTerm(baseIndex + 1);
      removeEntry(baseIndex + 1);
      baseIndex++;
    }
    evictedBacklog.removeEntriesThrough(consumedIndex);
  }

  private static int getSizeBytes(Entry entry) {
    return entry.payload().length + ENTRY_OVERHEAD_BYTES;
  }

  private long computePaddingBytes(Entry entry) {
    return ArrayPadding.computeBytes(entry.payload().length, heapBytes);
  }

  private void removeEntry(long index) {
    cachedBytes -= getSizeBytes(getEntry(index));
    paddingBytes -= computePaddingBytes(getEntry(index));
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
