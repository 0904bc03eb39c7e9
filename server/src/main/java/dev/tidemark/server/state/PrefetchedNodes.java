package dev.tidemark.server.state;

import dev.tidemark.protocol.Version;
import dev.tidemark.storage.StoreReader;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that were read for commits that are not applied yet, decoded. The oldest are evicted
 * first. Nothing invalidates an entry: each use checks it by TID (M10). Thread-safe.
 */
final class PrefetchedNodes {
  private record StoredNode(CachedNode node, long endTid) {}

  private final StoreReader store;
  private final long capacityBytes;
  private final Long2ObjectLinkedOpenHashMap<StoredNode> nodes =
      new Long2ObjectLinkedOpenHashMap<>();
  private long sizeBytes;

  PrefetchedNodes(StoreReader store, long capacityBytes) {
    this.store = store;
    this.capacityBytes = capacityBytes;
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  /** Adds a node without patches, whose version the store has returned with {@code endTid}. */
  synchronized void putNode(CachedNode node, long endTid) {
    removeNode(node.oid);
    nodes.put(node.oid, new StoredNode(node, endTid));
    sizeBytes += node.getWeightBytes();
    while (sizeBytes > capacityBytes) {
      removeNode(nodes.firstLongKey());
    }
  }

  /** Returns the version at {@code tid}, which the store must have applied, or null. */
  @Nullable CachedNode findNode(long oid, long tid) {
    StoredNode stored;
    synchronized (this) {
      stored = nodes.get(oid);
    }
    return selectNode(stored, tid);
  }

  /** Like {@link #findNode}, but the caller becomes the node's owner and may append patches. */
  @Nullable CachedNode takeNode(long oid, long tid) {
    return selectNode(removeNode(oid), tid);
  }

  private synchronized @Nullable StoredNode removeNode(long oid) {
    StoredNode stored = nodes.remove(oid);
    sizeBytes -= stored == null ? 0 : stored.node().getWeightBytes();
    return stored;
  }

  private @Nullable CachedNode selectNode(@Nullable StoredNode stored, long tid) {
    if (stored == null || stored.node().baseTid > tid) {
      return null;
    }
    boolean isValid =
        stored.endTid() == Version.OPEN
            ? store.getCurrentTid(stored.node().oid) == stored.node().baseTid
            : tid < stored.endTid();
    return isValid ? stored.node() : null;
  }
}
