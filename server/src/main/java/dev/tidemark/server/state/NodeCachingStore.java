package dev.tidemark.server.state;

import dev.tidemark.base.HeapShare;
import dev.tidemark.base.Invariant;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Version;
import dev.tidemark.server.state.CachedNode.Selection;
import dev.tidemark.storage.ForwardingObjectStore;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.NodeEnvelopes;
import dev.tidemark.tree.NodeSource;
import dev.tidemark.tree.RequiredNodes;
import dev.tidemark.tree.TreeNode;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Objects;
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
  /** A node of {@link #viewResidentNodes} is on the disk. It has no stack trace. */
  public static final class NotResidentException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private NotResidentException() {
      super("The node is not in memory", null, false, false);
    }
  }

  /** A patched version that a reader has built, which is a fact and needs no invalidation. */
  private record BuiltVersion(long oid, long startTid, TreeNode node, byte @Nullable [] envelope) {}

  private static final int RECORD_HEADER_BYTES = 48;
  private static final int MAX_BUILT_VERSIONS = 4096;
  private static final int CAPACITY_BYTES_PER_BUILT_VERSION = 1 << 20;

  private final NodeTable table;
  private final AtomicReferenceArray<@Nullable BuiltVersion> builtVersions;

  /** Guards changes of the table. */
  private final StampedLock lock = new StampedLock();

  private final LongAdder writtenNodeBytes = new LongAdder();
  private volatile long evaluatedTid;

  /** Uses up to {@link HeapShare#NODE_CACHE}. */
  public NodeCachingStore(ObjectStore store) {
    this(store, HeapShare.NODE_CACHE.getBytes());
  }

  public NodeCachingStore(ObjectStore store, long capacityBytes) {
    super(store);
    table = new NodeTable(capacityBytes);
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
    RequiredNodes.readNodes(oid -> readNode(oid, tid, blocking), this::isCached, rootOid, write);
  }

  /** Returns whether apply would find the node {@code oid} in memory, and delays its eviction. */
  private boolean isCached(long oid) {
    CachedNode node = table.findNode(oid);
    if (node != null) {
      node.markReferenced();
    }
    return node != null;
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

  /** Saves the store a read for each patch. */
  private @Nullable Version findPatchedVersion(long oid, long snapshotTid) {
    long storeTid = store.getLastTid();
    long cacheTid = evaluatedTid;
    // During a replay the store knows of commits that the cache does not.
    Selection selection =
        storeTid > cacheTid ? null : selectVersion(oid, Math.min(snapshotTid, cacheTid));
    if (selection == null || !selection.isStoredAsPatch() || selection.endTid() <= snapshotTid) {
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
    Selection selection = selectVersion(oid, tid);
    if (selection != null) {
      return selection.patchBytes() == 0
          ? selection.node().base
          : buildVersion(selection, false).node();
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
      lock.unlockWrite(writeStamp);
    }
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
      return result;
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  /** Caches a node that the servers own and the table lacks, within {@link #updateTable}. */
  CachedNode loadNode(long oid, long previousTid) {
    table.evictAboveSlack();
    Version version = store.load(oid, previousTid);
    CachedNode node = createEntry(version, NodeEnvelopes.decodeNode(oid, version.envelope()));
    table.putNode(Objects.requireNonNull(node, "the servers do not own the node"));
    return node;
  }
}
