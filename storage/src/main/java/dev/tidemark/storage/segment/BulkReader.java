package dev.tidemark.storage.segment;

import dev.tidemark.protocol.Version;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.StoreMaintenance;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads the current records of many objects in the order of their addresses. Neighbours share one
 * read. It reads through the page cache, where the kernel fetches the next reads in parallel, or
 * from the device. It takes no lock: a record counts if it has the expected OID, TID and checksums,
 * and is otherwise left to an ordinary load.
 */
final class BulkReader {
  private static final int MAX_SPAN_BYTES = 512 << 10;

  /** Reading a gap of this size costs about as much as another system call. */
  private static final int MAX_GAP_BYTES = 8 << 10;

  private static final int MAX_PREFETCHED_SPANS = 64;

  /** The records {@code [firstIndex, endIndex)}, which lie in one range of {@code segment}. */
  private record Span(Segment segment, long offset, long sizeBytes, int firstIndex, int endIndex) {}

  private final StoreState store;
  private final boolean fromDevice;
  private final LongArrayList skippedOids = new LongArrayList();
  private final long[] oids;
  private final long[] addresses;

  private BulkReader(StoreState store, long[] requestedOids, boolean fromDevice) {
    this.fromDevice = fromDevice;
    this.store = store;
    oids = requestedOids.clone();
    addresses = new long[oids.length];
    for (int index = 0; index < oids.length; index++) {
      addresses[index] = store.index.getAddress(oids[index]);
    }
    LongArrays.radixSort(addresses, oids);
  }

  /** Implements {@link dev.tidemark.storage.StoreReader#visitCurrentVersions}. */
  static long[] visitVersions(StoreState store, long[] oids, Consumer<Version> visitor) {
    // For one object, an ordinary load does less work.
    return oids.length == 1 ? oids : new BulkReader(store, oids, false).readSpans(visitor);
  }

  /** Implements {@link StoreMaintenance#scanDevice}. */
  static long[] scanDevice(StoreState store, long[] oids, Consumer<Version> visitor) {
    BulkReader reader = new BulkReader(store, oids, true);
    try (DeviceReader device = new DeviceReader(store.disk)) {
      for (Span span : reader.planSpans()) {
        reader.visitSpan(
            span, device.readBytes(span.segment, span.offset, span.sizeBytes), visitor);
      }
    }
    return reader.skippedOids.toLongArray();
  }

  private long[] readSpans(Consumer<Version> visitor) {
    List<Span> spans = planSpans();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment buffer =
          arena.allocate(spans.stream().mapToLong(Span::sizeBytes).max().orElse(0));
      int prefetchedEndIndex = 0;
      for (int index = 0; index < spans.size(); index++) {
        Span span = spans.get(index);
        MemorySegment target = buffer.asSlice(0, span.sizeBytes);
        long readBytes = readSpan(span, target, false);
        if (readBytes < span.sizeBytes) {
          int endIndex = Math.min(spans.size(), index + MAX_PREFETCHED_SPANS);
          for (Span next : spans.subList(Math.max(prefetchedEndIndex, index), endIndex)) {
            next.segment.prefetchBytes(next.offset, next.sizeBytes);
          }
          prefetchedEndIndex = endIndex;
          readBytes = readSpan(span, target, true);
        }
        visitSpan(span, target.asSlice(0, readBytes), visitor);
      }
    }
    return skippedOids.toLongArray();
  }

  private List<Span> planSpans() {
    List<Span> spans = new ArrayList<>();
    for (int index = 0; index < oids.length; ) {
      long address = addresses[index];
      Segment segment = store.segments.findSegment(address);
      if (segment == null || !isReadable(segment, address)) {
        skippedOids.add(oids[index++]);
        continue;
      }
      int firstIndex = index;
      long offset = RecordAddress.getOffset(address);
      long endOffset = getEndOffset(address);
      while (++index < oids.length
          && RecordAddress.getSegmentId(addresses[index]) == segment.id
          && isReadable(segment, addresses[index])
          && RecordAddress.getOffset(addresses[index]) <= endOffset + MAX_GAP_BYTES
          && getEndOffset(addresses[index]) <= offset + MAX_SPAN_BYTES) {
        endOffset = Math.max(endOffset, getEndOffset(addresses[index]));
      }
      spans.add(new Span(segment, offset, endOffset - offset, firstIndex, index));
    }
    return spans;
  }

  private boolean isReadable(Segment segment, long address) {
    long sizeBytes = RecordAddress.getRoundedBytes(address);
    return !RecordAddress.isPatch(address)
        && (fromDevice
            ? sizeBytes <= StoreMaintenance.MAX_SCANNED_BYTES
                && segment.isSynced(RecordAddress.getOffset(address))
            : sizeBytes <= MAX_SPAN_BYTES);
  }

  private static long getEndOffset(long address) {
    return RecordAddress.getOffset(address) + RecordAddress.getRoundedBytes(address);
  }

  private static long readSpan(Span span, MemorySegment target, boolean blocking) {
    try {
      return span.segment.readBytes(target, span.offset, blocking);
    } catch (DamagedRecordException _) {
      return 0;
    }
  }

  private void visitSpan(Span span, MemorySegment bytes, Consumer<Version> visitor) {
    for (int index = span.firstIndex; index < span.endIndex; index++) {
      long oid = oids[index];
      long offset = RecordAddress.getOffset(addresses[index]) - span.offset;
      RecordHeader header =
          offset < bytes.byteSize() ? RecordHeader.parseHeader(bytes, offset) : null;
      boolean isCurrent =
          header != null
              && header.oid() == oid
              && header.tid() == Math.abs(store.index.getTid(oid));
      byte[] envelope = header != null && isCurrent ? header.readPayload(bytes, offset) : null;
      if (header == null || (envelope == null && !(fromDevice && isCurrent && header.isDelete()))) {
        skippedOids.add(oid);
      } else {
        visitor.accept(new Version(oid, header.tid(), Version.OPEN, envelope));
      }
    }
  }
}
