package dev.tidemark.client.cache;

import dev.tidemark.protocol.Version;
import java.lang.invoke.VarHandle;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A fixed-size, off-heap hash table of {@link IndexEntry} with linear probing. One thread writes;
 * {@link #find} and {@link #readSlot} may run on any thread and validate each slot with its
 * sequence number, which is odd during a write.
 *
 * <pre>
 * slot: sequence:23 bits, oid+1:41 bits (0 if empty)   startTid:8   endTid:8   location:8
 * </pre>
 *
 * <p>A removal shifts later entries back, so a concurrent lookup can miss an entry. It cannot
 * return a stale one: both copies of a moving entry are equal until the removal returns.
 *
 * <p>Nearly all invalidations name objects that are not cached. They are rejected by a filter with
 * 16 bits for each slot, in which every open entry sets two bits at its home slot.
 */
final class RangeTable implements AutoCloseable {

  private static final long SLOT_BYTES = SlotMemory.SLOT_BYTES;
  private static final int START_OFFSET = 8;
  private static final int END_OFFSET = 16;
  private static final int LOCATION_OFFSET = 24;
  private static final long SEQUENCE_UNIT = 1L << 41;
  private static final long KEY_MASK = SEQUENCE_UNIT - 1;

  /** A reader skips a slot after this many attempts, as the writer may have been descheduled. */
  private static final int MAX_READ_ATTEMPTS = 64;

  /** Bounds the probe sequence of an object that changes often. */
  private static final int MAX_VERSIONS_PER_OID = 4;

  private final SlotMemory slots;
  private final char[] openFilter;
  private final int slotCount;
  private int entryCount;

  RangeTable(SlotMemory slots) {
    this.slots = slots;
    slotCount = slots.getSlotCount();
    openFilter = new char[slotCount];
  }

  int getSlotCount() {
    return slotCount;
  }

  /** Exact on the writer thread, and possibly out of date on others. */
  int getEntryCount() {
    return entryCount;
  }

  @Nullable IndexEntry find(long oid, long snapshotTid) {
    for (int slot = getHomeSlot(oid); ; slot = getNextSlot(slot)) {
      long key = slots.getAcquire(slot * SLOT_BYTES) & KEY_MASK;
      if (key == 0) {
        return null;
      }
      if (key == oid + 1) {
        IndexEntry entry = readSlot(slot);
        if (entry != null && entry.oid() == oid && entry.coversSnapshot(snapshotTid)) {
          return entry;
        }
      }
    }
  }

  /** Returns null if the slot is empty or stays in the middle of a write. */
  @Nullable IndexEntry readSlot(int slot) {
    long offset = slot * SLOT_BYTES;
    for (int attempt = 0; attempt < MAX_READ_ATTEMPTS; attempt++) {
      long header = slots.getAcquire(offset);
      if ((header & KEY_MASK) == 0) {
        return null;
      }
      long startTid = slots.getPlain(offset + START_OFFSET);
      long endTid = slots.getPlain(offset + END_OFFSET);
      long location = slots.getPlain(offset + LOCATION_OFFSET);
      VarHandle.acquireFence();
      if ((header & SEQUENCE_UNIT) == 0 && header == slots.getAcquire(offset)) {
        return new IndexEntry((header & KEY_MASK) - 1, startTid, endTid, location);
      }
      Thread.onSpinWait();
    }
    return null;
  }

  /** Returns the slot of a version, or -1. The result is valid until the next removal. */
  int findSlot(long oid, long startTid) {
    for (int slot = getHomeSlot(oid); getOid(slot) >= 0; slot = getNextSlot(slot)) {
      if (getOid(slot) == oid && getField(slot, START_OFFSET) == startTid) {
        return slot;
      }
    }
    return -1;
  }

  /**
   * Adds an entry. Two ranges of one version are both true, so the longer one is kept. The caller
   * ensures that an empty slot remains.
   */
  void put(IndexEntry entry) {
    int versionCount = 0;
    int oldestSlot = -1;
    int slot = getHomeSlot(entry.oid());
    for (; getOid(slot) >= 0; slot = getNextSlot(slot)) {
      if (getOid(slot) != entry.oid()) {
        continue;
      }
      long startTid = getField(slot, START_OFFSET);
      if (startTid == entry.startTid()) {
        replace(slot, entry.withEndTid(Math.max(entry.endTid(), getField(slot, END_OFFSET))));
        return;
      }
      versionCount++;
      if (oldestSlot < 0 || startTid < getField(oldestSlot, START_OFFSET)) {
        oldestSlot = slot;
      }
    }
    if (versionCount >= MAX_VERSIONS_PER_OID) {
      slot = oldestSlot;
    } else {
      entryCount++;
    }
    replace(slot, entry);
  }

  /** Overwrites a slot with an entry of the same OID. */
  void replace(int slot, IndexEntry entry) {
    writeSlot(slot, entry.oid(), entry.startTid(), entry.endTid(), entry.location());
    if (entry.isOpen()) {
      openFilter[getHomeSlot(entry.oid())] |= getFilterBits(entry.oid());
    }
  }

  void invalidate(long oid, long tid) {
    if (probeFilter(oid) != 0) {
      closeRanges(oid, tid);
    }
  }

  /** The loop has no store and no branch on a probe, so the CPU overlaps its cache misses. */
  long findPossiblyOpen(long[] oids, int count) {
    long mask = 0;
    for (int index = 0; index < count; index++) {
      mask |= probeFilter(oids[index]) << index;
    }
    return mask;
  }

  /** Returns 1 if {@code oid} may have an open entry, and otherwise 0. */
  private long probeFilter(long oid) {
    long missingBits = getFilterBits(oid) & ~openFilter[getHomeSlot(oid)];
    return (missingBits - 1) >>> (Long.SIZE - 1);
  }

  private void closeRanges(long oid, long tid) {
    int homeSlot = getHomeSlot(oid);
    char openBits = 0;
    for (int slot = homeSlot; getOid(slot) >= 0; slot = getNextSlot(slot)) {
      long slotOid = getOid(slot);
      if (getField(slot, END_OFFSET) != Version.OPEN) {
        continue;
      }
      long startTid = getField(slot, START_OFFSET);
      if (slotOid == oid && startTid < tid) {
        writeSlot(slot, oid, startTid, tid, getField(slot, LOCATION_OFFSET));
      } else if (getHomeSlot(slotOid) == homeSlot) {
        openBits |= getFilterBits(slotOid);
      }
    }
    openFilter[homeSlot] = openBits;
  }

  void remove(int slot) {
    long removedOid = getOid(slot);
    int emptySlot = slot;
    for (int next = getNextSlot(slot); getOid(next) >= 0; next = getNextSlot(next)) {
      if (getDistance(getHomeSlot(getOid(next)), next) >= getDistance(emptySlot, next)) {
        writeSlot(
            emptySlot,
            getOid(next),
            getField(next, START_OFFSET),
            getField(next, END_OFFSET),
            getField(next, LOCATION_OFFSET));
        emptySlot = next;
      }
    }
    writeSlot(emptySlot, -1, 0, 0, 0);
    entryCount--;
    // No range starts below TID 0, so this only recomputes the filter.
    closeRanges(removedOid, 0);
  }

  void forEachOpenOid(LongConsumer action) {
    for (int slot = 0; slot < slotCount; slot++) {
      // The end of an empty slot is 0.
      if (getField(slot, END_OFFSET) == Version.OPEN) {
        action.accept(getOid(slot));
      }
    }
  }

  /** Replaces or, for null, removes each entry. {@code update} may see an entry twice. */
  void updateAll(Function<IndexEntry, @Nullable IndexEntry> update) {
    int slot = 0;
    while (slot < slotCount) {
      IndexEntry entry = readSlot(slot);
      IndexEntry updated = entry == null ? null : update.apply(entry);
      if (entry != null && updated == null) {
        remove(slot);
        continue;
      }
      if (updated != null && !updated.equals(entry)) {
        replace(slot, updated);
      }
      slot++;
    }
  }

  /** Adds to {@code target} the entries whose home slots are in {@code [firstSlot, endSlot)}. */
  void copyEntries(int firstSlot, int endSlot, RangeTable target) {
    int slot = firstSlot;
    for (int count = 0; count < slotCount; count++, slot = getNextSlot(slot)) {
      IndexEntry entry = readSlot(slot);
      if (entry == null && firstSlot + count >= endSlot) {
        return;
      }
      if (entry != null) {
        int homeSlot = getHomeSlot(entry.oid());
        if (homeSlot >= firstSlot && homeSlot < endSlot) {
          target.put(entry);
        }
      }
    }
  }

  @Override
  public void close() {
    slots.close();
  }

  private void writeSlot(int slot, long oid, long startTid, long endTid, long location) {
    long offset = slot * SLOT_BYTES;
    long header = slots.getPlain(offset);
    slots.setRelease(offset, header + SEQUENCE_UNIT);
    VarHandle.storeStoreFence();
    slots.setPlain(offset + START_OFFSET, startTid);
    slots.setPlain(offset + END_OFFSET, endTid);
    slots.setPlain(offset + LOCATION_OFFSET, location);
    slots.setRelease(offset, ((header & ~KEY_MASK) + 2 * SEQUENCE_UNIT) | (oid + 1));
  }

  /** Returns -1 for an empty slot. */
  private long getOid(int slot) {
    return (getField(slot, 0) & KEY_MASK) - 1;
  }

  private long getField(int slot, int fieldOffset) {
    return slots.getPlain(slot * SLOT_BYTES + fieldOffset);
  }

  private int getNextSlot(int slot) {
    return slot + 1 == slotCount ? 0 : slot + 1;
  }

  private int getDistance(int fromSlot, int toSlot) {
    return toSlot >= fromSlot ? toSlot - fromSlot : toSlot - fromSlot + slotCount;
  }

  int getHomeSlot(long oid) {
    return (int) (((Hashing.mixBits(oid) >>> 32) * slotCount) >>> 32);
  }

  private static char getFilterBits(long oid) {
    int hash = (int) Hashing.mixBits(oid);
    return (char) (1 << (hash >>> 28) | 1 << ((hash >>> 24) & 15));
  }
}
