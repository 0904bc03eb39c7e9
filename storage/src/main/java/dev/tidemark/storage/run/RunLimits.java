package dev.tidemark.storage.run;

import dev.tidemark.tree.NodeLimits;

/**
 * The sizes at which a run map flushes, merges and splits. They follow from its {@code
 * maxNodeBytes}, so that tests reach deep trees with few keys. Every server must make the same
 * decisions from the same log, so they are part of the log's format.
 *
 * @param blockBytes the size at which a block of a run ends
 * @param bufferBytes the total size of runs at which a node pushes them to its children
 * @param maxRunCount the average number of runs at which a node merges them
 */
record RunLimits(int blockBytes, int bufferBytes, int maxRunCount, int maxChildCount) {
  /** A sealed table becomes a run this many ticks later. */
  static final int FLUSH_DELAY_TICKS = 2;

  /** A merge is installed this many ticks after its start. */
  static final int MERGE_DELAY_TICKS = 4;

  /** Bounds what one commit installs. Only a node at twice its limits exceeds it. */
  static final int MAX_MERGES_PER_TICK = 3;

  private static final int MIN_SLOT_COUNT = 4;
  private static final int MIN_DIRECT_BYTES = 1024;

  static RunLimits fromNodeBytes(int maxNodeBytes) {
    int nodeBytes = Math.min(maxNodeBytes, NodeLimits.DEFAULT_NODE_BYTES);
    int blockBytes = 2 * nodeBytes;
    return new RunLimits(
        blockBytes,
        blockBytes * ((nodeBytes * nodeBytes) >> 15),
        Math.clamp(nodeBytes / 64, 4, 10),
        Math.clamp(nodeBytes / 64, 4, 16));
  }

  /** Returns the size of operations at which a table is sealed. */
  int getTableBytes() {
    return bufferBytes / 4;
  }

  /** Returns the size from which a write becomes runs at once, which saves writing it twice. */
  int getDirectBytes() {
    return Math.max(getTableBytes(), MIN_DIRECT_BYTES);
  }

  /** Returns the size at which a large write continues in the next slot. */
  int getSlotBytes() {
    return bufferBytes / 16;
  }

  /** Returns the slots of a table. The first tables are small, so that a small map stays small. */
  int computeSlotCount(long generation) {
    int maxCount = Math.max(MIN_SLOT_COUNT, bufferBytes >> 12);
    return Math.min(maxCount, MIN_SLOT_COUNT << (2 * Math.clamp(generation - 1, 0, 8)));
  }

  /** Returns how many removals of one term a node may hold, all of which a query may skip. */
  int getMaxTermRemovalCount() {
    return Math.max(16, bufferBytes >> 9);
  }
}
