package dev.tidemark.storage.segment;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * An index page of the entries of patch chains, in a hash table off the heap. Few objects have a
 * chain at a time, but they are spread over all OIDs, so an array would become resident as a whole.
 * The monitor guards the table, which grows and shrinks with its entries.
 *
 * <pre>
 * bucket: slot:32 bits  segmentId:32 bits (0 if the bucket is empty)  baseAddress:64 bits
 * </pre>
 */
final class ChainPage extends IndexPage {
  private static final int MIN_BUCKET_COUNT = 256;

  /**
   * Odd, so that the hash is a permutation of the slots, and the largest table has no collision.
   */
  private static final int HASH_MULTIPLIER = 81_007;

  private @Nullable MemorySegment buckets;
  private int bucketCount;
  private int usedCount;

  ChainPage(State state, IndexFiles files, Arena arena) {
    super(state, false, files, arena);
  }

  @Override
  synchronized void loadPage() {
    var _ = getBuckets();
  }

  private MemorySegment getBuckets() {
    MemorySegment loaded = buckets;
    return loaded != null ? loaded : loadBuckets();
  }

  private MemorySegment loadBuckets() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment entries = readStoredEntries(() -> Libc.mapMemory(PAGE_BYTES, false, arena));
      int entryCount = getStoredState().entryCount();
      MemorySegment table = allocateBuckets(computeBucketCount(entryCount));
      for (int slot = 0; slot < SLOT_COUNT && usedCount < entryCount; slot++) {
        long segmentId = entries.getAtIndex(WORD, 2L * slot);
        if (segmentId != 0) {
          writeBucket(table, slot, segmentId, entries.getAtIndex(WORD, 2L * slot + 1));
        }
      }
      return table;
    }
  }

  /**
   * Returns a size at which {@code entryCount} entries fill at most three quarters, or the largest.
   */
  private static int computeBucketCount(int entryCount) {
    return Math.clamp(2L * Integer.highestOneBit(entryCount * 4 / 3), MIN_BUCKET_COUNT, SLOT_COUNT);
  }

  private MemorySegment allocateBuckets(int newBucketCount) {
    MemorySegment table = Libc.mapMemory((long) newBucketCount * ENTRY_BYTES, false);
    buckets = table;
    bucketCount = newBucketCount;
    usedCount = 0;
    return table;
  }

  @Override
  synchronized long getTidWord(long key) {
    MemorySegment table = getBuckets();
    return (int) getKeyWord(table, findBucket(table, getSlot(key)));
  }

  @Override
  synchronized long getAddress(long key) {
    MemorySegment table = getBuckets();
    return table.getAtIndex(WORD, 2L * findBucket(table, getSlot(key)) + 1);
  }

  @Override
  synchronized void storeEntry(long key, long segmentId, long baseAddress) {
    MemorySegment table = getBuckets();
    if (segmentId != 0) {
      writeBucket(table, getSlot(key), segmentId, baseAddress);
    } else {
      removeBucket(table, findBucket(table, getSlot(key)));
    }
    int fittingCount = computeBucketCount(usedCount);
    if (fittingCount > bucketCount || fittingCount < bucketCount / 2) {
      resizeTable(table, fittingCount);
    }
  }

  /** Passes the slots whose chains start in a segment that {@code filter} accepts, in any order. */
  synchronized void visitSlots(IntPredicate filter, IntConsumer visitor) {
    MemorySegment table = getBuckets();
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      long keyWord = getKeyWord(table, bucket);
      if (keyWord != 0 && filter.test((int) keyWord)) {
        visitor.accept((int) (keyWord >>> Integer.SIZE));
      }
    }
  }

  /** Returns the bucket of {@code slot}, or the empty one that it would get. */
  private int findBucket(MemorySegment table, int slot) {
    int bucket = computeHomeBucket(slot);
    while (getKeyWord(table, bucket) != 0 && getKeyWord(table, bucket) >>> Integer.SIZE != slot) {
      bucket = (bucket + 1) & (bucketCount - 1);
    }
    return bucket;
  }

  private int computeHomeBucket(int slot) {
    return getSlot((long) slot * HASH_MULTIPLIER)
        >>> (SLOT_BITS - Integer.numberOfTrailingZeros(bucketCount));
  }

  private void writeBucket(MemorySegment table, int slot, long segmentId, long baseAddress) {
    int bucket = findBucket(table, slot);
    usedCount += getKeyWord(table, bucket) == 0 ? 1 : 0;
    table.setAtIndex(WORD, 2L * bucket, (long) slot << Integer.SIZE | segmentId);
    table.setAtIndex(WORD, 2L * bucket + 1, baseAddress);
  }

  /** Moves back the following entries whose probes pass the emptied bucket. */
  private void removeBucket(MemorySegment table, int bucket) {
    if (getKeyWord(table, bucket) == 0) {
      return;
    }
    int mask = bucketCount - 1;
    int emptyBucket = bucket;
    for (int next = (bucket + 1) & mask;
        bucketCount < SLOT_COUNT && getKeyWord(table, next) != 0;
        next = (next + 1) & mask) {
      int home = computeHomeBucket((int) (getKeyWord(table, next) >>> Integer.SIZE));
      if (((next - home) & mask) >= ((next - emptyBucket) & mask)) {
        MemorySegment.copy(
            table, (long) next * ENTRY_BYTES, table, (long) emptyBucket * ENTRY_BYTES, ENTRY_BYTES);
        emptyBucket = next;
      }
    }
    table.asSlice((long) emptyBucket * ENTRY_BYTES, ENTRY_BYTES).fill((byte) 0);
    usedCount--;
  }

  private void resizeTable(MemorySegment oldTable, int newBucketCount) {
    int oldBucketCount = bucketCount;
    MemorySegment table = allocateBuckets(newBucketCount);
    for (int bucket = 0; bucket < oldBucketCount; bucket++) {
      long keyWord = getKeyWord(oldTable, bucket);
      if (keyWord != 0) {
        writeBucket(
            table,
            (int) (keyWord >>> Integer.SIZE),
            keyWord & 0xffff_ffffL,
            oldTable.getAtIndex(WORD, 2L * bucket + 1));
      }
    }
    Libc.unmapMemory(oldTable);
  }

  private static long getKeyWord(MemorySegment table, int bucket) {
    return table.getAtIndex(WORD, 2L * bucket);
  }

  @Override
  synchronized long estimateMemoryBytes() {
    return buckets == null ? 0 : buckets.byteSize();
  }

  @Override
  synchronized void closePage() {
    super.closePage();
    if (buckets != null) {
      Libc.unmapMemory(buckets);
      buckets = null;
    }
  }
}
