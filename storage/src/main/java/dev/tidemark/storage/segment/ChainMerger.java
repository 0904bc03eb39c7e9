package dev.tidemark.storage.segment;

import dev.tidemark.base.concurrent.ParallelLoop;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Version;
import dev.tidemark.tree.NodeLimits;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces chains of patches with whole records of the same version, oldest chain first, as a
 * buffer pool writes back its dirty pages. That frees the oldest segments of patches, and returns a
 * leaf that is no longer written to one read. The chain of a node that leaves the server's cache is
 * merged at once, so that a cold node takes at most two reads (M10). Thread-safe.
 */
final class ChainMerger {
  private static final Logger logger = LoggerFactory.getLogger(ChainMerger.class);
  private static final int SPACE_CHECK_CHAINS = 256;

  /** Further requests are ignored, and their chains merged when they are old. */
  private static final int MAX_REQUEST_COUNT = 1 << 16;

  private final StoreState store;
  private final ParallelLoop workers;

  /** Guarded by itself. */
  private final LongLinkedOpenHashSet requestedOids = new LongLinkedOpenHashSet();

  private final VersionReader reader;
  private final BooleanSupplier stopping;

  ChainMerger(
      StoreState store, VersionReader reader, ParallelLoop workers, BooleanSupplier stopping) {
    this.workers = workers;
    this.store = store;
    this.reader = reader;
    this.stopping = stopping;
  }

  void requestMerge(long oid) {
    if (hasLongChain(oid)) {
      synchronized (requestedOids) {
        if (requestedOids.size() < MAX_REQUEST_COUNT) {
          requestedOids.add(oid);
        }
      }
    }
  }

  private boolean hasLongChain(long oid) {
    return RecordAddress.getChainLength(store.index.getAddress(oid)) > 1;
  }

  /** Merges the next requested chains, and returns whether there were any. */
  boolean mergeRequestedChains() throws IOException {
    LongList oids = new LongArrayList();
    synchronized (requestedOids) {
      while (!requestedOids.isEmpty() && oids.size() < SPACE_CHECK_CHAINS) {
        oids.add(requestedOids.removeFirstLong());
      }
    }
    oids.removeIf((long oid) -> !hasLongChain(oid));
    return !oids.isEmpty() && tryMergeBatch(oids);
  }

  /** Returns false if the disk has no space for the merged records. */
  private boolean tryMergeBatch(LongList oids) throws IOException {
    long batchBytes = SPACE_CHECK_CHAINS * (long) NodeLimits.MAX_NODE_BYTES;
    // Without history, the merged chains are freed at once. A compaction must still fit afterwards.
    boolean reclaimsSpace =
        store.horizonTid >= store.lastTid
            && batchBytes + store.segments.getTargetSegmentBytes()
                <= store.getMaxReclaimCopyBytes();
    if (!reclaimsSpace && !store.hasSpaceFor(batchBytes)) {
      return false;
    }
    mergeChains(oids);
    return true;
  }

  /** Ends the chains of {@code oids} in parallel. */
  void mergeChains(LongList oids) {
    workers.forEachIndex(oids.size(), index -> mergeChain(oids.getLong(index)));
  }

  /** Merges the chains that are due, and returns whether there were any. One caller at a time. */
  boolean mergeOldestChains() throws IOException {
    List<Segment> dueSegments = selectSegments();
    if (dueSegments.isEmpty()) {
      store.isMergeBlocked = false;
      return false;
    }
    IntSet dueIds = new IntOpenHashSet();
    dueSegments.forEach(segment -> dueIds.add(segment.id));
    LongArrayList oids = store.index.listChains(dueIds::contains);
    for (int start = 0;
        start < oids.size() && !stopping.getAsBoolean();
        start += SPACE_CHECK_CHAINS) {
      mergeRequestedChains();
      if (!tryMergeBatch(oids.subList(start, Math.min(oids.size(), start + SPACE_CHECK_CHAINS)))) {
        store.isMergeBlocked = true;
        return false;
      }
      store.isMergeBlocked = false;
    }
    for (Segment segment : dueSegments) {
      if (store.hasLiveBytes(segment) && !stopping.getAsBoolean()) {
        segment.damaged = true;
        logger.warn(
            "Segment {} and all later segments of patches are kept until its damaged chains are replaced",
            segment.getPath());
      }
    }
    return true;
  }

  /**
   * Selects the segments that are too old, or are followed by more patches than the store has
   * current bytes. So merging at most doubles the bytes that patches write.
   */
  private List<Segment> selectSegments() {
    long remainingBytes = 2 * store.settings.minSegmentBytes() + store.segments.getLiveBytes();
    List<Segment> dueSegments = new ArrayList<>();
    for (Segment segment : store.segments.listPatchSegments().reversed()) {
      boolean expired =
          store.environment.nanoClock.getAsLong() - segment.openedNanos
              >= store.settings.maxChainAge().toNanos();
      if (expired && !segment.sealed) {
        sealPatchSegment();
      }
      if ((expired || remainingBytes < 0) && segment.liveBytes > 0 && !segment.damaged) {
        dueSegments.add(segment);
      }
      remainingBytes -= segment.sizeBytes;
    }
    return dueSegments;
  }

  private void sealPatchSegment() {
    store.writeLock.lock();
    try {
      store.patchWriter.sealSegment();
    } finally {
      store.writeLock.unlock();
    }
  }

  /** Ends the chain that is current at the call, unless it is damaged. */
  private void mergeChain(long oid) {
    long baseAddress = store.index.getWholeAddress(oid);
    long address = store.index.getAddress(oid);
    // A leaf that keeps changing under this loop soon fills its chain.
    while (RecordAddress.isPatch(address) && store.index.getWholeAddress(oid) == baseAddress) {
      RecordHeader head = reader.readHeader(address, oid, Version.OPEN);
      byte[] envelope = head == null ? null : reader.readEnvelope(address, head);
      if (head == null || envelope == null) {
        return;
      }
      replaceChain(address, baseAddress, head, compressEnvelope(envelope));
      address = store.index.getAddress(oid);
    }
  }

  /** Returns the form in which to store the {@code envelope} that a chain has produced. */
  static byte[] compressEnvelope(byte[] envelope) {
    byte[] compressed = Envelope.isIntact(envelope) ? Compression.compress(envelope) : envelope;
    return Compression.isCachedExpanded(compressed) ? compressed : envelope;
  }

  private void replaceChain(long address, long baseAddress, RecordHeader head, byte[] envelope) {
    long oid = head.oid();
    RecordHeader header =
        RecordHeader.createHeader(oid, head.tid(), envelope, head.previousAddress(), baseAddress);
    store.relocationLock.lock();
    try {
      store.coldWriter.prepareSegment(store.lastTid);
      long newAddress = store.coldWriter.getNextAddress(header.getRecordBytes());
      store.coldWriter.appendBytes(MemorySegment.ofArray(header.encodeHeader()));
      store.coldWriter.appendBytes(MemorySegment.ofArray(envelope));
      store.writeLock.lock();
      try {
        if (store.index.getAddress(oid) == address) {
          store.replaceEntry(oid, store.index.getTidWord(oid), address, newAddress);
          if (head.tid() > store.horizonTid) {
            store.history.addBytes(store.lastTid, RecordAddress.getRoundedBytes(baseAddress));
          }
        }
      } finally {
        store.writeLock.unlock();
      }
    } finally {
      store.relocationLock.unlock();
    }
  }
}
