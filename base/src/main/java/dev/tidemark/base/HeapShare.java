package dev.tidemark.base;

import java.util.Arrays;

/** The budgets into which a server divides its heap. docs/configuration.md lists them. */
public enum HeapShare {
  /** What connections hold, the windows of uploads, and the disk reads in flight. */
  WINDOWS(12, 4L << 30),

  /** The pool of the commits that are being decoded, validated, logged or applied. */
  COMMITS(52, 3L << 30),

  /** Small votes and reservations that wait. The others wait in files. */
  SPOOL(3, 256L << 20),

  /** The primary's memory of recently written keys. */
  RECENT_KEYS(6, Long.MAX_VALUE),

  /** The cache of change summaries, and the newest large invalidation record. */
  CATCH_UP(2, 256L << 20),

  /** The newest entries of the replicated log, for the state machine and for lagging followers. */
  LOG_TAIL(2, 64L << 20),

  /** The newest invalidation records, with their index. */
  CHANGE_TAIL(1, 3L << 30),

  /** The primary's memory of recently added references. */
  RECENT_REFERENCES(1, 1L << 30),

  /** The table that predicts loads. */
  SUCCESSORS(1, 32L << 20),

  /** The counts, rankings and latest versions of the objects that many clients read. */
  POPULARITY(1, 64L << 20),

  /** The versions that fetches read repeatedly. */
  RECENT_VERSIONS(1, 256L << 20),

  /** Intact copies of damaged superseded versions. */
  REPAIRED_HISTORY(1, 128L << 20),

  /** The tables, indexes and blocks of sorted runs. */
  RUN_CACHE(3, 4L << 30),

  /** Decoded map nodes. It gets only what the other shares leave of {@link #TOTAL_PERCENT}. */
  NODE_CACHE(25, Long.MAX_VALUE);

  /** The rest is for the collector, and for the server's fixed structures. */
  private static final int TOTAL_PERCENT = 90;

  private final int percent;
  private final long maxBytes;

  HeapShare(int percent, long maxBytes) {
    this.percent = percent;
    this.maxBytes = maxBytes;
  }

  /** Returns this share of this process's heap. */
  public long getBytes() {
    return getBytes(Runtime.getRuntime().maxMemory());
  }

  /** Returns this share of a heap of {@code heapBytes}. */
  public long getBytes(long heapBytes) {
    long bytes = Math.min(maxBytes, heapBytes / 100 * percent);
    if (this != NODE_CACHE) {
      return bytes;
    }
    long otherBytes =
        Arrays.stream(values())
            .filter(share -> share != NODE_CACHE)
            .mapToLong(share -> share.getBytes(heapBytes))
            .sum();
    return Math.min(bytes, heapBytes / 100 * TOTAL_PERCENT - otherBytes);
  }
}
