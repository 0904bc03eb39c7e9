package dev.tidemark.server.context;

/**
 * The amounts of free disk space at which a server reacts. They are ordered so that history yields
 * before commits are refused, and so that one compaction and a checkpoint always fit.
 *
 * @param minFreeBytes see {@link ServerSettings#minFreeBytes}
 * @param segmentBytes the size of the store's segments, which bounds what one compaction writes
 */
public record SpaceLimits(long minFreeBytes, long segmentBytes) {
  /** Freed space lags behind the horizon, so the margin grows with the history. */
  private static final int MAX_HISTORY_BYTES_PER_FREE_BYTE = 16;

  /** Returns whether {@code historyBytes} of history are too much for {@code freeBytes}. */
  public boolean isSpaceLow(long freeBytes, long historyBytes) {
    return freeBytes < Math.max(4 * minFreeBytes, 2 * getCommitLimitBytes())
        || historyBytes / MAX_HISTORY_BYTES_PER_FREE_BYTE > freeBytes;
  }

  /** Returns the free space that commits and store copies must leave. Exports end below it. */
  public long getCommitLimitBytes() {
    return Math.max(minFreeBytes, 2 * segmentBytes);
  }

  /**
   * Returns the free space below which a follower pauses apply. By default it is less than the
   * space reserve, so that a server which has released that continues.
   */
  public long getApplyLimitBytes() {
    return Math.max(minFreeBytes / 8, segmentBytes * 3 / 2);
  }

  /** Returns by how much the store may still grow below the apply limit, for commits in flight. */
  public long getApplyAllowanceBytes() {
    return segmentBytes / 8;
  }
}
