package dev.tidemark.storage.run;

import dev.tidemark.tree.MapWrite;

/**
 * Estimates what apply changes in the run maps of one commit. Other commits may advance a map
 * before that, so every write counts as one that finds its table full and its merges due.
 */
public final class RunEstimate {
  /** The root, a leaf, a table of the smallest size, and the slots of a write within one table. */
  private static final int FIXED_OBJECT_COUNT = 12;

  /** What has accumulated for the first tick, in ordinary ticks, when the map is not read. */
  private static final int PENDING_TICK_COUNT = 2;

  /** A merge writes its result to the store, and possibly to the {@link EnvelopeBuffer}'s file. */
  private static final int MERGE_COPY_COUNT = 2;

  private final RunFormat format;
  private long objectCount;
  private long tickObjectCount;
  private long slotCount;
  private long mergeBytes;

  public RunEstimate(RunFormat format) {
    this.format = format;
  }

  /** Adds a generous bound that needs no read. It lacks the objects that the action deletes. */
  public void addBound(MapWrite write) {
    RunLimits limits = RunLimits.fromNodeBytes(write.maxNodeBytes());
    long pendingTickCount = write.appendsOperations() ? PENDING_TICK_COUNT : 0;
    long tickCount = addOperations(write, limits, RunLimits.MAX_MERGES_PER_TICK) + pendingTickCount;
    objectCount += pendingTickCount * computeTickObjectCount(limits, RunLimits.MAX_MERGES_PER_TICK);
    mergeBytes += tickCount * RunLimits.MAX_MERGES_PER_TICK * limits.bufferBytes();
  }

  /** Adds the pending work of the map {@code rootOid} at {@code tid}. It may wait for the disk. */
  public void addWrite(RunStore runs, long rootOid, long tid, MapWrite write) {
    RunLimits limits = RunLimits.fromNodeBytes(write.maxNodeBytes());
    int levelCount = 2;
    if (write.appendsOperations()) {
      RunReader reader = new RunReader(runs, rootOid, tid, RunReader.Mode.BLOCKING);
      RunRoot root = reader.readRoot();
      levelCount = root.top().level() + 1;
      for (LogTable table : root.tables()) {
        if (table.sealedCount() > 0) {
          addInput(
              reader.readSlot(table.firstOid() + table.sealedCount() - 1).tableBytes(), 2, limits);
        }
      }
      for (Merge merge : root.merges()) {
        BufferNode node = NodePath.findNode(reader, root.top(), merge.address()).node();
        addInput(Run.sumRuns(node.runs(), Run::sizeBytes), computeOverheadCount(node), limits);
      }
    }
    // A table is a quarter of a buffer, so a level fills a node in four ticks, or in two by its
    // runs.
    long tickCount =
        addOperations(write, limits, Math.min(levelCount / 2, RunLimits.MAX_MERGES_PER_TICK));
    mergeBytes += tickCount * limits.getTableBytes() * levelCount;
  }

  /** Returns the number of objects that are written or deleted. */
  public long getObjectCount() {
    long createdCount =
        slotCount <= format.maxCreatedSlotCount
            ? slotCount
            : format.maxCreatedSlotCount + LogTable.MAX_CAPACITY;
    // A new table replaces one of at most a quarter of its size.
    return objectCount + tickObjectCount + createdCount + createdCount / 4;
  }

  /** Returns the part of {@link #getObjectCount} that grows with the operations. */
  public long getTickObjectCount() {
    return tickObjectCount;
  }

  /** Returns the disk space that the merges need. */
  public long getMergeDiskBytes() {
    return MERGE_COPY_COUNT * mergeBytes;
  }

  /** Returns the number of tables that the operations fill. */
  private long addOperations(MapWrite write, RunLimits limits, int mergesPerTick) {
    int operationBytes = write.operations().data().length;
    long tickCount = operationBytes / limits.getTableBytes();
    int maxSlotCount = limits.computeSlotCount(Long.MAX_VALUE);
    int tableCount = RunLimits.FLUSH_DELAY_TICKS + 1;
    objectCount += write.isReadOnly() ? 0 : FIXED_OBJECT_COUNT;
    objectCount +=
        operationBytes >= limits.getDirectBytes()
            ? (long) RunLimits.FLUSH_DELAY_TICKS * maxSlotCount
            : 0;
    tickObjectCount += tickCount * computeTickObjectCount(limits, mergesPerTick);
    slotCount +=
        Math.min(tickCount + (write.appendsOperations() ? 1 : 0), tableCount) * maxSlotCount;
    return tickCount;
  }

  /** {@code overheadCount} is the number of objects besides the full blocks. */
  private void addInput(long inputBytes, int overheadCount, RunLimits limits) {
    objectCount += inputBytes / limits.blockBytes() + overheadCount;
    mergeBytes += inputBytes;
  }

  /** A run has an index and a partial block. The new runs take the OIDs of the merged ones. */
  private static int computeOverheadCount(BufferNode node) {
    int childCount = node.children().size();
    return 2 + childCount + 2 * Math.max(node.runs().size(), childCount);
  }

  /**
   * Counts a flush, and merges of twice a buffer. About every second merge also writes a node, an
   * index and a partial block for each child.
   */
  private static long computeTickObjectCount(RunLimits limits, int mergeCount) {
    long blockCount = limits.bufferBytes() / limits.blockBytes();
    return blockCount / 2 + 2 + mergeCount * (2 * blockCount + 3L * limits.maxChildCount() / 2);
  }
}
