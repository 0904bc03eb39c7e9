package dev.tidemark.protocol;

import java.util.List;

/** Estimates the memory that one copy of a vote takes on a server. Clients and servers agree. */
public final class VoteCost {
  /** A client asks before it uploads a vote that costs this much. */
  public static final int MIN_ANNOUNCED_BYTES = 2 << 20;

  private static final int WRITE_BYTES = 96;
  private static final int LOCK_BYTES = 32;

  /** Operations are expanded, and each key gets an offset, an ID and a lock. */
  private static final int MAP_WRITE_RATIO = 3;

  /** What the objects of a small map write take beyond its other charges. */
  private static final int MAP_BYTES = 56;

  private VoteCost() {}

  /**
   * Returns the part of {@link #computeBytes} that is limited to a seventh of the heap. That limit
   * is for bytes that are copied many times, which the fixed cost of each map in {@code writes} is
   * not.
   */
  public static long computeLimitedBytes(List<Write> writes, long lockCount) {
    return computeBytes(writes, lockCount, 0);
  }

  /** {@code lockCount} counts the checked objects and the targets of added references. */
  public static long computeBytes(List<Write> writes, long lockCount) {
    return computeBytes(writes, lockCount, MAP_BYTES);
  }

  private static long computeBytes(List<Write> writes, long lockCount, int mapBytes) {
    long costBytes = (long) WRITE_BYTES * writes.size() + LOCK_BYTES * lockCount;
    long maxExpandedBytes = 0;
    for (Write write : writes) {
      byte[] envelope = write.envelope();
      // A server asks before it has checked the envelopes.
      if (envelope != null && envelope.length > Envelope.HEADER_BYTES) {
        long expandedBytes = Compression.getExpandedBytes(envelope);
        costBytes +=
            write.isMapWrite() ? mapBytes + MAP_WRITE_RATIO * expandedBytes : envelope.length;
        maxExpandedBytes = Math.max(maxExpandedBytes, expandedBytes);
      }
    }
    // Objects stay compressed, but each is expanded once to check it.
    return Math.max(costBytes, maxExpandedBytes);
  }
}
