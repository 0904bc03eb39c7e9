package dev.tidemark.storage.segment;

import dev.tidemark.protocol.Write;
import dev.tidemark.storage.CommitScanner;
import dev.tidemark.storage.DamagedRecordException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a segment forward, in which each commit's records follow those of the previous one. The
 * position is only a hint: a record counts if it has the requested TID and its checksums match.
 */
final class SegmentScanner implements CommitScanner {
  private static final int BUFFER_BYTES = 128 << 10;
  private static final int MAX_COMMIT_BYTES = 4 << 20;

  private final StoreState store;
  private final VersionReader reader;
  private @Nullable Segment segment;
  private long offset;

  /** The segment's bytes from {@link #offset} on, as far as they have been read. */
  private MemorySegment buffer = MemorySegment.NULL;

  SegmentScanner(StoreState store, VersionReader reader) {
    this.store = store;
    this.reader = reader;
  }

  @Override
  public List<Write> scanCommit(long tid, long writtenOid) {
    RecordHeader next = peekHeader();
    while (next != null && next.tid() < tid) {
      skipRecord(next);
      next = RecordHeader.parseHeader(buffer, 0);
    }
    if (next == null || next.tid() != tid) {
      long address = reader.findAddress(writtenOid, tid);
      segment = store.segments.findSegment(address);
      offset = RecordAddress.getOffset(address);
      buffer = MemorySegment.NULL;
    }
    List<Write> writes = new ArrayList<>();
    long endOffset = offset + MAX_COMMIT_BYTES;
    for (RecordHeader header = peekHeader();
        header != null && header.tid() == tid && offset < endOffset;
        header = peekHeader()) {
      Write write = readWrite(header);
      if (write != null) {
        writes.add(write);
      }
      skipRecord(header);
    }
    return writes;
  }

  private void skipRecord(RecordHeader header) {
    offset += header.getRecordBytes();
    buffer = buffer.asSlice(Math.min(header.getRecordBytes(), buffer.byteSize()));
  }

  private @Nullable RecordHeader peekHeader() {
    fillBuffer(RecordHeader.MAX_BYTES);
    return RecordHeader.parseHeader(buffer, 0);
  }

  /** Returns null if the record is damaged or larger than the buffer. */
  private @Nullable Write readWrite(RecordHeader header) {
    if (header.isDelete()) {
      return new Write(header.oid(), Write.BLIND, null);
    }
    fillBuffer(header.getRecordBytes());
    if (buffer.byteSize() < header.getRecordBytes()) {
      return null;
    }
    byte[] payload =
        buffer.asSlice(header.getHeaderBytes(), header.length()).toArray(ValueLayout.JAVA_BYTE);
    return header.matchesPayload(payload) ? new Write(header.oid(), Write.BLIND, payload) : null;
  }

  private void fillBuffer(int neededBytes) {
    if (segment == null || neededBytes <= buffer.byteSize() || neededBytes > BUFFER_BYTES) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment bytes = arena.allocate(Math.clamp(segment.sizeBytes - offset, 0, BUFFER_BYTES));
      long byteCount = segment.readBytes(bytes, offset, true);
      buffer = MemorySegment.ofArray(bytes.asSlice(0, byteCount).toArray(ValueLayout.JAVA_BYTE));
    } catch (DamagedRecordException _) {
      buffer = MemorySegment.NULL; // The caller's load repairs or reports it.
    }
  }
}
