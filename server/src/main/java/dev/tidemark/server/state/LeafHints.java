package dev.tidemark.server.state;

import dev.tidemark.protocol.Limits;
import dev.tidemark.tree.KeyOperations;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the rightmost leaf that was written for each eight-byte prefix of a key. An index
 * mostly appends to the entries of one prefix, such as a word, and then needs no search from the
 * root. A hint counts only if the cached leaf's range contains the key, so it never changes a
 * result. Confined to the apply thread.
 */
final class LeafHints {
  private static final int SLOT_BITS = 18;

  /** An OID, and above it more bits of the prefix's hash. */
  private long[] slots = {};

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private int loadedSum;

  /** Returns each operation's leaf. {@code router} finds those that have no valid hint. */
  long[] findLeafOids(
      NodeTable table,
      long rootOid,
      KeyOperations operations,
      Function<KeyOperations, long[]> router) {
    if (slots.length == 0) {
      slots = new long[1 << SLOT_BITS];
    }
    int count = operations.getCount();
    long[] hashes = new long[count];
    for (int index = 0; index < count; index++) {
      hashes[index] =
          HashCommon.murmurHash3(operations.getKeyPrefix(index) + HashCommon.mix(rootOid));
    }
    long[] oids = new long[count];
    for (int index = 0; index < count; index++) {
      long difference = slots[getSlotIndex(hashes[index])] ^ getTag(hashes[index]);
      oids[index] = (difference & ~Limits.MAX_OID) == 0 ? difference : 0;
    }
    @Nullable CachedNode[] leaves = table.findNodes(oids);
    IntArrayList misses = new IntArrayList();
    boolean[] keepsHint = new boolean[count];
    loadBounds(leaves);
    for (int index = 0; index < count; index++) {
      CachedNode leaf = leaves[index];
      boolean valid = leaf != null && leaf.rootOid == rootOid && leaf.base.isLeaf();
      int position = leaf != null && valid ? leaf.base.locateKey(operations, index) : 1;
      if (position != 0) {
        misses.add(index);
        keepsHint[index] = position < 0;
      }
    }
    long[] routedOids = router.apply(operations.selectOperations(misses));
    for (int miss = 0; miss < routedOids.length; miss++) {
      int index = misses.getInt(miss);
      oids[index] = routedOids[miss];
      if (!keepsHint[index]) {
        slots[getSlotIndex(hashes[index])] = getTag(hashes[index]) | routedOids[miss];
      }
    }
    return oids;
  }

  /** Loads the ranges into the CPU's cache, in a loop whose misses overlap. */
  private void loadBounds(@Nullable CachedNode[] leaves) {
    int sum = 0;
    for (CachedNode leaf : leaves) {
      if (leaf != null) {
        byte[] highKey = leaf.base.highKey();
        sum += leaf.base.lowKey().length + (highKey == null ? 0 : highKey.length);
      }
    }
    loadedSum = sum;
  }

  private static int getSlotIndex(long hash) {
    return (int) hash & ((1 << SLOT_BITS) - 1);
  }

  private static long getTag(long hash) {
    return hash & ~Limits.MAX_OID;
  }
}
