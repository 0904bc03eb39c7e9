package dev.tidemark.storage.segment;

import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.Patch;
import dev.tidemark.storage.VersionPart;
import dev.tidemark.tree.NodeLimits;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds a version by following the index to the current record, and each record to its predecessor.
 * It takes no lock that a writer holds. If compaction deletes a segment under a read, the index has
 * moved on and the read starts again.
 */
final class VersionReader {
  /** A walk that long is too slow for an event loop. */
  private static final int MAX_RESIDENT_READS = 64;

  /** {@code header} is null if it is unreadable, or if there is no record. */
  private record Location(long address, @Nullable RecordHeader header, long endTid) {}

  /** A record's header, and the whole envelope of its version. */
  record StoredVersion(RecordHeader header, byte[] envelope) {}

  private final StoreState store;

  VersionReader(StoreState store) {
    this.store = store;
  }

  /** Returns null only if not {@code blocking}; a blocking read then reports any damage. */
  @Nullable Version readVersion(long oid, long snapshotTid, boolean blocking) {
    IndexPage page = store.index.findPage(oid);
    if (page == null) {
      return new Version(oid, 0, Version.OPEN, null);
    }
    if (!blocking && !page.isLoaded()) {
      return null;
    }
    while (true) {
      long tid = Math.abs(page.getTid(oid));
      long address = page.getAddress(oid);
      if (address == RecordAddress.NONE) {
        // The TID is read again because a delete may have been both applied and compacted since.
        if (tid == Math.abs(page.getTid(oid)) && page.getAddress(oid) == RecordAddress.NONE) {
          return tid <= snapshotTid
              ? new Version(oid, tid, Version.OPEN, null)
              : reportUnreadable(oid, snapshotTid, address);
        }
        continue;
      }
      Version version = walkChain(oid, address, tid, snapshotTid, blocking);
      if (version != null || !blocking) {
        return version;
      }
      if (page.getAddress(oid) == address) {
        return reportUnreadable(oid, snapshotTid, address);
      }
    }
  }

  /** Reads only headers, and none for a current version. Assumes the worst if one is unreadable. */
  long estimateVersionBytes(long oid, long snapshotTid) {
    IndexPage page = store.index.findPage(oid);
    if (page == null) {
      return 0;
    }
    long address = page.getAddress(oid);
    if (Math.abs(page.getTid(oid)) <= snapshotTid) {
      return estimateRecordBytes(address);
    }
    Location location = locateVersion(oid, address, snapshotTid);
    if (location.header() == null) {
      return location.address() == RecordAddress.NONE ? 0 : Limits.MAX_OBJECT_BYTES;
    }
    return estimateRecordBytes(location.address());
  }

  /** Implements {@link ObjectStore#loadPart}. */
  @Nullable VersionPart readPart(long oid, long snapshotTid, int offset, int maxBytes) {
    while (true) {
      long currentTid = Math.abs(store.index.getTid(oid));
      long address = store.index.getAddress(oid);
      Location location = locateVersion(oid, address, snapshotTid);
      RecordHeader header = location.header();
      // As in walkChain, a reused file could hold an intact older record at the same offset.
      boolean valid =
          header != null && (location.address() != address || header.tid() >= currentTid);
      VersionPart part = valid ? readPart(location, offset, maxBytes) : null;
      if (part != null || store.index.getAddress(oid) == address) {
        return part;
      }
    }
  }

  private @Nullable VersionPart readPart(Location location, int offset, int maxBytes) {
    RecordHeader header = Objects.requireNonNull(location.header());
    long address =
        store.segments.findSegment(location.address()) == null
            ? store.segments.findPackedAddress(location.address())
            : location.address();
    Segment segment = store.segments.findSegment(address);
    if (segment == null || offset > header.length() || RecordAddress.isPatch(location.address())) {
      return null;
    }
    long fileOffset = RecordAddress.getOffset(address) + header.getHeaderBytes() + offset;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment bytes = arena.allocate(Math.min(maxBytes, header.length() - offset));
      if (bytes.byteSize() > 0 && segment.readBytes(bytes, fileOffset, true) < bytes.byteSize()) {
        return null;
      }
      return new VersionPart(
          header.tid(),
          location.endTid(),
          header.length(),
          header.payloadChecksum(),
          bytes.toArray(ValueLayout.JAVA_BYTE));
    } catch (DamagedRecordException _) {
      return null;
    }
  }

  /**
   * Reads headers from the record at {@code address} back to the version at {@code snapshotTid}.
   */
  private Location locateVersion(long oid, long address, long snapshotTid) {
    long endTid = Version.OPEN;
    while (address != RecordAddress.NONE) {
      RecordHeader header = readHeader(address, oid, endTid);
      if (header == null || header.tid() <= snapshotTid) {
        return new Location(address, header, endTid);
      }
      header = followSkipPointers(header, snapshotTid, true);
      endTid = header.tid();
      address = header.previousAddress();
    }
    return new Location(address, null, endTid);
  }

  private static long estimateRecordBytes(long address) {
    return RecordAddress.isPatch(address)
        ? NodeLimits.MAX_NODE_BYTES
        : RecordAddress.getRoundedBytes(address);
  }

  private Version reportUnreadable(long oid, long snapshotTid, long address) {
    if (snapshotTid < store.horizonTid) {
      return new Version(oid, snapshotTid, snapshotTid + 1, null);
    }
    if (snapshotTid < store.historyFloorTid && snapshotTid < Math.abs(store.index.getTid(oid))) {
      throw new DamagedRecordException(
          ("Object %s at TID %s is not on this server, whose store copy has the history after TID"
                  + " %s. Use another server; if none has it, 'tidemark history trim' drops it")
              .formatted(oid, snapshotTid, store.historyFloorTid));
    }
    throw new DamagedRecordException(
        "Object %s at TID %s is damaged or missing; its current record is in %s at offset %s"
            .formatted(
                oid,
                snapshotTid,
                store.directory.resolve(Segment.formatName(RecordAddress.getSegmentId(address))),
                RecordAddress.getOffset(address)));
  }

  /** Returns null if a record on the way is unreadable. */
  private @Nullable Version walkChain(
      long oid, long address, long currentTid, long snapshotTid, boolean blocking) {
    long endTid = Version.OPEN;
    for (int readCount = 0; address != RecordAddress.NONE; readCount++) {
      if (!blocking && readCount > MAX_RESIDENT_READS) {
        return null;
      }
      RecordHeader header;
      try (Arena arena = Arena.ofConfined()) {
        boolean whole = currentTid <= snapshotTid && readCount == 0;
        MemorySegment bytes = readRecord(address, whole, blocking, arena);
        header = parseHeader(bytes, oid, endTid);
        // After a lost write, a reused file could hold an intact older record at the same offset.
        if (header == null || (readCount == 0 && header.tid() < currentTid)) {
          return null;
        }
        if (header.tid() <= snapshotTid) {
          if (!whole && !header.isDelete()) {
            bytes = readRecord(address, true, blocking, arena);
          }
          return decodeVersion(
              address, header, bytes, endTid, older -> readRecord(older, true, blocking, arena));
        }
      }
      header = followSkipPointers(header, snapshotTid, blocking);
      endTid = header.tid();
      address = header.previousAddress();
    }
    return new Version(oid, 0, endTid, null);
  }

  /** Returns the oldest record above the snapshot that skip pointers lead to. */
  private RecordHeader followSkipPointers(RecordHeader header, long snapshotTid, boolean blocking) {
    while (blocking && header.skipAddress() != RecordAddress.NONE) {
      RecordHeader older = readHeader(header.skipAddress(), header.oid(), header.tid());
      if (older == null || older.tid() <= snapshotTid) {
        break;
      }
      header = older;
    }
    return header;
  }

  /**
   * Returns null unless {@code address} holds an intact header of {@code oid} below {@code endTid}.
   */
  @Nullable RecordHeader readHeader(long address, long oid, long endTid) {
    try (Arena arena = Arena.ofConfined()) {
      return parseHeader(readRecord(address, false, true, arena), oid, endTid);
    }
  }

  /**
   * Returns null for a delete, and for a record that is damaged or, unless {@code blocking}, not in
   * memory.
   */
  @Nullable StoredVersion readStoredVersion(long address, long oid, boolean blocking) {
    try (Arena arena = Arena.ofConfined()) {
      LongFunction<MemorySegment> records = other -> readRecord(other, true, blocking, arena);
      MemorySegment bytes = records.apply(address);
      RecordHeader header = parseHeader(bytes, oid, Version.OPEN);
      byte[] envelope = header == null ? null : decodeEnvelope(address, header, bytes, records);
      return header == null || envelope == null ? null : new StoredVersion(header, envelope);
    }
  }

  /** Returns the whole envelope of the record at {@code address}, or null if it is unreadable. */
  byte @Nullable [] readEnvelope(long address, RecordHeader header) {
    try (Arena arena = Arena.ofConfined()) {
      LongFunction<MemorySegment> records = other -> readRecord(other, true, true, arena);
      return decodeEnvelope(address, header, records.apply(address), records);
    }
  }

  /**
   * Returns whether the device, not the page cache, holds the current version of {@code oid}: its
   * record and, for a patch, the rest of its chain.
   */
  boolean verifyOnDevice(long oid) {
    long address = store.index.getAddress(oid);
    Segment segment = store.segments.findSegment(address);
    if (segment == null || !segment.isSynced(RecordAddress.getOffset(address))) {
      return true;
    }
    long tid = Math.abs(store.index.getTid(oid));
    try (DeviceReader device = new DeviceReader(store.disk)) {
      MemorySegment bytes =
          device.readBytes(segment, RecordAddress.getOffset(address), RecordHeader.MAX_BYTES);
      RecordHeader header = parseHeader(bytes, oid, Version.OPEN);
      return (header != null
              && header.tid() == tid
              && hasIntactPayload(device, segment, address, header))
          || store.index.getAddress(oid) != address;
    }
  }

  private boolean hasIntactPayload(
      DeviceReader device, Segment segment, long address, RecordHeader header) {
    if (!RecordAddress.isPatch(address)) {
      long offset = RecordAddress.getOffset(address) + header.getHeaderBytes();
      return header.isDelete()
          || device.hasChecksum(segment, offset, header.length(), header.payloadChecksum());
    }
    LongFunction<MemorySegment> records = other -> readFromDevice(device, other);
    return decodeEnvelope(address, header, records.apply(address), records) != null;
  }

  /** Returns as much of a synced record as the device has, until its next read. */
  private MemorySegment readFromDevice(DeviceReader device, long address) {
    Segment segment = store.segments.findSegment(address);
    return segment == null
        ? MemorySegment.NULL
        : device.readBytes(
            segment, RecordAddress.getOffset(address), RecordAddress.getRoundedBytes(address));
  }

  /** Returns the address of the version that {@code snapshotTid} wrote, or else NONE. */
  long findAddress(long oid, long snapshotTid) {
    long address = store.index.getAddress(oid);
    RecordHeader header = readHeader(address, oid, Version.OPEN);
    while (header != null && header.tid() > snapshotTid) {
      header = followSkipPointers(header, snapshotTid, true);
      address = header.previousAddress();
      header = readHeader(address, oid, header.tid());
    }
    return header == null || header.tid() != snapshotTid ? RecordAddress.NONE : address;
  }

  /** Returns as much of the record, or of only its header, as is available. */
  private MemorySegment readRecord(long address, boolean whole, boolean blocking, Arena arena) {
    MemorySegment bytes = readFromSegment(address, whole, blocking, arena);
    return bytes.byteSize() == 0 && blocking && store.segments.findSegment(address) == null
        ? readFromSegment(store.segments.findPackedAddress(address), whole, true, arena)
        : bytes;
  }

  private MemorySegment readFromSegment(
      long address, boolean whole, boolean blocking, Arena arena) {
    Segment segment = store.segments.findSegment(address);
    long size = whole ? RecordAddress.getRoundedBytes(address) : RecordHeader.MAX_BYTES;
    if (segment == null || (!blocking && size > ObjectStore.MAX_RESIDENT_BYTES)) {
      return MemorySegment.NULL;
    }
    MemorySegment bytes = arena.allocate(size);
    try {
      return bytes.asSlice(0, segment.readBytes(bytes, RecordAddress.getOffset(address), blocking));
    } catch (DamagedRecordException _) {
      return MemorySegment.NULL;
    }
  }

  private static @Nullable RecordHeader parseHeader(MemorySegment bytes, long oid, long endTid) {
    RecordHeader header = RecordHeader.parseHeader(bytes, 0);
    return header != null && header.oid() == oid && header.tid() < endTid ? header : null;
  }

  /** {@code records} reads the older records that a patch builds on. */
  private static @Nullable Version decodeVersion(
      long address,
      RecordHeader header,
      MemorySegment bytes,
      long endTid,
      LongFunction<MemorySegment> records) {
    byte[] envelope = decodeEnvelope(address, header, bytes, records);
    return envelope != null || header.isDelete()
        ? new Version(header.oid(), header.tid(), endTid, envelope)
        : null;
  }

  private static byte @Nullable [] decodeEnvelope(
      long address,
      RecordHeader head,
      MemorySegment headBytes,
      LongFunction<MemorySegment> records) {
    byte[] payload = head.readPayload(headBytes, 0);
    if (!RecordAddress.isPatch(address)) {
      return payload;
    }
    if (payload != null && ObjectDeltas.isDelta(head)) {
      return decodeDeltas(head, payload, records);
    }
    List<Patch> patches = new ArrayList<>(RecordAddress.getChainLength(address));
    for (RecordHeader header = head; payload != null && RecordAddress.isPatch(address); ) {
      Patch patch = Patch.decode(header.oid(), header.tid(), payload);
      patches.add(patch);
      address = header.previousAddress();
      MemorySegment bytes = records.apply(address);
      header = parseHeader(bytes, header.oid(), header.tid());
      if (header == null || header.tid() != patch.baseTid()) {
        return null;
      }
      payload = header.readPayload(bytes, 0);
    }
    return payload == null ? null : Patch.applyPatches(payload, patches.reversed());
  }

  /**
   * Returns the current version of an object, if that consists of intact deltas on the version
   * {@code base}, whose own record is not read. Otherwise null.
   */
  @Nullable Version applyCurrentDeltas(Version base) {
    long oid = base.oid();
    byte[] baseEnvelope = base.envelope();
    List<byte[]> payloads = new ArrayList<>();
    long tid = store.index.getTid(oid);
    try (Arena arena = Arena.ofConfined()) {
      for (long address = store.index.getAddress(oid); tid > base.startTid(); ) {
        if (!RecordAddress.isPatch(address)) {
          return null;
        }
        MemorySegment bytes = readRecord(address, true, true, arena);
        RecordHeader header = parseHeader(bytes, oid, Version.OPEN);
        byte[] payload = header == null ? null : header.readPayload(bytes, 0);
        if (header == null
            || payload == null
            || header.tid() != tid
            || !ObjectDeltas.isDelta(header)) {
          return null;
        }
        payloads.add(payload);
        tid = DeltaCodec.getBaseTid(payload);
        address = header.skipAddress();
      }
    }
    byte[] envelope =
        baseEnvelope == null || payloads.isEmpty() || tid != base.startTid()
            ? null
            : DeltaCodec.applyPayloads(baseEnvelope, payloads.reversed());
    return envelope == null
        ? null
        : new Version(
            oid, store.index.getTid(oid), Version.OPEN, ChainMerger.compressEnvelope(envelope));
  }

  /** Follows the skip addresses from the delta {@code head} to a whole record. */
  private static byte @Nullable [] decodeDeltas(
      RecordHeader head, byte[] headPayload, LongFunction<MemorySegment> records) {
    List<byte[]> deltaPayloads = new ArrayList<>();
    RecordHeader header = head;
    byte[] payload = headPayload;
    for (boolean isDelta = true; isDelta; ) {
      deltaPayloads.add(payload);
      isDelta = RecordAddress.isPatch(header.skipAddress());
      MemorySegment bytes = records.apply(header.skipAddress());
      header = parseHeader(bytes, head.oid(), header.tid());
      if (header == null || header.tid() != DeltaCodec.getBaseTid(payload)) {
        return null;
      }
      payload = header.readPayload(bytes, 0);
      if (payload == null) {
        return null;
      }
    }
    return DeltaCodec.applyPayloads(payload, deltaPayloads.reversed());
  }
}
