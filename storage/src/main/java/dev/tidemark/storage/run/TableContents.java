package dev.tidemark.storage.run;

import dev.tidemark.storage.StoreReader;
import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.TreeEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * The first slots of one generation of a {@link LogTable}, with a hash index of their terms. Apply
 * appends each slot as it writes it, and a reader appends those that it had to load. Thread-safe;
 * readers take no lock.
 */
final class TableContents {
  static final int NO_LINK = -1;

  private static final int SLOT_BYTES = 128;
  private static final int BUCKETS_PER_SLOT = 16;

  /** The numbers that {@link IndexedSlot#terms} has for each term. */
  private static final int FIELD_COUNT = 4;

  /** A link is a slot's index, above the index of a term in that slot. */
  private static final int TERM_BITS = 20;

  /**
   * A used slot.
   *
   * @param terms for each term its hash, the start and end of its operations, and the link to the
   *     previous term of its bucket
   * @param cumulativeSuffixes those of this slot and all earlier ones
   */
  private record IndexedSlot(
      long tid,
      KeyOperations operations,
      int[] terms,
      SuffixRange suffixes,
      SuffixRange cumulativeSuffixes) {}

  /** The version of the slot {@code index} that has {@code startTid} is not of this generation. */
  private record UnusedSlot(int index, long startTid) {}

  private final long firstOid;
  private final IndexedSlot[] slots;

  /** One more than the link to the newest term of each bucket. */
  private final AtomicIntegerArray buckets;

  private volatile int slotCount;
  private volatile long sizeBytes;
  private volatile UnusedSlot unusedSlot = new UnusedSlot(-1, 0);

  TableContents(LogTable table) {
    firstOid = table.firstOid();
    slots = new IndexedSlot[table.capacity()];
    buckets =
        new AtomicIntegerArray(
            Integer.highestOneBit(Math.max(64, slots.length) * BUCKETS_PER_SLOT));
    sizeBytes = (long) Integer.BYTES * (slots.length + buckets.length());
  }

  int getSlotCount() {
    return slotCount;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns whether no slot beyond the first {@code count} can be used at {@code tid}. */
  boolean isCompleteAt(int count, long tid, StoreReader store) {
    if (count == slots.length || (count > 0 && slots[count - 1].tid > tid)) {
      return true;
    }
    UnusedSlot unused = unusedSlot;
    return unused.index == count && store.getCurrentTid(firstOid + count) == unused.startTid;
  }

  /**
   * Returns whether these are all used slots of {@code table} at {@code tid}, by the store's index.
   */
  boolean isCurrentAt(long tid, LogTable table, StoreReader store) {
    int count = slotCount;
    for (int index = 0; index < count; index++) {
      if (slots[index].tid > tid || store.getCurrentTid(firstOid + index) != slots[index].tid) {
        return false;
      }
    }
    return table.sealedCount() > 0 ? count == table.sealedCount() : isCompleteAt(count, tid, store);
  }

  void recordUnusedSlot(int index, long startTid) {
    unusedSlot = new UnusedSlot(index, startTid);
  }

  /** Adds the slot {@code index}, unless it is not the next one. */
  synchronized void appendSlot(int index, long tid, KeyOperations operations) {
    if (index != slotCount) {
      return;
    }
    slots[index] =
        indexSlot(
            tid, operations, index == 0 ? SuffixRange.EMPTY : slots[index - 1].cumulativeSuffixes);
    int[] terms = slots[index].terms;
    for (int field = 0; field < terms.length; field += FIELD_COUNT) {
      int bucket = terms[field] & (buckets.length() - 1);
      terms[field + 3] = buckets.getPlain(bucket) - 1;
      buckets.setRelease(bucket, ((index << TERM_BITS) | (field / FIELD_COUNT)) + 1);
    }
    sizeBytes =
        sizeBytes
            + SLOT_BYTES
            + operations.data().length
            + (long) Integer.BYTES * (operations.getCount() + terms.length);
    slotCount = index + 1;
  }

  /** Returns the operations of the slots that are used at {@code tid}, the oldest first. */
  List<KeyOperations> listSlots(long tid) {
    List<KeyOperations> used = new ArrayList<>();
    for (int index = 0, count = slotCount; index < count && slots[index].tid <= tid; index++) {
      used.add(slots[index].operations);
    }
    return used;
  }

  /**
   * Returns the link to the newest slot at {@code tid} that may have the term, or {@link #NO_LINK}.
   */
  int findNewestLink(long termHash, long tid) {
    int hash = (int) termHash;
    return findLink(buckets.getAcquire(hash & (buckets.length() - 1)) - 1, hash, tid);
  }

  /** Returns the link to the same term in the next older slot that has it, or {@link #NO_LINK}. */
  int findOlderLink(int link) {
    int[] terms = slots[getSlotIndex(link)].terms;
    return findLink(terms[getField(link) + 3], terms[getField(link)], Long.MAX_VALUE);
  }

  SlotSource openTerm(int link, boolean descending) {
    IndexedSlot slot = slots[getSlotIndex(link)];
    return new SlotSource(
        slot.operations,
        slot.terms[getField(link) + 1],
        slot.terms[getField(link) + 2],
        descending);
  }

  /** Returns the suffixes of the linked slot and of all older ones. */
  SuffixRange getSuffixesThrough(int link) {
    return slots[getSlotIndex(link)].cumulativeSuffixes;
  }

  SuffixRange getSuffixes(int link) {
    return slots[getSlotIndex(link)].suffixes;
  }

  static int getSlotIndex(int link) {
    return link >>> TERM_BITS;
  }

  private static int getField(int link) {
    return FIELD_COUNT * (link & ((1 << TERM_BITS) - 1));
  }

  private int findLink(int firstLink, int hash, long tid) {
    int link = firstLink;
    while (link != NO_LINK) {
      IndexedSlot slot = slots[getSlotIndex(link)];
      if (slot.terms[getField(link)] == hash && slot.tid <= tid) {
        break;
      }
      link = slot.terms[getField(link) + 3];
    }
    return link;
  }

  private static IndexedSlot indexSlot(
      long tid, KeyOperations operations, SuffixRange earlierSuffixes) {
    SuffixRange suffixes = SuffixRange.EMPTY;
    byte[] data = operations.data();
    int[] terms = new int[FIELD_COUNT * operations.getCount()];
    int size = 0;
    int termOffset = 0;
    int termLength = 0;
    for (int index = 0; index < operations.getCount(); index++) {
      int offset = operations.getKeyOffset(index);
      int keyLength = operations.getKeyLength(index);
      int length = Terms.findTermLength(data, offset, keyLength);
      if (length == 0) {
        continue;
      }
      suffixes = suffixes.include(SuffixRange.readSuffix(data, offset, keyLength, length));
      if (length != termLength
          || TreeEntry.compareBytes(data, offset, length, data, termOffset, length) != 0) {
        termOffset = offset;
        termLength = length;
        terms[size] = (int) Terms.computeHash(data, offset, length);
        terms[size + 1] = index;
        size += FIELD_COUNT;
      }
      terms[size - FIELD_COUNT + 2] = index + 1;
    }
    return new IndexedSlot(
        tid,
        operations,
        size == terms.length ? terms : Arrays.copyOf(terms, size),
        suffixes,
        earlierSuffixes.include(suffixes));
  }
}
