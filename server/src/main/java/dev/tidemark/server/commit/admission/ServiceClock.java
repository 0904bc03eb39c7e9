package dev.tidemark.server.commit.admission;

import java.util.concurrent.TimeUnit;

/**
 * A clock that runs only while a queue serves requests. It measures the waits that more load would
 * lengthen, and not those for an election, a stalled disk or one long transaction.
 */
public final class ServiceClock {
  private static final long MAX_COUNTED_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private long lastServiceNanos;
  private long elapsedNanos;

  public ServiceClock(long nowNanos) {
    lastServiceNanos = nowNanos;
  }

  public void recordService(long nowNanos) {
    elapsedNanos += Math.clamp(nowNanos - lastServiceNanos, 0, MAX_COUNTED_PAUSE_NANOS);
    lastServiceNanos = nowNanos;
  }

  public long getElapsedNanos() {
    return elapsedNanos;
  }
}
