package dev.tidemark.storage.segment;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * A bit for each block of an {@link IndexPage}'s slots, set once the block has had an entry. A scan
 * skips the other blocks. A block is one memory page, so a scan is bounded by the resident memory.
 *
 * <p>One thread adds slots at a time. Reads take no lock.
 */
final class UsedBlocks {
  static final int BLOCK_SLOT_COUNT = 256;
  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

  private final long[] words = new long[IndexPage.SLOT_COUNT / BLOCK_SLOT_COUNT / Long.SIZE];

  /** Marks the blocks of the slots {@code [firstSlot, endSlot)}. */
  void addSlots(int firstSlot, int endSlot) {
    for (int block = firstSlot / BLOCK_SLOT_COUNT; block * BLOCK_SLOT_COUNT < endSlot; block++) {
      WORDS.setRelease(words, block / Long.SIZE, words[block / Long.SIZE] | 1L << block);
    }
  }

  /**
   * Returns the lowest slot from {@code firstSlot} on that is in a marked block, or {@link
   * IndexPage#SLOT_COUNT} if there is none.
   */
  int findNextSlot(int firstSlot) {
    int firstBlock = firstSlot / BLOCK_SLOT_COUNT;
    long mask = -1L << firstBlock;
    for (int index = firstBlock / Long.SIZE; index < words.length; index++) {
      long word = (long) WORDS.getAcquire(words, index) & mask;
      if (word != 0) {
        int block = index * Long.SIZE + Long.numberOfTrailingZeros(word);
        return Math.max(firstSlot, block * BLOCK_SLOT_COUNT);
      }
      mask = -1L;
    }
    return IndexPage.SLOT_COUNT;
  }
}
