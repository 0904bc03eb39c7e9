package dev.tidemark.storage.segment;

import dev.tidemark.base.Invariant;
import dev.tidemark.storage.Patch;

/**
 * The location of a record in 64 bits, so that readers get it atomically. The size is a
 * floating-point number rounded up by at most 3%, which lets one read fetch the whole record.
 *
 * <pre>
 * bits: segmentId:24  offset:30  sizeExponent:5  sizeMantissa:5
 * bits: segmentId:24  offset:30  11  large:1  chainLength:7         (a patch)
 * </pre>
 *
 * <p>A patch is small, so its address holds its position in the chain and one of two sizes.
 */
final class RecordAddress {
  static final long NONE = 0;

  /** A pointer that was lost with a damaged header. It names segment 0, which never exists. */
  static final long LOST = 1;

  static final int MAX_SEGMENT_ID = (1 << 24) - 1;
  static final int MAX_OFFSET = (1 << 30) - 1;

  static final int SMALL_PATCH_RECORD_BYTES = 1024;
  static final int LARGE_PATCH_RECORD_BYTES = 8192;

  private static final int PATCH_BITS = 3 << 8;
  private static final int LARGE_PATCH_BIT = 1 << 7;

  private RecordAddress() {}

  /** Encodes the address of the patch that has {@code header}. */
  static long encodePatchAddress(int segmentId, long offset, RecordHeader header) {
    Invariant.check(offset <= MAX_OFFSET, "a record offset fits its address", offset, MAX_OFFSET);
    int sizeBit = header.getRecordBytes() > SMALL_PATCH_RECORD_BYTES ? LARGE_PATCH_BIT : 0;
    // Only a damaged chain grows beyond the limit.
    int chainLength =
        Math.min(Patch.MAX_CHAIN_LENGTH, getChainLength(header.previousAddress()) + 1);
    return (long) segmentId << 40 | offset << 10 | PATCH_BITS | sizeBit | chainLength;
  }

  static boolean isPatch(long address) {
    return (address & PATCH_BITS) == PATCH_BITS;
  }

  /** Returns the number of patches from the last whole record up to this one, inclusive. */
  static int getChainLength(long address) {
    return isPatch(address) ? (int) address & 127 : 0;
  }

  /** Encodes the address of a record of at least 32 bytes. */
  static long encodeAddress(int segmentId, long offset, int sizeBytes) {
    Invariant.check(offset <= MAX_OFFSET, "a record offset fits its address", offset, MAX_OFFSET);
    int exponent = 26 - Integer.numberOfLeadingZeros(sizeBytes);
    long mantissa = Math.ceilDiv(sizeBytes, 1 << exponent) - 32L;
    return (long) segmentId << 40 | offset << 10 | (32L * exponent + mantissa);
  }

  /** Returns the address of the same record at another position. */
  static long moveAddress(long address, int segmentId, long offset) {
    return (long) segmentId << 40 | (offset & MAX_OFFSET) << 10 | (address & 1023);
  }

  static int getSegmentId(long address) {
    return (int) (address >>> 40);
  }

  static long getOffset(long address) {
    return (address >>> 10) & MAX_OFFSET;
  }

  static long getRoundedBytes(long address) {
    if (isPatch(address)) {
      return (address & LARGE_PATCH_BIT) == 0 ? SMALL_PATCH_RECORD_BYTES : LARGE_PATCH_RECORD_BYTES;
    }
    return (32 + (address & 31)) << ((address >>> 5) & 31);
  }
}
