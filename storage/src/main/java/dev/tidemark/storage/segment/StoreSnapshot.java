package dev.tidemark.storage.segment;

import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.CopiedVersion;
import dev.tidemark.storage.DamagedRecordException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The versions that an open store has at the snapshots from {@link #getFloorTid} to a last TID, by
 * ranges of OIDs. They are the same on every server, whatever its files. The store reclaims none of
 * them until {@link #close}. Thread-safe.
 */
public final class StoreSnapshot implements AutoCloseable {
  /** What a version counts for in a size limit, besides its payload. */
  public static final int VERSION_OVERHEAD_BYTES = 64;

  private static final int LISTED_OID_COUNT = 4096;
  private static final int MAX_RANGE_OID_COUNT = 1 << 16;

  /** After this many windows of one object, its walk starts at the current record again. */
  private static final int MAX_WINDOW_END_COUNT = 4096;

  /** The kernel ignores the part of a prefetch that exceeds its readahead window. */
  private static final int MAX_PREFETCH_BYTES = 128 << 10;

  private static final int MAX_PREFETCH_GAP_BYTES = 8 << 10;

  /**
   * The OIDs from the end of the previous range to below {@code endOid}.
   *
   * @param liveBytes the size of its current records, changed or not
   */
  public record Range(long endOid, long liveBytes) {}

  /**
   * A position within a range.
   *
   * @param afterTid the versions of {@code oid} up to this TID are not needed
   */
  public record Cursor(long oid, long afterTid) {}

  /**
   * Versions in the order of their OIDs, and then of their TIDs.
   *
   * @param next null at the end of the range
   * @param requiredBytes the size limit that the version at {@code next} needs
   */
  public record Chunk(List<CopiedVersion> versions, @Nullable Cursor next, int requiredBytes) {}

  private record Located(long address, RecordHeader header, long endTid) {}

  /** Consecutive versions, oldest first. {@code gap} precedes them. */
  private record Window(
      CopiedVersion.@Nullable Unreadable gap, Deque<Located> records, boolean hasNewer) {}

  private final StoreState store;
  private final VersionReader reader;
  private final long floorTid;
  private final long lastTid;
  private final long historyBytes;
  private final Runnable releaseHorizon;

  /** Implements {@link SegmentObjectStore#openSnapshot}. */
  StoreSnapshot(StoreState store, long horizonTid, long lastTid, long maxHistoryBytes) {
    this.store = store;
    this.lastTid = lastTid;
    reader = new VersionReader(store);
    store.writeLock.lock();
    try {
      historyBytes = Math.min(maxHistoryBytes, store.getHistoryBytes());
      synchronized (store.horizonLock) {
        long oldestTid = Math.max(Math.max(horizonTid, store.horizonTid), store.historyFloorTid);
        floorTid =
            Math.clamp(store.history.findOldestTid(maxHistoryBytes, lastTid), oldestTid, lastTid);
        releaseHorizon = store.holdHorizon(floorTid);
      }
    } finally {
      store.writeLock.unlock();
    }
  }

  public long getFloorTid() {
    return floorTid;
  }

  /** Returns about the sum of {@link Range#liveBytes}. */
  public long getLiveBytes() {
    return store.segments.getLiveBytes();
  }

  /** Estimates the size of the superseded versions. */
  public long getHistoryBytes() {
    return historyBytes;
  }

  /**
   * Divides the start of {@code [firstOid, endOid)} into at most {@code maxCount} ranges, in each
   * of which the objects written after {@code afterTid} take about {@code rangeBytes}. It reads
   * only the index.
   */
  public List<Range> planRanges(
      long firstOid, long endOid, long afterTid, int rangeBytes, int maxCount) {
    List<Range> ranges = new ArrayList<>();
    long liveBytes = 0;
    long changedBytes = 0;
    int oidCount = 0;
    long[] oids = store.index.listOids(firstOid, endOid, LISTED_OID_COUNT);
    while (oids.length > 0) {
      for (long oid : oids) {
        long recordBytes = estimateRecordBytes(oid);
        long addedBytes = isChanged(oid, afterTid) ? recordBytes + VERSION_OVERHEAD_BYTES : 0;
        if (oidCount == MAX_RANGE_OID_COUNT
            || (changedBytes > 0 && changedBytes + addedBytes > rangeBytes)) {
          ranges.add(new Range(oid, liveBytes));
          if (ranges.size() == maxCount) {
            return ranges;
          }
          liveBytes = 0;
          changedBytes = 0;
          oidCount = 0;
        }
        liveBytes += recordBytes;
        changedBytes += addedBytes;
        oidCount++;
      }
      oids = store.index.listOids(oids[oids.length - 1] + 1, endOid, LISTED_OID_COUNT);
    }
    ranges.add(new Range(endOid, liveBytes));
    return ranges;
  }

  private boolean isChanged(long oid, long afterTid) {
    return Math.abs(store.index.getTid(oid)) > afterTid;
  }

  private long estimateRecordBytes(long oid) {
    long address = store.index.getWholeAddress(oid);
    return address == RecordAddress.NONE ? 0 : RecordAddress.getRoundedBytes(address);
  }

  /**
   * Reads up to {@code maxBytes} of the versions after {@code afterTid}, from {@code cursor} to
   * below {@code endOid}. May wait for the disk.
   */
  public Chunk readChunk(Cursor cursor, long endOid, long afterTid, int maxBytes) {
    long[] listedOids = store.index.listOids(cursor.oid(), endOid, MAX_RANGE_OID_COUNT + 1);
    int oidCount = Math.min(listedOids.length, MAX_RANGE_OID_COUNT);
    long[] oids =
        Arrays.stream(listedOids, 0, oidCount).filter(oid -> isChanged(oid, afterTid)).toArray();
    prefetchRecords(oids, maxBytes);
    ChunkBuilder builder = new ChunkBuilder(maxBytes);
    for (long oid : oids) {
      builder.afterTid = oid == cursor.oid() ? Math.max(afterTid, cursor.afterTid()) : afterTid;
      boolean isComplete = addVersions(oid, builder);
      // The records of a closed store are unreadable, but not damaged.
      store.checkFailure();
      if (!isComplete) {
        return new Chunk(
            builder.versions, new Cursor(oid, builder.afterTid), builder.requiredBytes);
      }
    }
    Cursor next = oidCount < listedOids.length ? new Cursor(listedOids[oidCount], afterTid) : null;
    return new Chunk(builder.versions, next, 0);
  }

  /** Has the kernel read the first {@code maxBytes} of current records in parallel. */
  private void prefetchRecords(long[] oids, long maxBytes) {
    LongArrayList addresses = new LongArrayList();
    for (int index = 0; index < oids.length && maxBytes > 0; index++) {
      long address = store.index.getWholeAddress(oids[index]);
      addresses.add(address);
      maxBytes -= RecordAddress.getRoundedBytes(address);
    }
    addresses.unstableSort(null);
    for (int index = 0; index < addresses.size(); ) {
      long first = addresses.getLong(index);
      long endOffset = RecordAddress.getOffset(first);
      for (; index < addresses.size(); index++) {
        long address = addresses.getLong(index);
        if (RecordAddress.getSegmentId(address) != RecordAddress.getSegmentId(first)
            || RecordAddress.getOffset(address) > endOffset + MAX_PREFETCH_GAP_BYTES) {
          break;
        }
        endOffset = RecordAddress.getOffset(address) + RecordAddress.getRoundedBytes(address);
      }
      Segment segment = store.segments.findSegment(first);
      for (long offset = RecordAddress.getOffset(first);
          segment != null && offset < endOffset;
          offset += MAX_PREFETCH_BYTES) {
        segment.prefetchBytes(offset, Math.min(MAX_PREFETCH_BYTES, endOffset - offset));
      }
    }
  }

  private static final class ChunkBuilder {
    final List<CopiedVersion> versions = new ArrayList<>();
    long remainingBytes;
    int requiredBytes;

    /** The current object's versions up to this TID are in this chunk, or are not needed. */
    long afterTid;

    ChunkBuilder(int maxBytes) {
      remainingBytes = maxBytes;
    }

    boolean hasSpaceFor(int payloadBytes) {
      requiredBytes = Math.max(0, payloadBytes) + VERSION_OVERHEAD_BYTES;
      return requiredBytes <= remainingBytes;
    }

    boolean tryAddVersion(CopiedVersion version) {
      if (!hasSpaceFor(version.getPayloadBytes())) {
        return false;
      }
      remainingBytes -= requiredBytes;
      versions.add(version);
      afterTid = version.tid();
      return true;
    }

    boolean endsWithIntactVersionOf(long oid) {
      return !versions.isEmpty()
          && versions.getLast().oid() == oid
          && !(versions.getLast() instanceof CopiedVersion.Unreadable);
    }
  }

  /** Returns false if the chunk is full before the object's last version. */
  private boolean addVersions(long oid, ChunkBuilder builder) {
    Deque<Located> windowEnds = new ArrayDeque<>(0);
    while (true) {
      long tid = store.index.getTid(oid);
      long address = store.index.getAddress(oid);
      if (address == RecordAddress.NONE) {
        // Only the index records a delete below the horizon.
        if (tid == store.index.getTid(oid) && store.index.getAddress(oid) == address) {
          return -tid <= builder.afterTid
              || builder.tryAddVersion(new CopiedVersion.Whole(oid, -tid, null));
        }
        continue;
      }
      Located end = windowEnds.pollFirst();
      Window window =
          end == null
              ? findWindow(oid, tid, address, Version.OPEN, builder.afterTid, windowEnds)
              : findWindow(oid, tid, end.address(), end.endTid(), builder.afterTid, windowEnds);
      if (end != null && (window.gap() != null || window.records().isEmpty())) {
        // Only a walk from the current record can tell damage, or the end of the versions.
        windowEnds.clear();
        continue;
      }
      if (window.gap() != null && store.index.getAddress(oid) != address) {
        continue;
      }
      if (window.gap() != null && !builder.tryAddVersion(window.gap())) {
        return false;
      }
      boolean isRelocated = false;
      for (Located record : window.records()) {
        if (!builder.hasSpaceFor(record.header().length())) {
          return false;
        }
        CopiedVersion version = readVersion(record, builder.endsWithIntactVersionOf(oid));
        // If compaction has deleted a segment under the read, the index has moved on.
        isRelocated =
            version instanceof CopiedVersion.Unreadable && store.index.getAddress(oid) != address;
        if (isRelocated) {
          break;
        }
        if (!builder.tryAddVersion(version)) {
          return false;
        }
      }
      if (!isRelocated && (!window.hasNewer() || window.records().isEmpty())) {
        return true;
      }
    }
  }

  /**
   * Walks from the record at {@code address} back to the oldest needed version. It follows skip
   * pointers, and returns the versions since the last of those. The records that have them go to
   * the front of {@code windowEnds}, so that the next walks are short.
   */
  private Window findWindow(
      long oid,
      long currentTid,
      long address,
      long endTid,
      long afterTid,
      Deque<Located> windowEnds) {
    Deque<Located> records = new ArrayDeque<>();
    boolean hasNewer = endTid != Version.OPEN;
    long lowTid = Math.max(afterTid, floorTid);
    while (address != RecordAddress.NONE) {
      RecordHeader header = reader.readHeader(address, oid, endTid);
      // After a lost write, a reused file could hold an intact older record at the same offset.
      if (header == null || (endTid == Version.OPEN && header.tid() < Math.abs(currentTid))) {
        if (endTid == Version.OPEN && currentTid < 0) {
          endTid = -currentTid;
          if (afterTid < endTid && endTid <= lastTid) {
            RecordHeader delete =
                RecordHeader.createHeader(
                    oid, endTid, null, RecordAddress.LOST, RecordAddress.NONE);
            records.add(new Located(address, delete, Version.OPEN));
          }
        }
        return new Window(describeGap(oid, currentTid, endTid, afterTid), records, hasNewer);
      }
      if (header.tid() <= afterTid) {
        break;
      }
      RecordHeader older =
          header.skipAddress() == RecordAddress.NONE
                  || header.skipAddress() == header.previousAddress()
                  || header.tid() <= lowTid
              ? null
              : reader.readHeader(header.skipAddress(), oid, header.tid());
      if (older != null && older.tid() > lowTid) {
        // The current record may move, but a superseded one stays readable at its address.
        if (endTid != Version.OPEN) {
          windowEnds.addFirst(new Located(address, header, endTid));
        }
        if (windowEnds.size() > MAX_WINDOW_END_COUNT) {
          windowEnds.removeLast();
        }
        records.clear();
        hasNewer = true;
        address = header.skipAddress();
        // Its real end is unknown, and matters only if it is unreadable.
        endTid = older.tid() + 1;
        continue;
      }
      if (header.tid() <= lastTid) {
        records.addFirst(new Located(address, header, endTid));
      }
      if (header.tid() <= floorTid) {
        break;
      }
      endTid = header.tid();
      address = header.previousAddress();
    }
    return new Window(null, records, hasNewer);
  }

  /** Describes the versions before {@code endTid}, or returns null if none of them is needed. */
  private CopiedVersion.@Nullable Unreadable describeGap(
      long oid, long currentTid, long endTid, long afterTid) {
    long tid = Math.min(lastTid, endTid - 1);
    long startTid = endTid == Version.OPEN && currentTid <= lastTid ? currentTid : 0;
    return tid <= afterTid || tid < floorTid || (startTid != 0 && startTid <= afterTid)
        ? null
        : new CopiedVersion.Unreadable(oid, tid, startTid, store.index.getKind(oid), true);
  }

  private CopiedVersion readVersion(Located record, boolean followsPredecessor) {
    RecordHeader header = record.header();
    long oid = header.oid();
    if (header.isDelete()) {
      return new CopiedVersion.Whole(oid, header.tid(), null);
    }
    boolean isPatch = RecordAddress.isPatch(record.address());
    byte[] patch = isPatch && followsPredecessor ? readPatch(record) : null;
    if (patch != null && !ObjectDeltas.isDelta(header)) {
      return new CopiedVersion.Patched(oid, header.tid(), patch);
    }
    if (patch != null && DeltaCodec.isLogged(patch)) {
      return new CopiedVersion.LoggedDelta(oid, header.tid(), patch);
    }
    byte[] envelope = reader.readEnvelope(record.address(), header);
    if (envelope == null) {
      ObjectKind kind = store.index.getKind(oid);
      long tid = Math.min(lastTid, record.endTid() - 1);
      return new CopiedVersion.Unreadable(oid, tid, header.tid(), kind, false);
    }
    return new CopiedVersion.Whole(
        oid, header.tid(), isPatch ? ChainMerger.compressEnvelope(envelope) : envelope);
  }

  private byte @Nullable [] readPatch(Located record) {
    Segment segment = store.segments.findSegment(record.address());
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment bytes = arena.allocate(record.header().getRecordBytes());
      long offset = RecordAddress.getOffset(record.address());
      return segment == null
          ? null
          : record
              .header()
              .readPayload(bytes.asSlice(0, segment.readBytes(bytes, offset, true)), 0);
    } catch (DamagedRecordException _) {
      return null;
    }
  }

  @Override
  public void close() {
    releaseHorizon.run();
  }
}
