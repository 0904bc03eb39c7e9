package dev.tidemark.client;

/**
 * Receives commits in TID order, the client's own included, after the watermark covers them. A slow
 * listener delays nothing else; it gets {@link #onGap} when its queue overflows.
 */
public interface InvalidationListener {
  void onCommit(Change change);

  /** Reports that every commit up to {@code tid}, which may not be a commit's, was delivered. */
  default void onWatermark(long tid) {}

  /**
   * Reports that the commits in {@code (previousTid, lastTid]} are not delivered one by one. {@link
   * TidemarkClient#changesSince} lists them while the servers retain them.
   */
  void onGap(long previousTid, long lastTid);

  /**
   * Reports that the cache was discarded or the client has followed another cluster, and that
   * commits now follow {@code lastTid}.
   */
  void onReset(long cacheGeneration, long lastTid);
}
