package dev.tidemark.server.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The cached nodes by OID, with open addressing and clock eviction. One thread at a time changes
 * it. Lookups take no lock, and may miss an entry that a removal is moving.
 *
 * <p>A general cache would cost two more cache misses and a queue operation for each key.
 */
final class NodeTable {
  private static final long MAX_SUPERSEDED_BYTES = 64 << 20;
  private static final int CLOCK_STRIDE = 0x9e3779b9;

  private final long capacityBytes;

  /** The entries that link to the one they replaced, oldest first. */
  private final Deque<CachedNode> successors = new ArrayDeque<>();

  /** The {@link #successors} that have left the table. They count as superseded. */
  private final Set<CachedNode> removedSuccessors = new HashSet<>();

  private final LongArrayList evictedChainOids = new LongArrayList();

  private volatile AtomicReferenceArray<@Nullable CachedNode> slots =
      new AtomicReferenceArray<>(16);
  private int entryCount;
  private long sizeBytes;
  private long supersededBytes;
  private int clockIndex;

  NodeTable(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  @Nullable CachedNode findNode(long oid) {
    AtomicReferenceArray<@Nullable CachedNode> array = slots;
    for (int index = getHomeIndex(array, oid); ; index = getNextIndex(array, index)) {
      CachedNode node = array.getAcquire(index);
      if (node == null || node.oid == oid) {
        return node;
      }
    }
  }

  /**
   * For the thread that changes the table. Each step is one loop, so that its cache misses overlap.
   */
  @Nullable CachedNode[] findNodes(long[] oids) {
    AtomicReferenceArray<@Nullable CachedNode> array = slots;
    @Nullable CachedNode[] nodes = new CachedNode[oids.length];
    for (int index = 0; index < oids.length; index++) {
      nodes[index] = array.getPlain(getHomeIndex(array, oids[index]));
    }
    long[] homeOids = new long[oids.length];
    for (int index = 0; index < oids.length; index++) {
      CachedNode node = nodes[index];
      homeOids[index] = node == null ? -1 : node.oid;
    }
    for (int index = 0; index < oids.length; index++) {
      if (homeOids[index] != oids[index]) {
        nodes[index] = findNode(oids[index]);
      }
    }
    return nodes;
  }

  /** Adds a node. An entry that it replaces stays readable for a while, for older snapshots. */
  void putNode(CachedNode node) {
    int index = findIndex(slots, node.oid);
    CachedNode replaced = slots.getPlain(index);
    if (replaced == null) {
      entryCount++;
    } else {
      node.previous = replaced;
      successors.add(node);
      sizeBytes -= replaced.getWeightBytes();
      supersededBytes += replaced.getWeightBytes();
    }
    node.markReferenced();
    sizeBytes += node.getWeightBytes();
    slots.setRelease(index, node);
    if (entryCount > slots.length() / 4) {
      growTable();
    }
  }

  void removeNode(long oid) {
    AtomicReferenceArray<@Nullable CachedNode> array = slots;
    int freeIndex = findIndex(array, oid);
    CachedNode removed = array.getPlain(freeIndex);
    if (removed == null) {
      return;
    }
    entryCount--;
    sizeBytes -= removed.getWeightBytes();
    if (removed.previous != null) {
      removedSuccessors.add(removed);
      supersededBytes += removed.getWeightBytes();
    }
    int mask = array.length() - 1;
    for (int index = getNextIndex(array, freeIndex); ; index = getNextIndex(array, index)) {
      CachedNode node = array.getPlain(index);
      if (node == null) {
        array.setRelease(freeIndex, null);
        return;
      }
      if (((index - getHomeIndex(array, node.oid)) & mask) >= ((index - freeIndex) & mask)) {
        array.setRelease(freeIndex, node);
        freeIndex = index;
      }
    }
  }

  /** Accounts for the growth of an entry's buffer. */
  void addBytes(int byteCount) {
    sizeBytes += byteCount;
  }

  long getSizeBytes() {
    return sizeBytes + supersededBytes;
  }

  /** Returns by how much one commit may exceed the capacity, in the table and again beside it. */
  long getSlackBytes() {
    return capacityBytes / 8;
  }

  /** Evicts during a large commit. */
  void evictAboveSlack() {
    if (getSizeBytes() > capacityBytes + getSlackBytes()) {
      evictNodes();
    }
  }

  void evictNodes() {
    dropSupersededNodes();
    while (getSizeBytes() > capacityBytes) {
      // An odd stride visits every slot, but does not leave the table empty behind it and full
      // ahead.
      clockIndex = (clockIndex + CLOCK_STRIDE) & (slots.length() - 1);
      CachedNode node = slots.getPlain(clockIndex);
      if (node != null && node.referenced) {
        node.referenced = false;
      } else if (node != null) {
        removeNode(node.oid);
        if (node.getBufferBytes() > 0 || node.baseChainLength > 0) {
          evictedChainOids.add(node.oid);
        }
        dropSupersededNodes();
      }
    }
  }

  /** Returns the patched nodes that were evicted since the last call. */
  long[] takeEvictedChainOids() {
    long[] oids = evictedChainOids.toLongArray();
    evictedChainOids.clear();
    return oids;
  }

  private void dropSupersededNodes() {
    while (supersededBytes > Math.min(MAX_SUPERSEDED_BYTES, capacityBytes / 8)) {
      CachedNode successor = successors.remove();
      supersededBytes -= Objects.requireNonNull(successor.previous).getWeightBytes();
      successor.previous = null;
      if (!removedSuccessors.isEmpty() && removedSuccessors.remove(successor)) {
        supersededBytes -= successor.getWeightBytes();
      }
    }
  }

  private void growTable() {
    AtomicReferenceArray<@Nullable CachedNode> grown =
        new AtomicReferenceArray<>(2 * slots.length());
    for (int index = 0; index < slots.length(); index++) {
      CachedNode node = slots.getPlain(index);
      if (node != null) {
        grown.setPlain(findIndex(grown, node.oid), node);
      }
    }
    slots = grown;
  }

  /** Returns the slot of {@code oid}, or the free one in which it belongs. */
  private static int findIndex(AtomicReferenceArray<@Nullable CachedNode> array, long oid) {
    for (int index = getHomeIndex(array, oid); ; index = getNextIndex(array, index)) {
      CachedNode node = array.getPlain(index);
      if (node == null || node.oid == oid) {
        return index;
      }
    }
  }

  /** Fibonacci hashing spreads the consecutive OIDs of nodes almost without collisions. */
  private static int getHomeIndex(AtomicReferenceArray<@Nullable CachedNode> array, long oid) {
    return (int) ((oid * 0x9e3779b97f4a7c15L) >>> (Long.numberOfLeadingZeros(array.length()) + 1));
  }

  private static int getNextIndex(AtomicReferenceArray<@Nullable CachedNode> array, int index) {
    return (index + 1) & (array.length() - 1);
  }
}
