package dev.tidemark.client.cache;

import java.util.random.RandomGenerator;

/**
 * The cache's index: a {@link RangeTable} that grows on demand and evicts at its entry limit. Owned
 * by the writer thread, except for {@link #getTable}.
 *
 * <p>A replaced table is never written again. It stays valid through the watermark at that moment,
 * which covers the snapshot of every reader that still holds it.
 */
final class RangeIndex {
  private static final int MIN_ENTRY_CAPACITY = 12;
  private static final int MIN_SAMPLE_COUNT = 8;
  private static final int MAX_SAMPLE_COUNT = 32;

  private final int maxEntryCount;
  private final FrequencySketch sketch;
  private final BackgroundQueue background;
  private final RandomGenerator random;
  private volatile RangeTable table;
  private int entryCapacity;

  /** No entry depends on a commit above this TID, so {@link #clampTo} rarely scans. */
  private long highestTid;

  private long evictionCount;

  RangeIndex(
      int maxEntryCount,
      FrequencySketch sketch,
      BackgroundQueue background,
      RandomGenerator random) {
    this.maxEntryCount = maxEntryCount;
    this.sketch = sketch;
    this.background = background;
    this.random = random;
    table = allocateTable(0);
  }

  RangeTable getTable() {
    return table;
  }

  long getEvictionCount() {
    return evictionCount;
  }

  void put(IndexEntry entry) {
    if (table.getEntryCount() >= entryCapacity
        && table.findSlot(entry.oid(), entry.startTid()) < 0) {
      if (entryCapacity < maxEntryCount) {
        ensureCapacity(2L * entryCapacity);
      } else {
        evictEntry();
      }
    }
    highestTid = Math.max(highestTid, entry.isOpen() ? entry.startTid() : entry.endTid() - 1);
    table.put(entry);
  }

  void invalidate(long oid, long tid) {
    highestTid = Math.max(highestTid, tid - 1);
    table.invalidate(oid, tid);
  }

  void ensureCapacity(long entryCount) {
    if (entryCount <= entryCapacity) {
      return;
    }
    RangeTable larger = allocateTable(entryCount);
    RangeTable current = table;
    for (int slot = 0; slot < current.getSlotCount(); slot++) {
      IndexEntry entry = current.readSlot(slot);
      if (entry != null) {
        larger.put(entry);
      }
    }
    replaceTable(larger);
  }

  void clampTo(long watermark) {
    if (highestTid > watermark) {
      table.updateAll(entry -> entry.clampTo(watermark));
      highestTid = watermark;
    }
  }

  void clear() {
    replaceTable(allocateTable(0));
    highestTid = 0;
  }

  /**
   * Evicts the least valuable of a few adjacent entries: a closed one, else the least used. Reused
   * entries accumulate where their neighbors were evicted, so a sample of only those is extended.
   */
  private void evictEntry() {
    RangeTable current = table;
    int victimSlot = -1;
    int victimFrequency = Integer.MAX_VALUE;
    int slot = random.nextInt(current.getSlotCount());
    for (int sampleCount = 0;
        sampleCount < (victimFrequency > 1 ? MAX_SAMPLE_COUNT : MIN_SAMPLE_COUNT); ) {
      IndexEntry entry = current.readSlot(slot);
      if (entry != null) {
        sampleCount++;
        int frequency =
            entry.isOpen()
                ? sketch.getFrequency(entry.oid()) + sketch.getRetentionLevel(entry.oid())
                : -1;
        if (frequency < victimFrequency) {
          victimFrequency = frequency;
          victimSlot = slot;
        }
      }
      slot = (slot + 1) % current.getSlotCount();
    }
    if (victimFrequency >= 0) {
      evictionCount++;
    }
    current.remove(victimSlot);
  }

  private RangeTable allocateTable(long entryCount) {
    entryCapacity = (int) Math.min(Math.max(entryCount, MIN_ENTRY_CAPACITY), maxEntryCount);
    return new RangeTable(new SlotMemory(entryCapacity + entryCapacity / 3 + 1));
  }

  private void replaceTable(RangeTable replacement) {
    RangeTable replaced = table;
    table = replacement;
    // Runs after any checkpoint that still reads the replaced table.
    background.submit(replaced::close);
  }
}
