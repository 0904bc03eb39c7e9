package dev.tidemark.server.copy;

import java.util.concurrent.locks.LockSupport;

/** Delays its callers so that together they stay below a rate. Thread-safe. */
final class Throttle {
  private final long bytesPerSecond;
  private long nextFreeNanos = System.nanoTime();

  Throttle(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Waits until the rate allows {@code byteCount} and the bytes of all earlier calls. */
  void acquireBytes(long byteCount) {
    long endNanos = reserveBytes(byteCount);
    while (endNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
  }

  private synchronized long reserveBytes(long byteCount) {
    long nowNanos = System.nanoTime();
    long startNanos = nowNanos + Math.max(0, nextFreeNanos - nowNanos);
    nextFreeNanos = startNanos + (long) (byteCount * 1e9 / bytesPerSecond);
    return nextFreeNanos;
  }
}
