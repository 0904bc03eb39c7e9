package dev.tidemark.server.copy;

import java.util.concurrent.locks.LockSupport;

/** Delays its callers so that together they stay below a rate. Thread-safe. */
final class Throttle {
  private final long bytesPerSecond;
  private long nextFreeNanos = System.nanoTime();

  Throttle(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Waits until the bytes of all earlier calls are paid for. */
  void acquireBytes(long byteCount) {
    long startNanos = reserveBytes(byteCount);
    while (startNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(startNanos - System.nanoTime());
    }
  }

  private synchronized long reserveBytes(long byteCount) {
    long nowNanos = System.nanoTime();
    long startNanos = nowNanos + Math.max(0, nextFreeNanos - nowNanos);
    nextFreeNanos = startNanos + (long) (byteCount * 1e9 / bytesPerSecond);
    return startNanos;
  }
}
