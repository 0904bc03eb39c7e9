package dev.tidemark.base;

import java.util.Arrays;

/** The budgets into which a server divides its heap. docs/configuration.md lists them. */
public enum HeapShare {
  /** Partly received messages. */
  UPLOADS(20, 1L << 30),

  /** Commits from their admission until they are applied, with the map nodes that they change. */
  COMMITS(38, 2L << 30),

  /** The locks of granted reservations. */
  RESERVATIONS(4, 256L << 20),

  /** The primary's memory of recently written keys. */
  RECENT_KEYS(10, Long.MAX_VALUE),

  /** The handshakes, buffers and queued requests of accepted connections. */
  CONNECTIONS(8, 4L << 30),

  /** Replies above 1 MiB, from before they are read until they are sent. */
  LARGE_REPLIES(3, 256L << 20),

  /** Smaller replies that are read from disk, other than those with objects of up to 64 KiB. */
  SMALL_REPLIES(2, 256L << 20),

  /** Pages of commits for backups and the command line. */
  COMMAND_REPLIES(1, 64L << 20),

  /** Change summaries and exact records for clients that are behind. Half of it is a cache. */
  CATCH_UP(3, 256L << 20),

  /** The newest entries of the replicated log, for the state machine and for lagging followers. */
  LOG_TAIL(2, 64L << 20),

  /** The newest invalidation records, with their index. */
  CHANGE_TAIL(1, 3L << 30),

  /** The primary's memory of recently added references. */
  RECENT_REFERENCES(1, 1L << 30),

  /** The table that predicts loads. */
  SUCCESSORS(1, 32L << 20),

  /** Intact copies of damaged superseded versions. */
  REPAIRED_HISTORY(1, 128L << 20),

  /** Decoded map nodes. It gets only what the other shares leave of {@link #TOTAL_PERCENT}. */
  NODE_CACHE(25, Long.MAX_VALUE);

  private static final int TOTAL_PERCENT = 99;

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
