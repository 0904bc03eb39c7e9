package dev.tidemark.storage.segment;

import dev.tidemark.base.Invariant;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.storage.segment.IndexChunk.Pointer;
import dev.tidemark.storage.segment.IndexChunk.RunVisitor;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The index entries of 131,072 consecutive OIDs, in 2 MiB off the heap that are loaded at first
 * use. An entry is the TID of the last write, negated for a delete, and the address of its record.
 * Above a positive TID are the bits of the version's {@link ObjectKind}.
 *
 * <p>Reads take no lock. The store's write lock guards changes, and the monitor guards loading
 * against a checkpoint that replaces the stored chain.
 */
sealed class IndexPage permits ChainPage {
  static final int SLOT_BITS = 17;
  static final int SLOT_COUNT = 1 << SLOT_BITS;
  static final int TID_BITS = 59;
  static final int ENTRY_BYTES = 16;
  static final int PAGE_BYTES = SLOT_COUNT * ENTRY_BYTES;
  static final ValueLayout.OfLong WORD = ValueLayout.JAVA_LONG.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final int MEMORY_PAGE_BYTES = 4096;
  private static final VarHandle WORDS = WORD.varHandle();

  /**
   * What a checkpoint stores about a page.
   *
   * @param imageFileId the file of the oldest chunk
   * @param head the newest chunk
   */
  record State(int number, int entryCount, long imageFileId, Pointer head) {}

  /**
   * The changes between two checkpoints.
   *
   * @param updates slot, TID and address of each changed entry, in ascending slot order
   */
  record Delta(IndexPage page, int entryCount, LongArrayList updates) {
    /** Returns this delta with the entries of {@code older} whose slots it lacks. */
    Delta mergeWithOlder(Delta older) {
      LongArrayList merged = new LongArrayList(older.updates.size() + updates.size());
      int olderIndex = 0;
      for (int index = 0; index < updates.size() || olderIndex < older.updates.size(); ) {
        long slot = getSlotAt(index);
        long olderSlot = older.getSlotAt(olderIndex);
        if (slot <= olderSlot) {
          merged.addElements(merged.size(), updates.elements(), index, 3);
          index += 3;
        } else {
          merged.addElements(merged.size(), older.updates.elements(), olderIndex, 3);
        }
        olderIndex += olderSlot <= slot ? 3 : 0;
      }
      return new Delta(page, entryCount, merged);
    }

    private long getSlotAt(int index) {
      return index < updates.size() ? updates.getLong(index) : SLOT_COUNT;
    }
  }

  final int number;
  private final IndexFiles files;
  private final Arena arena;
  private final boolean dense;
  private final UsedBlocks usedBlocks = new UsedBlocks();
  private volatile @Nullable MemorySegment entries;
  private State storedState;
  private boolean closed;
  private int entryCount;
  private SlotSet changedSlots = new SlotSet();

  /**
   * Creates a page that is not loaded yet.
   *
   * @param dense whether most slots will be used, so that a huge memory page wastes little
   */
  IndexPage(State state, boolean dense, IndexFiles files, Arena arena) {
    this.files = files;
    this.arena = arena;
    this.dense = dense;
    number = state.number();
    entryCount = state.entryCount();
    storedState = state;
  }

  static long encodeTidWord(long tid, ObjectKind kind) {
    return tid | (long) kind.getCode() << TID_BITS;
  }

  boolean isLoaded() {
    return entries != null;
  }

  void loadPage() {
    var _ = getEntries();
  }

  private MemorySegment getEntries() {
    MemorySegment loaded = entries;
    return loaded != null ? loaded : loadEntries();
  }

  private synchronized MemorySegment loadEntries() {
    MemorySegment loaded = entries;
    if (loaded == null) {
      loaded =
          readStoredEntries(() -> Libc.mapMemory(PAGE_BYTES, dense, arena), usedBlocks::addSlots);
      entries = loaded;
    }
    return loaded;
  }

  /** Reads the page as of the last checkpoint into zeroed memory from {@code allocator}. */
  final synchronized MemorySegment readStoredEntries(
      Supplier<MemorySegment> allocator, RunVisitor visitor) {
    Invariant.check(!closed, "the store is open");
    return files.readPage(storedState, allocator, visitor);
  }

  /** Waits for a running load, after which the index files may be closed. */
  synchronized void closePage() {
    closed = true;
  }

  /** Returns an upper bound of its resident memory, which is exact for a full page. */
  long estimateMemoryBytes() {
    if (!isLoaded()) {
      return 0;
    }
    return dense ? PAGE_BYTES : Math.min(PAGE_BYTES, (long) entryCount * MEMORY_PAGE_BYTES);
  }

  long getTid(long oid) {
    long word = getTidWord(oid);
    return word > 0 ? word & ((1L << TID_BITS) - 1) : word;
  }

  ObjectKind getKind(long oid) {
    return ObjectKind.fromCode((int) (Math.max(0, getTidWord(oid)) >>> TID_BITS));
  }

  /** Returns the TID with its sign and kind, as {@link #putEntry} takes it. */
  long getTidWord(long oid) {
    return (long) WORDS.getAcquire(getEntries(), getEntryOffset(oid));
  }

  long getAddress(long oid) {
    return (long) WORDS.getAcquire(getEntries(), getEntryOffset(oid) + Long.BYTES);
  }

  /**
   * Returns the lowest OID of this page in {@code [firstOid, endOid)} that has an entry, or {@code
   * endOid} if there is none. Both bounds are within this page or at its end.
   */
  long findNextOid(long firstOid, long endOid) {
    long oid = firstOid;
    // getTidWord loads the page, which fills usedBlocks.
    while (oid < endOid && getTidWord(oid) == 0) {
      int slot = getSlot(oid);
      oid += usedBlocks.findNextSlot(slot + 1) - slot;
    }
    return Math.min(oid, endOid);
  }

  /**
   * A {@code tid} of 0 removes an existing entry. Returns whether it is the entry's first unsaved
   * change.
   */
  boolean putEntry(long oid, long tid, long address) {
    if (getTid(oid) == 0) {
      entryCount++;
      usedBlocks.addSlots(getSlot(oid), getSlot(oid) + 1);
    } else if (tid == 0) {
      entryCount--;
    }
    storeEntry(oid, tid, address);
    return changedSlots.addSlot(getSlot(oid));
  }

  /** Writes the address first, so that a reader who sees the TID also sees its record. */
  void storeEntry(long oid, long tid, long address) {
    WORDS.setRelease(getEntries(), getEntryOffset(oid) + Long.BYTES, address);
    WORDS.setRelease(getEntries(), getEntryOffset(oid), tid);
  }

  static int getSlot(long oid) {
    return (int) oid & (SLOT_COUNT - 1);
  }

  int getEntryCount() {
    return entryCount;
  }

  /**
   * Removes the record of which entries have changed, in constant time. The result reads those
   * entries, and needs no lock: one that changes meanwhile is also in the next call's result.
   */
  Supplier<Delta> takeChanges() {
    SlotSet slots = changedSlots;
    int takenEntryCount = entryCount;
    changedSlots = new SlotSet();
    return () -> {
      LongArrayList updates = new LongArrayList(3 * slots.getSlotCount());
      slots.visitSlots(
          slot -> {
            updates.add(slot);
            updates.add(getTidWord(slot));
            updates.add(getAddress(slot));
          });
      return new Delta(this, takenEntryCount, updates);
    };
  }

  synchronized State getStoredState() {
    return storedState;
  }

  synchronized void setStoredState(State state) {
    storedState = state;
  }

  private static long getEntryOffset(long oid) {
    return (long) getSlot(oid) * ENTRY_BYTES;
  }
}
