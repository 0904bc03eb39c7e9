package dev.tidemark.storage.segment;

import dev.tidemark.base.io.Disk;
import dev.tidemark.storage.DamagedRecordException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Empties segments by copying their current records to the cold stream. Superseded records stay
 * where their successors point, and the segment is deleted once the horizon passes the last of
 * them. Patches point to their base, so it is not copied but merged with them. Confined to the
 * compactor thread.
 */
final class Compactor {
  private static final Logger logger = LoggerFactory.getLogger(Compactor.class);
  private static final int READ_BYTES = 256 << 10;

  /** Bounds the time for which a batch keeps {@code apply} from the write lock. */
  private static final int MAX_BATCH_RECORDS = 128;

  /**
   * A compacted segment stays for one more retention period, which takes about {@code history *
   * live / garbage} bytes. So total space is lowest with garbage near {@code sqrt(history * live)}.
   */
  private static final double HISTORY_GARBAGE_RATIO = 0.5;

  /** With uniform writes, compaction then writes about six times as much as the commits. */
  private static final double MIN_GARBAGE_RATIO = 0.08;

  /**
   * With the {@link HistoryPacker}, the garbage of one moment is the wasted space one retention
   * period later. History may have taken most of the free space by then.
   */
  private static final int FREE_BYTES_PER_GARBAGE_BYTE = 8;

  private record LiveRecord(RecordHeader header, long address, MemorySegment bytes) {}

  private final StoreState store;
  private final ChainMerger merger;
  private final BooleanSupplier stopping;

  Compactor(StoreState store, ChainMerger merger, BooleanSupplier stopping) {
    this.store = store;
    this.merger = merger;
    this.stopping = stopping;
  }

  /** Compacts one segment if there is too much garbage, and returns whether there was. */
  boolean compactSegment() throws IOException {
    Segment segment = selectSegment();
    if (segment == null) {
      segment = selectSegmentForBlockedMerge();
    }
    if (segment == null) {
      return false;
    }
    try {
      if (!relocateRecords(segment)) {
        return true;
      }
    } catch (DamagedRecordException e) {
      logger.warn(e.getMessage());
    }
    if (store.hasLiveBytes(segment)) {
      segment.damaged = true;
      logger.warn("Segment {} is kept until its damaged records are replaced", segment.getPath());
    }
    return true;
  }

  private @Nullable Segment selectSegment() throws IOException {
    long liveBytes = 0;
    long garbageBytes = 0;
    List<Segment> candidates = new ArrayList<>();
    for (Segment segment : store.segments.getSegments()) {
      if (segment.holdsPatches) {
        continue;
      }
      long segmentLiveBytes = segment.liveBytes;
      long segmentGarbageBytes = segment.sizeBytes - segmentLiveBytes;
      liveBytes += segmentLiveBytes;
      if (isCompactable(segment) && segmentLiveBytes > 0 && segmentGarbageBytes > 0) {
        garbageBytes += segmentGarbageBytes;
        candidates.add(segment);
      }
    }
    double allowedBytes =
        store.settings.garbageRatio() * liveBytes
            + HISTORY_GARBAGE_RATIO * Math.sqrt((double) store.getHistoryBytes() * liveBytes);
    long excessBytes = garbageBytes - 2 * store.settings.minSegmentBytes();
    boolean exceedsAllowance = excessBytes > allowedBytes;
    boolean savesSpace =
        excessBytes > MIN_GARBAGE_RATIO * liveBytes
            && excessBytes
                > store.disk.getUsableBytes(store.directory) / FREE_BYTES_PER_GARBAGE_BYTE;
    Segment best = exceedsAllowance || savesSpace ? findBestSegment(candidates) : null;
    // Within the allowance, it saves no space unless the segment can be packed afterwards.
    if (best == null || store.hasSpaceFor(exceedsAllowance ? best.liveBytes : best.sizeBytes)) {
      store.isCompactionBlocked = false;
      return best;
    }
    // The last space goes only to segments that the next checkpoint lets the store delete.
    long maxCopyBytes = store.getMaxReclaimCopyBytes();
    candidates.removeIf(
        segment -> segment.supersededTid > store.horizonTid || segment.liveBytes > maxCopyBytes);
    Segment expired = findBestSegment(candidates);
    store.isCompactionBlocked = expired == null;
    return expired;
  }

  /**
   * A segment of patches is freed only after all of its chains are merged, which can take many
   * times its size. A compaction of their bases merges them too, and without history it frees what
   * it has written. If the next base's segment does not fit, other garbage makes space for it.
   */
  private @Nullable Segment selectSegmentForBlockedMerge() throws IOException {
    long baseAddress = store.blockedBaseAddress;
    if (baseAddress == RecordAddress.NONE || store.horizonTid < store.lastTid) {
      return null;
    }
    Segment base = store.segments.findSegment(baseAddress);
    if (base == null || base.liveBytes == 0) {
      return null;
    }
    // Such a segment may have no garbage at all. Its live bytes are rounded up.
    long maxCopyBytes = store.getMaxUrgentCopyBytes();
    if (!base.damaged && Math.min(base.liveBytes, base.sizeBytes) <= maxCopyBytes) {
      sealIfActive(base);
      return base;
    }
    List<Segment> candidates = new ArrayList<>(store.segments.getSegments());
    candidates.removeIf(segment -> !isCompactable(segment) || segment.liveBytes > maxCopyBytes);
    return findBestSegment(candidates);
  }

  private static boolean isCompactable(Segment segment) {
    return !segment.holdsPatches && segment.sealed && !segment.damaged;
  }

  private void sealIfActive(Segment segment) {
    store.relocationLock.lock();
    store.writeLock.lock();
    try {
      if (!segment.sealed) {
        store.hotWriter.sealSegment();
        store.coldWriter.sealSegment();
      }
    } finally {
      store.writeLock.unlock();
      store.relocationLock.unlock();
    }
  }

  private @Nullable Segment findBestSegment(List<Segment> candidates) {
    Segment best = null;
    double bestScore = 0;
    for (Segment segment : candidates) {
      long liveBytes = segment.liveBytes;
      // Garbage in an old segment grows slowly, so waiting for more gains less.
      double ageWeight = Math.sqrt(1.0 + store.lastTid - segment.createdTid);
      double score = liveBytes == 0 ? 0 : ageWeight * (segment.sizeBytes - liveBytes) / liveBytes;
      if (score > bestScore) {
        best = segment;
        bestScore = score;
      }
    }
    return best;
  }

  /**
   * Returns false if it stops early. Merged chains can be larger than their bases, and a write that
   * waits for space would block the checkpoints.
   */
  private boolean relocateRecords(Segment segment) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment buffer = arena.allocate(READ_BYTES);
      long offset = 0;
      while (offset + RecordHeader.MIN_BYTES <= segment.sizeBytes && segment.liveBytes > 0) {
        if (stopping.getAsBoolean() || store.isSpaceExhausted()) {
          return false;
        }
        offset += relocateWindow(segment, offset, buffer);
      }
      return true;
    }
  }

  /** Relocates the records that start in one buffer's worth. Returns the length consumed. */
  private long relocateWindow(Segment segment, long offset, MemorySegment buffer) {
    long requestedBytes = Math.min(READ_BYTES, segment.sizeBytes - offset);
    MemorySegment window =
        buffer.asSlice(0, segment.readBytes(buffer.asSlice(0, requestedBytes), offset, true));
    boolean unreadable = window.byteSize() < requestedBytes;
    boolean last = unreadable || offset + window.byteSize() == segment.sizeBytes;
    long limit = window.byteSize() - (last ? RecordHeader.MIN_BYTES : RecordHeader.MAX_BYTES);
    List<LiveRecord> batch = new ArrayList<>();
    LongList chainOids = new LongArrayList();
    long position = 0;
    try (Arena arena = Arena.ofConfined()) {
      while (position <= limit) {
        RecordHeader header = RecordHeader.parseHeader(window, position);
        if (header == null) {
          // Search for the next intact header; only the index can declare a record current.
          position++;
          continue;
        }
        int recordBytes = header.getRecordBytes();
        long address = RecordAddress.encodeAddress(segment.id, offset + position, recordBytes);
        if (store.index.getAddress(header.oid()) != address) {
          addIfBase(chainOids, header.oid(), address);
        } else {
          MemorySegment bytes =
              position + recordBytes <= window.byteSize()
                  ? window.asSlice(position, recordBytes)
                  : readRecord(segment, offset + position, arena.allocate(recordBytes));
          if (bytes != null) {
            batch.add(new LiveRecord(header, address, bytes));
          }
        }
        position += recordBytes;
      }
      for (int start = 0; start < batch.size(); start += MAX_BATCH_RECORDS) {
        relocateBatch(batch.subList(start, Math.min(batch.size(), start + MAX_BATCH_RECORDS)));
      }
      // A commit may have patched a record before the index moved to its copy.
      batch.forEach(record -> addIfBase(chainOids, record.header().oid(), record.address()));
    }
    merger.mergeChains(chainOids);
    // The records after an unreadable block are found by the search for an intact header.
    long nextBlockOffset = ((offset + window.byteSize()) / Disk.BLOCK_BYTES + 1) * Disk.BLOCK_BYTES;
    return unreadable ? Math.max(position, nextBlockOffset - offset) : position;
  }

  private void addIfBase(LongList chainOids, long oid, long address) {
    if (store.index.getWholeAddress(oid) == address) {
      chainOids.add(oid);
    }
  }

  /** Returns null for an unreadable record, which stays where it is until it is repaired. */
  private static @Nullable MemorySegment readRecord(
      Segment segment, long offset, MemorySegment target) {
    return segment.readBytes(target, offset, true) < target.byteSize() ? null : target;
  }

  /** Copies records, then points the index at the copies of those that are still current. */
  private void relocateBatch(List<LiveRecord> batch) {
    long[] newAddresses = new long[batch.size()];
    store.relocationLock.lock();
    try {
      for (int index = 0; index < batch.size(); index++) {
        LiveRecord record = batch.get(index);
        // Below the horizon, the TID in the index is all that remains of a delete.
        if (!record.header().isDelete() || record.header().tid() > store.horizonTid) {
          store.coldWriter.prepareSegment(store.lastTid);
          newAddresses[index] = store.coldWriter.getNextAddress(record.header().getRecordBytes());
          store.coldWriter.appendBytes(record.bytes());
        }
      }
      store.writeLock.lock();
      try {
        for (int index = 0; index < batch.size(); index++) {
          long oid = batch.get(index).header().oid();
          long oldAddress = batch.get(index).address();
          if (store.index.getAddress(oid) == oldAddress) {
            store.replaceEntry(oid, store.index.getTidWord(oid), oldAddress, newAddresses[index]);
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
