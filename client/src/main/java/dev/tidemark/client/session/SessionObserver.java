package dev.tidemark.client.session;

import dev.tidemark.protocol.Message.Invalidations;

/** Follows the watermark. Called on the session's scheduler, after the watermark is published. */
public interface SessionObserver {
  default void onInvalidations(Invalidations batch) {}

  /** The watermark moved over commits that are known only as a summary. */
  default void onSummary(long previousTid, long lastTid) {}

  /** The cache was discarded, and the stream continues after {@code lastTid}. */
  default void onReset(long cacheGeneration, long lastTid) {}
}
