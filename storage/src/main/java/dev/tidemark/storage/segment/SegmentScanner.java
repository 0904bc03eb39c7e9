package dev.tidemark.storage.segment;

import dev.tidemark.protocol.Mutation.Delete;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.storage.CommitScanner;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.Patch;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the streams of whole records and of patches forward, in which each commit's records follow
 * those of the previous one. The positions are only hints: a record counts if it has the requested
 * TID and its checksums match.
 */
final class SegmentScanner implements CommitScanner {
  private static final int BUFFER_BYTES = 128 << 10;

  /**
   * Bounds what one read of a commit scans and returns. A delta returns far more than it stores.
   */
  private static final int MAX_COMMIT_BYTES = 4 << 20;

  private final StoreState store;
  private final VersionReader reader;
  private final Cursor wholeCursor = new Cursor();
  private final Cursor patchCursor = new Cursor();

  SegmentScanner(StoreState store, VersionReader reader) {
    this.store = store;
    this.reader = reader;
  }

  @Override
  public List<WholeVersion> scanCommit(long tid, long writtenOid) {
    List<WholeVersion> writes = new ArrayList<>();
    patchCursor.readCommit(tid, writes);
    wholeCursor.readCommit(tid, writes);
    if (writes.stream().noneMatch(write -> write.oid() == writtenOid)) {
      long address = reader.findAddress(writtenOid, tid);
      Cursor cursor = RecordAddress.isPatch(address) ? patchCursor : wholeCursor;
      if (address != RecordAddress.NONE) {
        cursor.moveTo(store.segments.findSegment(address), RecordAddress.getOffset(address));
        cursor.readCommit(tid, writes);
      }
    }
    return writes;
  }

  /** A position in one segment. */
  private final class Cursor {
    private @Nullable Segment segment;
    private long offset;

    /** The segment's bytes from {@link #offset} on, as far as they have been read. */
    private MemorySegment buffer = MemorySegment.NULL;

    void moveTo(@Nullable Segment segment, long offset) {
      this.segment = segment;
      this.offset = offset;
      buffer = MemorySegment.NULL;
    }

    void readCommit(long tid, List<WholeVersion> writes) {
      RecordHeader header = peekHeader();
      while (header != null && header.tid() < tid) {
        skipRecord(header);
        header = RecordHeader.parseHeader(buffer, 0);
      }
      long byteCount = 0;
      for (;
          header != null && header.tid() == tid && byteCount < MAX_COMMIT_BYTES;
          header = peekHeader()) {
        WholeVersion write = readWrite(header);
        if (write != null) {
          writes.add(write);
        }
        byte[] envelope = write == null ? null : write.envelope();
        byteCount += Math.max(header.getRecordBytes(), envelope == null ? 0 : envelope.length);
        skipRecord(header);
      }
      if (header == null) {
        moveTo(null, 0);
      }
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
    private @Nullable WholeVersion readWrite(RecordHeader header) {
      if (header.isDelete()) {
        return new Delete(header.oid());
      }
      fillBuffer(header.getRecordBytes());
      byte[] payload = header.readPayload(buffer, 0);
      if (payload == null || segment == null) {
        return null;
      }
      byte[] envelope = payload;
      if (segment.holdsPatches) {
        // A restore encodes plain objects anew, so a delta of their bytes might not fit there.
        envelope =
            ObjectDeltas.isDelta(header)
                ? reader.readEnvelope(
                    RecordAddress.encodePatchAddress(segment.id, offset, header), header)
                : Patch.wrapInEnvelope(payload);
      }
      return envelope == null ? null : new Put(header.oid(), envelope);
    }

    private void fillBuffer(int neededBytes) {
      if (segment == null || neededBytes <= buffer.byteSize() || neededBytes > BUFFER_BYTES) {
        return;
      }
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment bytes =
            arena.allocate(Math.clamp(segment.sizeBytes - offset, 0, BUFFER_BYTES));
        long byteCount = segment.readBytes(bytes, offset, true);
        buffer = MemorySegment.ofArray(bytes.asSlice(0, byteCount).toArray(ValueLayout.JAVA_BYTE));
      } catch (DamagedRecordException _) {
        buffer = MemorySegment.NULL; // The caller's load repairs or reports it.
      }
    }
  }
}
