package dev.tidemark.client.core;

import dev.tidemark.protocol.Message.OidBlock;

/**
 * The unused rest of the client's latest OID block. Thread-safe.
 *
 * <p>It is dropped at each disconnection: the next server may belong to a restored cluster, in
 * which the block lies in a gap.
 */
final class OidPool {
  static final long NONE = -1;
  private static final int MIN_BLOCK_OIDS = 32;
  private static final int MAX_BLOCK_OIDS = 8192;

  private long nextOid;
  private int remainingCount;
  private int blockOids = MIN_BLOCK_OIDS;

  /** Returns the first of {@code count} consecutive OIDs, or {@link #NONE}. */
  synchronized long take(int count) {
    if (count > remainingCount) {
      return NONE;
    }
    remainingCount -= count;
    nextOid += count;
    return nextOid - count;
  }

  /** Returns the size of the next block. Blocks grow with use, so OIDs stay dense. */
  synchronized int computeBlockSize(int neededCount) {
    int size = Math.max(neededCount, blockOids);
    blockOids = Math.min(2 * blockOids, MAX_BLOCK_OIDS);
    return size;
  }

  /**
   * Keeps what follows the first {@code usedCount} OIDs of {@code block}, and returns the first.
   */
  synchronized long refill(OidBlock block, int usedCount) {
    if (block.count() - usedCount > remainingCount) {
      nextOid = block.firstOid() + usedCount;
      remainingCount = block.count() - usedCount;
    }
    return block.firstOid();
  }

  synchronized void clear() {
    remainingCount = 0;
    blockOids = MIN_BLOCK_OIDS;
  }
}
