package dev.tidemark.storage.segment;

import static dev.tidemark.storage.segment.IndexPage.ENTRY_BYTES;
import static dev.tidemark.storage.segment.IndexPage.SLOT_BITS;
import static dev.tidemark.storage.segment.IndexPage.SLOT_COUNT;
import static dev.tidemark.storage.segment.IndexPage.WORD;

import java.lang.foreign.MemorySegment;

/**
 * An off-heap hash table of a fixed size for a {@link ChainPage}, with linear probing. An entry's
 * home bucket is the top bits of its hash, so a range of hashes is a range of buckets. Not
 * thread-safe.
 *
 * <pre>
 * bucket: slot:32 bits  segmentId:32 bits (0 if the bucket is empty)  baseAddress:64 bits
 * </pre>
 */
final class ChainTable implements AutoCloseable {
  /**
   * Odd, so that the hash is a permutation of the slots, and the largest table has no collision.
   */
  private static final int HASH_MULTIPLIER = 81_007;

  interface EntryVisitor {
    void visitEntry(int slot, int segmentId, long baseAddress);
  }

  final int bucketCount;
  private final MemorySegment buckets;

  /** {@code bucketCount} is a power of two, at most {@link IndexPage#SLOT_COUNT}. */
  ChainTable(int bucketCount) {
    this.bucketCount = bucketCount;
    buckets = Libc.mapMemory((long) bucketCount * ENTRY_BYTES, false);
  }

  /** Returns a value below {@link IndexPage#SLOT_COUNT}. */
  static int computeHash(int slot) {
    return IndexPage.getSlot((long) slot * HASH_MULTIPLIER);
  }

  /** Returns the number of hashes whose home is one of {@code count} buckets. */
  int countHashes(int count) {
    return count * (SLOT_COUNT / bucketCount);
  }

  /** Returns 0 if {@code slot} has no entry. */
  int getSegmentId(int slot) {
    return (int) getKeyWord(findBucket(slot));
  }

  long getBaseAddress(int slot) {
    return getAddressWord(findBucket(slot));
  }

  /** A {@code segmentId} of 0 removes the entry. */
  void putEntry(int slot, int segmentId, long baseAddress) {
    int bucket = findBucket(slot);
    if (segmentId != 0) {
      buckets.setAtIndex(WORD, 2L * bucket, (long) slot << Integer.SIZE | segmentId);
      buckets.setAtIndex(WORD, 2L * bucket + 1, baseAddress);
    } else if (getKeyWord(bucket) != 0) {
      removeBucket(bucket);
    }
  }

  /** Visits the entries whose hashes are in {@code [firstHash, endHash)}, in any order. */
  void visitEntries(int firstHash, int endHash, EntryVisitor visitor) {
    if (firstHash >= endHash) {
      return;
    }
    int firstBucket = getHomeBucket(firstHash);
    int lastHomeBucket = getHomeBucket(endHash - 1);
    for (int index = firstBucket; index < firstBucket + bucketCount; index++) {
      int bucket = index & (bucketCount - 1);
      long keyWord = getKeyWord(bucket);
      int hash = computeHash(getSlot(keyWord));
      if (keyWord != 0 && hash >= firstHash && hash < endHash) {
        visitor.visitEntry(getSlot(keyWord), (int) keyWord, getAddressWord(bucket));
      }
      if (index >= lastHomeBucket && (keyWord == 0 || bucketCount == SLOT_COUNT)) {
        return;
      }
    }
  }

  /** Returns the bucket of {@code slot}, or the empty one that it would get. */
  private int findBucket(int slot) {
    int bucket = getHomeBucket(computeHash(slot));
    while (getKeyWord(bucket) != 0 && getSlot(getKeyWord(bucket)) != slot) {
      bucket = (bucket + 1) & (bucketCount - 1);
    }
    return bucket;
  }

  private int getHomeBucket(int hash) {
    return hash >>> (SLOT_BITS - Integer.numberOfTrailingZeros(bucketCount));
  }

  /** Moves back the following entries whose probes pass the emptied bucket. */
  private void removeBucket(int bucket) {
    int mask = bucketCount - 1;
    int emptyBucket = bucket;
    for (int next = (bucket + 1) & mask;
        bucketCount < SLOT_COUNT && getKeyWord(next) != 0;
        next = (next + 1) & mask) {
      int home = getHomeBucket(computeHash(getSlot(getKeyWord(next))));
      if (((next - home) & mask) >= ((next - emptyBucket) & mask)) {
        buckets.setAtIndex(WORD, 2L * emptyBucket, getKeyWord(next));
        buckets.setAtIndex(WORD, 2L * emptyBucket + 1, getAddressWord(next));
        emptyBucket = next;
      }
    }
    buckets.setAtIndex(WORD, 2L * emptyBucket, 0);
    buckets.setAtIndex(WORD, 2L * emptyBucket + 1, 0);
  }

  private long getKeyWord(int bucket) {
    return buckets.getAtIndex(WORD, 2L * bucket);
  }

  private long getAddressWord(int bucket) {
    return buckets.getAtIndex(WORD, 2L * bucket + 1);
  }

  private static int getSlot(long keyWord) {
    return (int) (keyWord >>> Integer.SIZE);
  }

  long getSizeBytes() {
    return buckets.byteSize();
  }

  @Override
  public void close() {
    Libc.unmapMemory(buckets);
  }
}
