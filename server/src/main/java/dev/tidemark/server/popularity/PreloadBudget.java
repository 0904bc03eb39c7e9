package dev.tidemark.server.popularity;

/**
 * What all clients of a server together may preload, so that a deploy of the fleet uses only spare
 * CPU time. The lowest rate is still that of one client. Thread-safe.
 */
final class PreloadBudget {
  private static final double MAX_BYTES_PER_SECOND = 256 << 20;
  private static final double MIN_BYTES_PER_SECOND = 32 << 20;

  // The rate falls between these CPU loads. Tail latencies rise steeply from about 0.7.
  private static final double IDLE_CPU_LOAD = 0.35;
  private static final double BUSY_CPU_LOAD = 0.6;

  private final TokenBucket bucket;

  PreloadBudget(long nowNanos) {
    bucket = new TokenBucket(MAX_BYTES_PER_SECOND, nowNanos);
  }

  /** An unknown {@code cpuLoad}, which is negative or NaN, leaves the rate as it is. */
  synchronized void adaptRate(double cpuLoad) {
    if (cpuLoad >= 0) {
      double fraction =
          Math.clamp((BUSY_CPU_LOAD - cpuLoad) / (BUSY_CPU_LOAD - IDLE_CPU_LOAD), 0, 1);
      bucket.setRate(
          MIN_BYTES_PER_SECOND + fraction * (MAX_BYTES_PER_SECOND - MIN_BYTES_PER_SECOND));
    }
  }

  synchronized boolean hasBytes(long nowNanos) {
    return bucket.hasTokens(nowNanos);
  }

  /** A negative {@code byteCount} is a refund. */
  synchronized void chargeBytes(long byteCount) {
    bucket.consumeTokens(byteCount);
  }
}
