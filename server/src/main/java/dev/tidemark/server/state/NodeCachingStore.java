package dev.tidemark.server.state;

import dev.tidemark.base.HeapShare;
import dev.tidemark.base.Invariant;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Version;
import dev.tidemark.server.state.CachedNode.Selection;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ForwardingObjectStore;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.run.NotResidentException;
import dev.tidemark.storage.run.RunStore;
import dev.tidemark.tree.MalformedTreeException;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.NodeEnvelopes;
import dev.tidemark.tree.NodeLimits;
import dev.tidemark.tree.NodeSource;
import dev.tidemark.tree.RequiredNodes;
import dev.tidemark.tree.TreeNode;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A store that keeps the nodes of maps decoded, for apply, votes, queries and loads. Thread-safe;
 * readers never wait for a lock.
 *
 * <p>Every entry is current through the last commit that the {@link MapEvaluator} has evaluated,
 * which is before that commit is published. So an entry answers for every published TID from its
 * base on. No result depends on what is cached.
 */
public final class NodeCachingStore extends ForwardingObjectStore {
  /** A patched version that a reader has built, which is a fact and needs no invalidation. */
  private record BuiltVersion(long oid, long startTid, TreeNode node, byte @Nullable [] envelope) {}

  private static final int RECORD_HEADER_BYTES = 48;
  private static final int MAX_BUILT_VERSIONS = 4096;
  private static final int CAPACITY_BYTES_PER_BUILT_VERSION = 64 << 10;

  /**
   * A node above twice the default size may use only one slot of the built versions in this many.
   */
  private static final int SLOTS_PER_LARGE_NODE = 16;

  /** The part of the capacity that holds {@link PrefetchedNodes}. */
  private static final int PREFETCH_DIVISOR = 8;

  private static final long MAX_PREFETCH_BYTES = 64 << 20;

  /** For this many commits after a miss, log entries are read ahead. */
  private static final int COLD_COMMIT_COUNT = 4096;

  private final NodeWorkers workers;
  private final RunStore runs;
  private final PrefetchedNodes prefetchedNodes;
  private final AtomicInteger remainingColdCommits = new AtomicInteger(COLD_COMMIT_COUNT);
  private final NodeTable table;
  private final AtomicReferenceArray<@Nullable BuiltVersion> builtVersions;

  /** Guards changes of the table. */
  private final StampedLock lock = new StampedLock();

  private final LongAdder writtenNodeBytes = new LongAdder();
  private volatile long evaluatedTid;

  /** Uses up to {@link HeapShare#NODE_CACHE}, and no other threads. */
  public NodeCachingStore(ObjectStore store) {
    this(store, HeapShare.NODE_CACHE.getBytes());
  }

  public NodeCachingStore(ObjectStore store, long capacityBytes) {
    this(store, capacityBytes, NodeWorkers.NONE);
  }

  public NodeCachingStore(ObjectStore store, long capacityBytes, NodeWorkers workers) {
    super(store);
    this.workers = workers;
    runs =
        new RunStore(
            store, Math.min(capacityBytes, HeapShare.RUN_CACHE.getBytes()), workers.reads());
    long prefetchBytes = Math.min(MAX_PREFETCH_BYTES, capacityBytes / PREFETCH_DIVISOR);
    prefetchedNodes = new PrefetchedNodes(store, prefetchBytes);
    table = new NodeTable(capacityBytes - prefetchBytes);
    builtVersions =
        new AtomicReferenceArray<>(
            Math.clamp(capacityBytes / CAPACITY_BYTES_PER_BUILT_VERSION, 1, MAX_BUILT_VERSIONS));
  }

  /**
   * Returns the nodes at the published {@code tid}. It may wait for the disk. The caller checks the
   * horizon afterwards, also after an exception.
   */
  public NodeSource viewNodes(long tid) {
    return oid -> readNode(oid, tid, true);
  }

  /** Like {@link #viewNodes}, but throws a {@link NotResidentException} instead of waiting. */
  public NodeSource viewResidentNodes(long tid) {
    return oid -> readNode(oid, tid, false);
  }

  /**
   * Reads the {@link RequiredNodes} of {@code write} at the published {@code tid}.
   *
   * @param blocking whether to wait for the disk instead of throwing a {@link NotResidentException}
   */
  public void readRequiredNodes(long tid, long rootOid, MapWrite write, boolean blocking) {
    RequiredNodes.readNodes(
        oid -> readNode(oid, tid, blocking), oid -> isDecoded(oid, tid), rootOid, write);
  }

  /**
   * Reads the nodes that the key operations of {@code writesByRootOid} need at the published {@code
   * tid}, in parallel, and keeps them decoded for apply.
   */
  public void readRequiredNodes(long tid, Map<Long, MapWrite> writesByRootOid) {
    NodeBatch batch = new NodeBatch();
    for (Map.Entry<Long, MapWrite> entry : writesByRootOid.entrySet()) {
      for (int next = 0; next < entry.getValue().operations().getCount(); ) {
        next = batch.addOperations(entry.getKey(), entry.getValue(), next);
        if (batch.isFull()) {
          batch.readNodes(this, tid);
          batch = new NodeBatch();
        }
      }
    }
    batch.readNodes(this, tid);
  }

  /** Reads {@code batch} as a hint, and returns the size of the nodes that it has loaded. */
  long prefetchBatch(NodeBatch batch, long tid) {
    try {
      long loadedBytes = batch.readNodes(this, tid);
      if (loadedBytes > 0) {
        remainingColdCommits.set(COLD_COMMIT_COUNT);
      }
      return loadedBytes;
    } catch (MalformedTreeException | DamagedRecordException | UncheckedIOException _) {
      // The map does not exist at tid, or apply reports the failure when it needs the node.
      return 0;
    }
  }

  /** Loads the nodes at {@code tid} in parallel, and keeps them for apply. */
  CachedNode[] prefetchNodes(long[] oids, long tid) {
    CachedNode[] nodes = new CachedNode[oids.length];
    workers
        .reads()
        .forEachIndex(
            oids.length,
            index -> {
              Version version = store.load(oids[index], tid);
              nodes[index] = createOwnedEntry(version);
              prefetchedNodes.putNode(nodes[index], version.endTid());
            });
    return nodes;
  }

  /** Returns the node at {@code tid}, or null if that needs the store. */
  @Nullable TreeNode findDecodedNode(long oid, long tid) {
    Selection selection = selectVersion(oid, tid);
    if (selection != null) {
      return selection.patchBytes() == 0
          ? selection.node().base
          : buildVersion(selection, false).node();
    }
    CachedNode prefetched = prefetchedNodes.findNode(oid, tid);
    return prefetched == null ? null : prefetched.base;
  }

  /** Returns the last commit that is both evaluated and stored. */
  long getStoredTid() {
    return Math.min(evaluatedTid, store.getLastTid());
  }

  boolean hasRecentMisses() {
    return remainingColdCommits.get() > 0;
  }

  long getPrefetchCapacityBytes() {
    return prefetchedNodes.getCapacityBytes();
  }

  /** Returns the reader of the maps that are stored as sorted runs, which have no tree nodes. */
  public RunStore getRuns() {
    return runs;
  }

  public NodeWorkers getWorkers() {
    return workers;
  }

  /** Returns whether apply would find the node {@code oid} in memory, and delays its eviction. */
  boolean isDecoded(long oid, long tid) {
    CachedNode node = table.findNode(oid);
    if (node != null) {
      node.markReferenced();
    }
    return node != null || prefetchedNodes.findNode(oid, tid) != null;
  }

  @Override
  public Version load(long oid, long snapshotTid) {
    Version version = findPatchedVersion(oid, snapshotTid);
    return version != null ? version : store.load(oid, snapshotTid);
  }

  @Override
  public @Nullable Version loadIfResident(long oid, long snapshotTid) {
    Version version = findPatchedVersion(oid, snapshotTid);
    return version != null
            && Objects.requireNonNull(version.envelope()).length <= MAX_RESIDENT_BYTES
        ? version
        : store.loadIfResident(oid, snapshotTid);
  }

  /**
   * Returns the cache's copy of a node, for a peer whose stored copy is damaged like this one's.
   */
  public @Nullable Version findCachedVersion(long oid, long snapshotTid) {
    return findVersion(oid, snapshotTid, /* onlyPatched= */ false);
  }

  /** Saves the store a read for each patch. */
  private @Nullable Version findPatchedVersion(long oid, long snapshotTid) {
    return findVersion(oid, snapshotTid, /* onlyPatched= */ true);
  }

  private @Nullable Version findVersion(long oid, long snapshotTid, boolean onlyPatched) {
    long storeTid = store.getLastTid();
    long cacheTid = evaluatedTid;
    // During a replay the store knows of commits that the cache does not.
    Selection selection =
        storeTid > cacheTid ? null : selectVersion(oid, Math.min(snapshotTid, cacheTid));
    if (selection == null
        || (onlyPatched && !selection.isStoredAsPatch())
        || selection.endTid() <= snapshotTid) {
      return null;
    }
    return new Version(
        oid, selection.startTid(), selection.endTid(), buildVersion(selection, true).envelope());
  }

  private @Nullable Selection selectVersion(long oid, long tid) {
    CachedNode node = table.findNode(oid);
    if (node == null) {
      return null;
    }
    node.markReferenced();
    return node.selectVersion(tid);
  }

  private TreeNode readNode(long oid, long tid, boolean blocking) {
    TreeNode decoded = findDecodedNode(oid, tid);
    if (decoded != null) {
      return decoded;
    }
    long stamp = lock.tryOptimisticRead();
    long cacheTid = evaluatedTid;
    boolean storeIsCurrent = store.getLastTid() >= cacheTid;
    Version version = blocking ? store.load(oid, tid) : store.loadIfResident(oid, tid);
    if (version == null) {
      throw new NotResidentException();
    }
    TreeNode node = NodeEnvelopes.decodeNode(oid, version.envelope());
    if (storeIsCurrent && version.startTid() <= cacheTid && version.endTid() == Version.OPEN) {
      offerNode(createEntry(version, node), stamp);
    }
    return node;
  }

  /** Adds a current node, unless a commit was evaluated since {@code stamp}. */
  private void offerNode(@Nullable CachedNode node, long stamp) {
    long writeStamp = node == null ? 0 : lock.tryConvertToWriteLock(stamp);
    if (node == null || writeStamp == 0) {
      return;
    }
    try {
      if (table.findNode(node.oid) == null) {
        table.putNode(node);
        table.evictNodes();
      }
    } finally {
      unlockTable(writeStamp);
    }
  }

  /** Also has the store merge the chains of evicted nodes, whose next read is from the disk. */
  private void unlockTable(long writeStamp) {
    long[] evictedOids = table.takeEvictedChainOids();
    lock.unlockWrite(writeStamp);
    for (long oid : evictedOids) {
      store.requestChainMerge(oid);
    }
  }

  private static CachedNode createOwnedEntry(Version version) {
    CachedNode node =
        createEntry(version, NodeEnvelopes.decodeNode(version.oid(), version.envelope()));
    if (node == null) {
      throw new MalformedTreeException("the servers do not own node " + version.oid());
    }
    return node;
  }

  /** Returns null for a node that clients still write. */
  private static @Nullable CachedNode createEntry(Version version, TreeNode node) {
    byte[] envelope = Objects.requireNonNull(version.envelope());
    ObjectKind kind = Envelope.getKind(envelope);
    if (kind.isObject()) {
      return null;
    }
    long rootOid = kind.isRoot() ? version.oid() : NodeEnvelopes.getRootOid(envelope);
    return new CachedNode(version.oid(), rootOid, kind.isUncached(), version.startTid(), node, 0);
  }

  private BuiltVersion buildVersion(Selection selection, boolean withEnvelope) {
    CachedNode cached = selection.node();
    long startTid = selection.startTid();
    int index = Math.floorMod(HashCommon.mix(cached.oid * 31 + startTid), builtVersions.length());
    if (cached.base.getSizeBytes() + selection.patchBytes() > 2 * NodeLimits.DEFAULT_NODE_BYTES) {
      index -= index % SLOTS_PER_LARGE_NODE;
    }
    BuiltVersion built = builtVersions.getAcquire(index);
    if (built == null || built.oid != cached.oid || built.startTid != startTid) {
      TreeNode node = cached.createNode(selection.patchBytes());
      built = new BuiltVersion(cached.oid, startTid, node, null);
    } else if (!withEnvelope || built.envelope != null) {
      return built;
    }
    if (withEnvelope) {
      built = new BuiltVersion(cached.oid, startTid, built.node, cached.encodeEnvelope(built.node));
    }
    builtVersions.setRelease(index, built);
    return built;
  }

  /** Returns about how much apply has added to the store for the nodes of maps. */
  public long getWrittenNodeBytes() {
    return writtenNodeBytes.sum();
  }

  // The rest is for the apply thread.

  void recordWrittenNodes(int versionCount, long payloadBytes) {
    writtenNodeBytes.add((long) RECORD_HEADER_BYTES * versionCount + payloadBytes);
  }

  /** Starts at the checkpoint whose last commit is {@code tid}. */
  void startAt(long tid) {
    Invariant.check(table.getSizeBytes() == 0, "the cache is empty at a checkpoint");
    evaluatedTid = tid;
  }

  /** Runs {@code evaluation}, which brings the table to the commit {@code tid}. */
  <T> T updateTable(long tid, Function<NodeTable, T> evaluation) {
    long stamp = lock.writeLock();
    try {
      T result = evaluation.apply(table);
      table.evictNodes();
      evaluatedTid = tid;
      if (hasRecentMisses()) {
        remainingColdCommits.decrementAndGet();
      }
      return result;
    } finally {
      unlockTable(stamp);
    }
  }

  /** Returns a node that the table lacks, or null unless it was prefetched. */
  @Nullable CachedNode takePrefetchedNode(long oid, long previousTid) {
    return prefetchedNodes.takeNode(oid, previousTid);
  }

  /** Returns a node that the table lacks. Workers of the apply thread may call it. */
  CachedNode loadNode(long oid, long previousTid) {
    CachedNode node = takePrefetchedNode(oid, previousTid);
    if (node != null) {
      return node;
    }
    remainingColdCommits.set(COLD_COMMIT_COUNT);
    return createOwnedEntry(store.load(oid, previousTid));
  }
}
