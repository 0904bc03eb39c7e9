package dev.tidemark.server.copy;

import dev.tidemark.protocol.Version;
import dev.tidemark.server.state.NodeCachingStore;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ForwardingObjectStore;
import dev.tidemark.storage.ObjectStore;
import java.util.function.Supplier;

/** Answers the {@link RepairRequest}s of peers. Thread-safe. */
public final class RepairResponder {
  private final ObjectStore store;
  private final Supplier<ReplicatedState> state;
  private final LargeVersionLock largeVersionLock = new LargeVersionLock();

  /** {@code store} does not repair. */
  public RepairResponder(
      ObjectStore store, NodeCachingStore nodeCache, Supplier<ReplicatedState> state) {
    this.store = new CacheBackedStore(store, nodeCache);
    this.state = state;
  }

  public Version readVersion(RepairRequest request) {
    return request.readVersion(store, state);
  }

  public byte[] createReply(RepairRequest request) {
    long tid = Math.max(request.lastTid(), state.get().getHorizonTid());
    return largeVersionLock.runLoad(
        store.estimateLoadBytes(request.oid(), tid),
        () -> RepairRequest.encodeReply(readVersion(request)));
  }

  /** A vote accepts a cached node unread, so the members that lack it need that copy. */
  private static final class CacheBackedStore extends ForwardingObjectStore {
    private final NodeCachingStore nodeCache;

    CacheBackedStore(ObjectStore store, NodeCachingStore nodeCache) {
      super(store);
      this.nodeCache = nodeCache;
    }

    @Override
    public Version load(long oid, long snapshotTid) {
      try {
        return store.load(oid, snapshotTid);
      } catch (DamagedRecordException damage) {
        Version cached = nodeCache.findCachedVersion(oid, snapshotTid);
        if (cached == null) {
          throw damage;
        }
        return cached;
      }
    }
  }
}
