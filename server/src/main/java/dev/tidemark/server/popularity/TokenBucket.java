package dev.tidemark.server.popularity;

/** Limits a rate of bytes, with bursts of a quarter of a second. It may go into debt. */
final class TokenBucket {
  private static final double BURST_SECONDS = 0.25;

  private double bytesPerSecond;
  private double availableBytes;
  private long lastNanos;

  TokenBucket(double bytesPerSecond, long nowNanos) {
    this.bytesPerSecond = bytesPerSecond;
    availableBytes = bytesPerSecond * BURST_SECONDS;
    lastNanos = nowNanos;
  }

  void setRate(double newBytesPerSecond) {
    bytesPerSecond = newBytesPerSecond;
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

  /** A negative {@code byteCount} returns tokens. The debt is at most ten seconds' worth. */
  void consumeTokens(long byteCount) {
    availableBytes =
        Math.clamp(
            availableBytes - byteCount, -10 * bytesPerSecond, bytesPerSecond * BURST_SECONDS);
  }
}
