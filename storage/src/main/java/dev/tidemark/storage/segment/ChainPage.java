package dev.tidemark.storage.segment;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * An index page of the entries of patch chains, in a {@link ChainTable}. Few objects have a chain
 * at a time, but they are spread over all OIDs, so an array would become resident as a whole.
 *
 * <p>The table grows and shrinks with its entries. Each change then migrates one range of hashes to
 * the new table, so that no holder of the monitor, which apply needs, visits a whole table.
 */
final class ChainPage extends IndexPage {
  private static final int MIN_BUCKET_COUNT = 256;

  /** So a table gains at most one entry for this many buckets while it is migrated. */
  private static final int MIGRATED_BUCKETS_PER_CHANGE = 64;

  private static final int VISITED_BUCKETS_PER_LOCK = 2048;

  private @Nullable ChainTable table;

  /** During a resize, the entries whose hashes are at least {@link #migratedEndHash}. */
  private @Nullable ChainTable previousTable;

  private int migratedEndHash = SLOT_COUNT;
  private int usedCount;

  ChainPage(State state, IndexFiles files, Arena arena) {
    super(state, false, files, arena);
  }

  @Override
  synchronized void loadPage() {
    var _ = getTable();
  }

  private ChainTable getTable() {
    ChainTable loaded = table;
    return loaded != null ? loaded : loadTable();
  }

  private ChainTable loadTable() {
    try (Arena arena = Arena.ofConfined()) {
      UsedBlocks blocks = new UsedBlocks();
      MemorySegment entries =
          readStoredEntries(() -> Libc.mapMemory(PAGE_BYTES, false, arena), blocks::addSlots);
      int entryCount = getStoredState().entryCount();
      ChainTable loaded = new ChainTable(computeBucketCount(entryCount));
      for (int slot = blocks.findNextSlot(0);
          slot < SLOT_COUNT && usedCount < entryCount;
          slot = blocks.findNextSlot(slot + 1)) {
        int segmentId = (int) entries.getAtIndex(WORD, 2L * slot);
        if (segmentId != 0) {
          loaded.putEntry(slot, segmentId, entries.getAtIndex(WORD, 2L * slot + 1));
          usedCount++;
        }
      }
      table = loaded;
      return loaded;
    }
  }

  /**
   * Returns a size at which {@code entryCount} entries fill at most three quarters, or the largest.
   */
  private static int computeBucketCount(int entryCount) {
    return Math.clamp(2L * Integer.highestOneBit(entryCount * 4 / 3), MIN_BUCKET_COUNT, SLOT_COUNT);
  }

  private ChainTable selectTable(int slot) {
    return previousTable != null && ChainTable.computeHash(slot) >= migratedEndHash
        ? previousTable
        : getTable();
  }

  @Override
  synchronized long getTidWord(long key) {
    return selectTable(getSlot(key)).getSegmentId(getSlot(key));
  }

  @Override
  synchronized long getAddress(long key) {
    return selectTable(getSlot(key)).getBaseAddress(getSlot(key));
  }

  @Override
  synchronized void storeEntry(long key, long segmentId, long baseAddress) {
    int slot = getSlot(key);
    ChainTable selected = selectTable(slot);
    usedCount += Long.signum(segmentId) - Integer.signum(selected.getSegmentId(slot));
    selected.putEntry(slot, (int) segmentId, baseAddress);
    if (previousTable != null) {
      migrateEntries(previousTable);
      return;
    }
    int fittingCount = computeBucketCount(usedCount);
    if (fittingCount > selected.bucketCount || fittingCount < selected.bucketCount / 2) {
      table = new ChainTable(fittingCount);
      previousTable = selected;
      migratedEndHash = 0;
    }
  }

  /** Copies the next entries. Their old copies remain in {@code source}, where no lookup ends. */
  private void migrateEntries(ChainTable source) {
    int endHash = migratedEndHash + source.countHashes(MIGRATED_BUCKETS_PER_CHANGE);
    source.visitEntries(migratedEndHash, endHash, getTable()::putEntry);
    migratedEndHash = endHash;
    if (endHash == SLOT_COUNT) {
      previousTable = null;
      source.close();
    }
  }

  /**
   * Passes the slots whose chains count in a segment that {@code filter} accepts, in any order and
   * each at most once. It includes every chain that does so throughout the call.
   */
  void visitSlots(IntPredicate filter, IntConsumer visitor) {
    ChainTable.EntryVisitor entryVisitor =
        (slot, segmentId, _) -> {
          if (filter.test(segmentId)) {
            visitor.accept(slot);
          }
        };
    for (int firstHash = 0; firstHash < SLOT_COUNT; ) {
      firstHash = visitHashRange(firstHash, entryVisitor);
    }
  }

  /** Visits the entries of some hashes from {@code firstHash} on, and returns the end of those. */
  private synchronized int visitHashRange(int firstHash, ChainTable.EntryVisitor visitor) {
    int endHash =
        Math.min(SLOT_COUNT, firstHash + getTable().countHashes(VISITED_BUCKETS_PER_LOCK));
    getTable().visitEntries(firstHash, Math.min(endHash, migratedEndHash), visitor);
    if (previousTable != null) {
      previousTable.visitEntries(Math.max(firstHash, migratedEndHash), endHash, visitor);
    }
    return endHash;
  }

  @Override
  synchronized long estimateMemoryBytes() {
    return (table == null ? 0 : table.getSizeBytes())
        + (previousTable == null ? 0 : previousTable.getSizeBytes());
  }

  @Override
  synchronized void closePage() {
    super.closePage();
    if (table != null) {
      table.close();
      table = null;
    }
    if (previousTable != null) {
      previousTable.close();
      previousTable = null;
    }
  }
}
