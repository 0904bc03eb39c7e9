package dev.tidemark.storage.segment;

import dev.tidemark.base.RepeatFilter;
import dev.tidemark.base.concurrent.ParallelLoop;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.storage.segment.VersionReader.StoredVersion;
import dev.tidemark.tree.NodeLimits;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replaces chains of patches with whole records of the same version. The {@link MergeScheduler}
 * does that to free the oldest segments of patches, which also returns an object that is no longer
 * written to one read. The chain of a node that leaves the server's cache is merged at once, so
 * that a cold node takes at most two reads (M10). So is that of an object which is read more often
 * than written, since a load of a whole record is several times cheaper. Thread-safe.
 */
final class ChainMerger {
  /** The most chains that one call of {@link #hasSpaceForBatch} covers. */
  static final int MAX_BATCH_CHAIN_COUNT = 256;

  /** One write lock installs this many records, which keeps apply waiting for about 50 µs. */
  private static final int MAX_INSTALLED_RECORD_COUNT = 64;

  /** A thread holds merged records of this size, and one more, on the heap. */
  private static final int MAX_INSTALLED_BYTES = 128 << 10;

  private static final int CHAINS_PER_WORKER_TASK = 8;

  /** The filter remembers about as many versions as one segment has small deltas. */
  private static final int SEGMENT_BYTES_PER_READ = 128;

  /** Further requests are ignored, and their chains merged when they are old. */
  private static final int MAX_REQUEST_COUNT = 1 << 16;

  /** The whole record for the chain from {@code baseAddress} to {@code headAddress}. */
  private record MergedChain(
      long headAddress, long baseAddress, RecordHeader header, byte[] envelope) {}

  private final StoreState store;
  private final ParallelLoop workers;
  private final RepeatFilter repeatedReads;

  /** Guarded by itself. */
  private final LongLinkedOpenHashSet requestedOids = new LongLinkedOpenHashSet();

  private final VersionReader reader;

  ChainMerger(StoreState store, VersionReader reader, ParallelLoop workers) {
    this.workers = workers;
    this.store = store;
    this.reader = reader;
    repeatedReads = new RepeatFilter(store.settings.minSegmentBytes() / SEGMENT_BYTES_PER_READ);
  }

  /** Requests a merge at the second recent read of a plain object's current delta. */
  void recordRead(long oid, long tid) {
    if (RecordAddress.isPatch(store.index.getAddress(oid))
        && isPlainObject(oid)
        && repeatedReads.recordRead(oid, tid)) {
      requestMerge(oid);
    }
  }

  void requestMerge(long oid) {
    if (isWorthMerging(oid)) {
      synchronized (requestedOids) {
        if (requestedOids.size() < MAX_REQUEST_COUNT) {
          requestedOids.add(oid);
        }
      }
    }
  }

  private boolean isWorthMerging(long oid) {
    return RecordAddress.getChainLength(store.index.getAddress(oid)) > (isPlainObject(oid) ? 0 : 1);
  }

  private boolean isPlainObject(long oid) {
    return store.index.getKind(oid).isObject();
  }

  /** Merges the next requested chains, and returns whether there were any. */
  boolean mergeRequestedChains() throws IOException {
    LongList oids = new LongArrayList();
    synchronized (requestedOids) {
      while (!requestedOids.isEmpty() && oids.size() < MAX_BATCH_CHAIN_COUNT) {
        oids.add(requestedOids.removeFirstLong());
      }
    }
    oids.removeIf((long oid) -> !isWorthMerging(oid));
    if (oids.isEmpty() || !hasSpaceForBatch()) {
      return false;
    }
    // An evicted node's chain may be long, but that of an object which was just read is cheap.
    LongList objectOids = new LongArrayList(oids);
    objectOids.removeIf((long oid) -> !isPlainObject(oid));
    oids.removeIf(this::isPlainObject);
    mergeChainsInParallel(oids);
    mergeChains(objectOids);
    return true;
  }

  /** Returns whether the disk has space for the merged records of one batch. */
  boolean hasSpaceForBatch() throws IOException {
    long batchBytes = MAX_BATCH_CHAIN_COUNT * (long) NodeLimits.MAX_NODE_BYTES;
    // Without history, the merged chains are freed at once. A compaction must still fit afterwards.
    boolean reclaimsSpace =
        store.horizonTid >= store.lastTid
            && batchBytes + store.segments.getTargetSegmentBytes()
                <= store.getMaxReclaimCopyBytes();
    return reclaimsSpace || store.hasSpaceFor(batchBytes);
  }

  /**
   * Ends the undamaged chains that {@code oids} have at the call. Only those that wait for the disk
   * go to the workers, which would otherwise take every CPU from the event loops.
   */
  void mergeChains(LongList oids) {
    mergeChainsInParallel(mergeReadableChains(oids, false));
  }

  /** Like {@link #mergeChains}, with the workers for every chain. */
  void mergeChainsInParallel(LongList oids) {
    workers.forEachIndex(
        Math.ceilDiv(oids.size(), CHAINS_PER_WORKER_TASK),
        taskIndex -> {
          int start = taskIndex * CHAINS_PER_WORKER_TASK;
          int end = Math.min(oids.size(), start + CHAINS_PER_WORKER_TASK);
          mergeReadableChains(oids.subList(start, end), true).forEach(store.damageReports::addOid);
        });
  }

  /** Returns the OIDs whose chains are damaged or, unless {@code blocking}, not in memory. */
  private LongList mergeReadableChains(LongList oids, boolean blocking) {
    LongList unreadableOids = new LongArrayList();
    for (int index = 0; index < oids.size(); ) {
      List<MergedChain> chains = new ArrayList<>();
      for (int byteCount = 0;
          index < oids.size()
              && chains.size() < MAX_INSTALLED_RECORD_COUNT
              && byteCount < MAX_INSTALLED_BYTES;
          index++) {
        long oid = oids.getLong(index);
        long baseAddress = store.index.getWholeAddress(oid);
        if (hasChainOn(oid, baseAddress)) {
          MergedChain chain = readChain(oid, baseAddress, blocking);
          if (chain == null) {
            unreadableOids.add(oid);
          } else {
            chains.add(chain);
            byteCount += chain.envelope().length;
          }
        }
      }
      installChains(chains);
      chains.forEach(this::mergeIfExtended);
    }
    return unreadableOids;
  }

  private boolean hasChainOn(long oid, long baseAddress) {
    return RecordAddress.isPatch(store.index.getAddress(oid))
        && store.index.getWholeAddress(oid) == baseAddress;
  }

  /** Repeats a merge that a commit has outdated. A chain that keeps growing is soon full. */
  private void mergeIfExtended(MergedChain chain) {
    long oid = chain.header().oid();
    for (MergedChain extended;
        hasChainOn(oid, chain.baseAddress())
            && (extended = readChain(oid, chain.baseAddress(), true)) != null; ) {
      installChains(List.of(extended));
    }
  }

  /** Returns null if the chain on {@code baseAddress} is unreadable or has ended. */
  private @Nullable MergedChain readChain(long oid, long baseAddress, boolean blocking) {
    for (long unreadableAddress = RecordAddress.NONE; ; ) {
      long address = store.index.getAddress(oid);
      if (address == unreadableAddress
          || !RecordAddress.isPatch(address)
          || store.index.getWholeAddress(oid) != baseAddress) {
        return null;
      }
      StoredVersion head = reader.readStoredVersion(address, oid, blocking);
      if (head != null) {
        byte[] envelope = compressEnvelope(head.envelope());
        long skipAddress = store.skipPointers.addVersion(oid, baseAddress);
        RecordHeader header =
            RecordHeader.createHeader(
                oid,
                head.header().tid(),
                envelope,
                head.header().previousAddress(),
                skipAddress == RecordAddress.NONE ? baseAddress : skipAddress);
        return new MergedChain(address, baseAddress, header, envelope);
      }
      // A later delta may have moved the chain, and this one's segment may be deleted.
      unreadableAddress = address;
    }
  }

  /** Returns the form in which to store the {@code envelope} that a chain has produced. */
  static byte[] compressEnvelope(byte[] envelope) {
    byte[] compressed = Envelope.isIntact(envelope) ? Compression.compress(envelope) : envelope;
    return Compression.isCachedExpanded(compressed) ? compressed : envelope;
  }

  /** Appends the records, then points the index at those whose chains have not changed. */
  private void installChains(List<MergedChain> chains) {
    if (chains.isEmpty()) {
      return;
    }
    long[] newAddresses = new long[chains.size()];
    store.relocationLock.lock();
    try {
      // Only once: the compactor assumes that no record of a sealed segment becomes current.
      store.coldWriter.prepareSegment(store.lastTid);
      for (int index = 0; index < chains.size(); index++) {
        MergedChain chain = chains.get(index);
        newAddresses[index] = store.coldWriter.getNextAddress(chain.header().getRecordBytes());
        store.coldWriter.appendBytes(MemorySegment.ofArray(chain.header().encodeHeader()));
        store.coldWriter.appendBytes(MemorySegment.ofArray(chain.envelope()));
      }
      store.writeLock.lock();
      try {
        for (int index = 0; index < chains.size(); index++) {
          replaceChain(chains.get(index), newAddresses[index]);
        }
      } finally {
        store.writeLock.unlock();
      }
    } finally {
      store.relocationLock.unlock();
    }
  }

  private void replaceChain(MergedChain chain, long newAddress) {
    long oid = chain.header().oid();
    if (store.index.getAddress(oid) == chain.headAddress()) {
      store.replaceEntry(oid, store.index.getTidWord(oid), chain.headAddress(), newAddress);
      if (chain.header().tid() > store.horizonTid) {
        store.history.addBytes(store.lastTid, RecordAddress.getRoundedBytes(chain.baseAddress()));
      }
    }
  }
}
