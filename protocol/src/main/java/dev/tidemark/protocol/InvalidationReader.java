package dev.tidemark.protocol;

import dev.tidemark.base.Varints;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Decodes {@link InvalidationRecords}. Every client reads every commit, so it calls no visitor and
 * uses no {@link ByteBuffer} (journal/publishing-cpu.md). Malformed records cause a {@link
 * BufferUnderflowException} or an {@link IllegalArgumentException}.
 */
public final class InvalidationReader {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] records;
  private int offset;
  private long tid;
  private long oid;
  private long remainingOidCount;
  private @Nullable UUID startedEpochId;

  public InvalidationReader(byte[] records) {
    this.records = records;
  }

  /**
   * Advances to the next record, or returns false. All OIDs of the last one must have been read.
   */
  public boolean advanceToRecord() {
    if (offset == records.length) {
      return false;
    }
    tid = readLong();
    oid = 0;
    remainingOidCount = readVarint();
    startedEpochId = remainingOidCount == 0 ? new UUID(readLong(), readLong()) : null;
    return true;
  }

  public long getTid() {
    return tid;
  }

  /** Returns null if the record is a commit. */
  public @Nullable UUID getStartedEpochId() {
    return startedEpochId;
  }

  public boolean hasOid() {
    return remainingOidCount > 0;
  }

  public long readOid() {
    remainingOidCount--;
    oid += readVarint();
    return oid;
  }

  private long readLong() {
    if (records.length - offset < Long.BYTES) {
      throw new BufferUnderflowException();
    }
    offset += Long.BYTES;
    return (long) LONGS.get(records, offset - Long.BYTES);
  }

  /** A TID precedes every varint, so the last eight bytes of the array exist. */
  private long readVarint() {
    int start = Math.min(offset, records.length - Long.BYTES);
    long bytes =
        Long.reverseBytes((long) LONGS.get(records, start)) >>> (Byte.SIZE * (offset - start));
    int length = Varints.getEncodedLength(bytes);
    if (length <= Math.min(Long.BYTES, records.length - offset)) {
      offset += length;
      return Varints.decodeWord(bytes);
    }
    ByteBuffer buffer = ByteBuffer.wrap(records).position(offset);
    long value = Varints.get(buffer);
    offset = buffer.position();
    return value;
  }
}
