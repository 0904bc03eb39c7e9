package dev.tidemark.client.cache;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * The start of a log record. The envelope follows, padded to a multiple of 8 bytes.
 *
 * <pre>
 * hash:8  oid:8  startTid:8  envelopeBytes:4  envelopeChecksum:4      (little-endian)
 * </pre>
 *
 * <p>The hash covers the other fields and a seed that is unique to the record's address and to the
 * process that wrote it. A record left from an earlier pass over the file, or from before a crash,
 * therefore never passes for the one that the index expects.
 */
record RecordHeader(long oid, long startTid, int envelopeBytes, int envelopeChecksum) {
  static final int BYTES = 32;
  static final int ALIGNMENT = 8;

  /** Marks unused space, or bytes that hold no valid record. */
  static final long PADDING_OID = -1;

  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  static RecordHeader createPadding(int recordBytes) {
    return new RecordHeader(PADDING_OID, 0, recordBytes - BYTES, 0);
  }

  /** Returns null unless the bytes at {@code offset} are a header written with {@code seed}. */
  static @Nullable RecordHeader read(MemorySegment source, long offset, long seed) {
    long sizeAndChecksum = source.get(LONG, offset + 24);
    RecordHeader header =
        new RecordHeader(
            source.get(LONG, offset + 8),
            source.get(LONG, offset + 16),
            (int) sizeAndChecksum,
            (int) (sizeAndChecksum >>> 32));
    return header.computeHash(seed) == source.get(LONG, offset) ? header : null;
  }

  void write(MemorySegment target, long offset, long seed) {
    target.set(LONG, offset, computeHash(seed));
    target.set(LONG, offset + 8, oid);
    target.set(LONG, offset + 16, startTid);
    target.set(LONG, offset + 24, packSizeAndChecksum());
  }

  int getRecordBytes() {
    return (BYTES + envelopeBytes + ALIGNMENT - 1) & -ALIGNMENT;
  }

  boolean matchesEntry(IndexEntry entry) {
    return oid == entry.oid() && startTid == entry.startTid();
  }

  private long packSizeAndChecksum() {
    return (long) envelopeChecksum << 32 | Integer.toUnsignedLong(envelopeBytes);
  }

  private long computeHash(long seed) {
    long hash = Hashing.mixBits(Hashing.mixBits(seed) ^ oid);
    return Hashing.mixBits(Hashing.mixBits(hash ^ startTid) ^ packSizeAndChecksum());
  }
}
