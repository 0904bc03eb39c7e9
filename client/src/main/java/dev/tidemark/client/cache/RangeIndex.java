package dev.tidemark.client.cache;

import java.util.Objects;
import java.util.function.ObjIntConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The cache's index: a {@link RangeTable} that grows on demand and evicts at its entry limit. Owned
 * by the writer thread, except for {@link #getTable}.
 *
 * <p>It grows in steps, since its caller holds the session's lock: each {@link #put} copies a few
 * slots to the larger table, which also gets every change of an entry that it has. Readers see it
 * once it is complete.
 *
 * <p>A replaced table is never written again. It stays valid through the watermark at that moment,
 * which covers the snapshot of every reader that still holds it.
 */
final class RangeIndex {
  private static final int MIN_ENTRY_CAPACITY = 12;
  private static final int MIN_SAMPLE_COUNT = 8;
  private static final int MAX_SAMPLE_COUNT = 32;

  /** So a table gains at most one entry for this many slots while it is copied. */
  private static final int COPIED_SLOTS_PER_PUT = 64;

  /**
   * The entries by which a load in hash order may lead an even load; twice that for reused ones.
   */
  private static final int MAX_LEADING_ENTRIES = 64;

  private final int maxEntryCount;
  private final FrequencySketch sketch;
  private final BackgroundQueue background;
  private final RandomGenerator random;
  private volatile RangeTable table;
  private int entryCapacity;

  /** While the index grows, the entries whose home slots are below {@link #copiedEndSlot}. */
  private @Nullable RangeTable largerTable;

  private int copiedEndSlot;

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
        startGrowth(2L * entryCapacity);
      } else {
        evictEntry();
      }
    }
    copySlots(COPIED_SLOTS_PER_PUT);
    highestTid = Math.max(highestTid, entry.isOpen() ? entry.startTid() : entry.endTid() - 1);
    table.put(entry);
    RangeTable copy = findCopy(entry.oid());
    if (copy != null) {
      copy.put(entry);
    }
  }

  /**
   * Returns whether the table has its largest size, and {@code entryCount} entries fit. It then
   * holds all entries of any index with the same limit, however unevenly eviction has left them.
   */
  boolean fitsAtLimit(int entryCount) {
    return entryCapacity == maxEntryCount && entryCount <= maxEntryCount;
  }

  /**
   * Adds the next entry of another table's slots, unless the slots up to its home slot have their
   * share of the capacity. More entries than fit would otherwise form one cluster at the table's
   * start, which each {@link #put} probes to its end.
   *
   * @param reused whether to prefer {@code entry} to its neighbors
   */
  boolean tryPutInHashOrder(IndexEntry entry, boolean reused) {
    long evenEntryCount =
        (long) entryCapacity * table.getHomeSlot(entry.oid()) / table.getSlotCount();
    boolean fits =
        table.getEntryCount() - evenEntryCount < (reused ? 2L : 1L) * MAX_LEADING_ENTRIES;
    if (fits) {
      put(entry);
    }
    return fits;
  }

  void invalidate(long oid, long tid) {
    highestTid = Math.max(highestTid, tid - 1);
    table.invalidate(oid, tid);
    if (largerTable != null) {
      largerTable.invalidate(oid, tid);
    }
  }

  /** Replaces the existing entry with the OID and the start of {@code entry}. */
  void replaceEntry(IndexEntry entry) {
    updateSlots(entry, (target, slot) -> target.replace(slot, entry));
  }

  /** Removes the existing entry with the OID and the start of {@code entry}. */
  void removeEntry(IndexEntry entry) {
    updateSlots(entry, RangeTable::remove);
  }

  private void updateSlots(IndexEntry entry, ObjIntConsumer<RangeTable> update) {
    update.accept(table, table.findSlot(entry.oid(), entry.startTid()));
    RangeTable copy = findCopy(entry.oid());
    int slot = copy == null ? -1 : copy.findSlot(entry.oid(), entry.startTid());
    if (copy != null && slot >= 0) {
      update.accept(copy, slot);
    }
  }

  /** Returns the larger table if the entries of {@code oid} have been copied to it. */
  private @Nullable RangeTable findCopy(long oid) {
    return largerTable != null && table.getHomeSlot(oid) < copiedEndSlot ? largerTable : null;
  }

  /** Grows at once, unlike {@link #put}. */
  void ensureCapacity(long entryCount) {
    if (entryCount > entryCapacity) {
      startGrowth(entryCount);
      copySlots(table.getSlotCount());
    }
  }

  private void startGrowth(long entryCount) {
    discardLargerTable();
    largerTable = allocateTable(entryCount);
  }

  private void copySlots(int slotCount) {
    RangeTable larger = largerTable;
    if (larger == null) {
      return;
    }
    int endSlot = Math.min(table.getSlotCount(), copiedEndSlot + slotCount);
    table.copyEntries(copiedEndSlot, endSlot, larger);
    copiedEndSlot = endSlot;
    if (endSlot == table.getSlotCount()) {
      largerTable = null;
      replaceTable(larger);
    }
  }

  private void discardLargerTable() {
    if (largerTable != null) {
      background.submit(largerTable::close);
    }
    largerTable = null;
    copiedEndSlot = 0;
  }

  void clampTo(long watermark) {
    if (highestTid > watermark) {
      table.updateAll(entry -> entry.clampTo(watermark));
      if (largerTable != null) {
        largerTable.updateAll(entry -> entry.clampTo(watermark));
      }
      highestTid = watermark;
    }
  }

  void clear() {
    discardLargerTable();
    replaceTable(allocateTable(0));
    highestTid = 0;
  }

  /**
   * Evicts the least valuable of a few adjacent entries: a closed one, else the least used. Reused
   * entries accumulate where their neighbors were evicted, so a sample of only those is extended.
   */
  private void evictEntry() {
    RangeTable current = table;
    IndexEntry victim = null;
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
          victim = entry;
        }
      }
      slot = (slot + 1) % current.getSlotCount();
    }
    if (victimFrequency >= 0) {
      evictionCount++;
    }
    removeEntry(Objects.requireNonNull(victim));
  }

  private RangeTable allocateTable(long entryCount) {
    int capacity = (int) Math.min(Math.max(entryCount, MIN_ENTRY_CAPACITY), maxEntryCount);
    RangeTable allocated = new RangeTable(new SlotMemory(capacity + capacity / 3 + 1));
    // After an OutOfMemoryError, the capacity must still be that of the current table.
    entryCapacity = capacity;
    return allocated;
  }

  private void replaceTable(RangeTable replacement) {
    RangeTable replaced = table;
    table = replacement;
    // Runs after any checkpoint that still reads the replaced table.
    background.submit(replaced::close);
  }
}
