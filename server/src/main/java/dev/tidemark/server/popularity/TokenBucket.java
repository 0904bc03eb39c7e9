package dev.tidemark.server.popularity;

/** Limits a rate of bytes, with bursts of a quarter of a second. It may go into debt. */
final class TokenBucket {
  private static final double BURST_SECONDS = 0.25;

  private final double bytesPerSecond;
  private double availableBytes;
  private long lastNanos;

  TokenBucket(double bytesPerSecond, long nowNanos) {
    this.bytesPerSecond = bytesPerSecond;
    availableBytes = bytesPerSecond * BURST_SECONDS;
    lastNanos = nowNanos;
  }

  boolean hasTokens(long nowNanos) {
    if (nowNanos - lastNanos > 0) {
      availableBytes =
          Math.min(
              bytesPerSecond * BURST_SECONDS,
              availableBytes + (nowNanos - lastNanos) * 1e-9 * bytesPerSecond);
      lastNanos = nowNanos;
    }
    return availableBytes > 0;
  }

  /** The debt is at most ten seconds' worth, whatever {@code byteCount} is. */
  void consumeTokens(long byteCount) {
    availableBytes = Math.max(-10 * bytesPerSecond, availableBytes - Math.max(0, byteCount));
  }
}
