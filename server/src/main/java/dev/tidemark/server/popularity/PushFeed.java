package dev.tidemark.server.popularity;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Version;
import dev.tidemark.server.state.ImportGuard;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.StoreReader;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The latest versions of popular objects. The first connection that sends a commit's invalidation
 * reads and compresses them; the others share the bytes without a lock. Thread-safe.
 */
final class PushFeed {
  static final int MAX_OBJECT_BYTES = 32 << 10;

  /** A push fits in one frame, so its batch does not overtake it. */
  private static final int MAX_PUSH_BYTES = 56 << 10;

  /** Bounds the time for which one batch holds up its event loop. */
  private static final int MAX_VERSIONS_PER_BATCH = 64;

  static final int VERSION_OVERHEAD_BYTES = 128;

  private static final class Node {
    final Version version;
    final int sizeBytes;

    /** For each group's index, the object's tier as a mask. */
    final long[] tierBits;

    volatile @Nullable Node older;

    Node(Version version, int sizeBytes, long[] tierBits, @Nullable Node older) {
      this.version = version;
      this.sizeBytes = sizeBytes;
      this.tierBits = tierBits;
      this.older = older;
    }
  }

  private final StoreReader store;
  private final Supplier<ReplicatedState> state;
  private final long maxBytes;
  private volatile List<Selection> groupSelections = List.of();
  private volatile @Nullable Node newest;
  private volatile long collectedTid;

  // Guarded by this.
  private final Deque<Node> nodes = new ArrayDeque<>();
  private long sizeBytes;
  private int remainingLoadCount;

  PushFeed(StoreReader store, Supplier<ReplicatedState> state, long maxBytes) {
    this.store = store;
    this.state = state;
    this.maxBytes = maxBytes;
  }

  void setGroupSelections(List<Selection> selections) {
    groupSelections = selections;
  }

  synchronized long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns some selected versions that start within {@code batch}, the newest of each object. */
  List<Version> listVersions(Invalidations batch, Selection selection) {
    if (collectedTid < batch.lastTid()) {
      collectVersions(batch);
    }
    List<Version> versions = new ArrayList<>();
    int remainingBytes = MAX_PUSH_BYTES;
    for (Node node = newest;
        node != null
            && node.version.startTid() > batch.previousTid()
            && versions.size() < MAX_VERSIONS_PER_BATCH;
        node = node.older) {
      if (node.version.startTid() <= batch.lastTid()
          && (node.tierBits[selection.groupIndex()] & selection.tierMask()) != 0
          && node.sizeBytes <= remainingBytes
          && !containsOid(versions, node.version.oid())) {
        versions.add(node.version);
        remainingBytes -= node.sizeBytes;
      }
    }
    return versions;
  }

  private synchronized void collectVersions(Invalidations batch) {
    long afterTid = collectedTid;
    if (afterTid >= batch.lastTid()) {
      return;
    }
    List<Selection> selections = groupSelections;
    remainingLoadCount = MAX_VERSIONS_PER_BATCH;
    InvalidationRecords.decode(
        batch.records(),
        (tid, oid) -> {
          if (tid > afterTid && remainingLoadCount > 0) {
            collectVersion(tid, oid, selections);
          }
        });
    collectedTid = batch.lastTid();
  }

  private void collectVersion(long tid, long oid, List<Selection> selections) {
    long[] tierBits = null;
    for (Selection selection : selections) {
      long tierBit = selection.ranking().findTierBit(oid);
      if (tierBit != 0) {
        tierBits = tierBits == null ? new long[Rankings.MAX_GROUP_COUNT] : tierBits;
        tierBits[selection.groupIndex()] = tierBit;
      }
    }
    if (tierBits == null) {
      return;
    }
    remainingLoadCount--;
    Version version = loadVersion(oid, tid);
    byte[] envelope = version == null ? null : version.envelope();
    if (version == null || envelope == null) {
      return;
    }
    byte[] compressed = Compression.compressIfPlain(envelope);
    if (compressed.length > MAX_OBJECT_BYTES) {
      return;
    }
    Node node =
        new Node(
            new Version(oid, tid, version.endTid(), compressed),
            compressed.length + VERSION_OVERHEAD_BYTES,
            tierBits,
            newest);
    nodes.add(node);
    sizeBytes += node.sizeBytes;
    while (sizeBytes > maxBytes && nodes.size() > 1) {
      sizeBytes -= nodes.remove().sizeBytes;
      nodes.element().older = null;
    }
    newest = node;
  }

  /** Returns the version that {@code tid} wrote, if a client may cache it. It reads no disk. */
  private @Nullable Version loadVersion(long oid, long tid) {
    try {
      Version version = store.loadIfResident(oid, tid);
      // The horizon is checked after the read, which reclamation may have raced with.
      ReplicatedState current = state.get();
      return version != null
              && current.findSnapshotError(tid) == null
              && ImportGuard.findSnapshotRefusal(tid, store, current) == null
              && version.startTid() == tid
              && version.isCacheable()
          ? version
          : null;
    } catch (DamagedRecordException | UncheckedIOException _) {
      return null; // A client's own load repairs or reports it.
    }
  }

  private static boolean containsOid(List<Version> versions, long oid) {
    for (Version version : versions) {
      if (version.oid() == oid) {
        return true;
      }
    }
    return false;
  }
}
