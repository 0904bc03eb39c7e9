package dev.tidemark.storage.segment;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Version;
import dev.tidemark.tree.NodeLimits;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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
 * leaf that is no longer written to one read. Confined to the maintenance thread.
 */
final class ChainMerger {
  private static final Logger logger = LoggerFactory.getLogger(ChainMerger.class);
  private static final int SPACE_CHECK_CHAINS = 256;

  private final StoreState store;
  private final VersionReader reader;
  private final BooleanSupplier stopping;

  ChainMerger(StoreState store, VersionReader reader, BooleanSupplier stopping) {
    this.store = store;
    this.reader = reader;
    this.stopping = stopping;
  }

  /** Merges the chains that are due, and returns whether there were any. */
  boolean mergeOldestChains() throws IOException {
    List<Segment> dueSegments = selectSegments();
    if (dueSegments.isEmpty()) {
      return false;
    }
    IntSet dueIds = new IntOpenHashSet();
    dueSegments.forEach(segment -> dueIds.add(segment.id));
    LongArrayList oids = store.index.listChains(dueIds::contains);
    for (int index = 0; index < oids.size() && !stopping.getAsBoolean(); index++) {
      if (index % SPACE_CHECK_CHAINS == 0
          && !store.hasSpaceFor(SPACE_CHECK_CHAINS * (long) NodeLimits.MAX_NODE_BYTES)) {
        return false;
      }
      mergeChain(oids.getLong(index));
    }
    for (Segment segment : dueSegments) {
      if (segment.liveBytes > 0 && !stopping.getAsBoolean()) {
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
    long remainingBytes = 2 * store.settings.minSegmentBytes();
    for (Segment segment : store.segments.getSegments()) {
      remainingBytes += segment.holdsPatches ? 0 : segment.liveBytes;
    }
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
  void mergeChain(long oid) {
    long baseAddress = store.index.getWholeAddress(oid);
    long address = store.index.getAddress(oid);
    // A leaf that keeps changing under this loop soon fills its chain.
    while (RecordAddress.isPatch(address) && store.index.getWholeAddress(oid) == baseAddress) {
      RecordHeader head = reader.readHeader(address, oid, Version.OPEN);
      byte[] envelope = head == null ? null : reader.readEnvelope(address, head);
      if (head == null || envelope == null) {
        return;
      }
      byte[] compressed = Envelope.isIntact(envelope) ? Compression.compress(envelope) : envelope;
      replaceChain(
          address,
          baseAddress,
          head,
          Compression.isCachedExpanded(compressed) ? compressed : envelope);
      address = store.index.getAddress(oid);
    }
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
