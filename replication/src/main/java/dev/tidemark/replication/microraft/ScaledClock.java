package dev.tidemark.replication.microraft;

import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The time that MicroRaft sees. Its timeouts are whole seconds, so this clock runs fast: {@link
 * #TIMEOUT_SECONDS} pass in one real election timeout. It is monotonic and skips most of any pause
 * of its own thread, because a server that was not listening must not blame its peers for the
 * silence. No safety property depends on it. It belongs to the Raft thread.
 */
final class ScaledClock extends Clock {
  static final int TIMEOUT_SECONDS = 10;
  private static final long TIMEOUT_MILLIS = TimeUnit.SECONDS.toMillis(TIMEOUT_SECONDS);

  private final LongSupplier nanoClock;
  private final long timeoutNanos;
  private long lastReadNanos;
  private long elapsedNanos;

  ScaledClock(Duration electionTimeout, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    timeoutNanos = electionTimeout.toNanos();
    lastReadNanos = nanoClock.getAsLong();
    // The library treats time 0 as the last heartbeat of a server that has had none.
    elapsedNanos = timeoutNanos;
  }

  long toRealNanos(long duration, TimeUnit unit) {
    return unit.toMillis(duration) * (timeoutNanos / TIMEOUT_MILLIS);
  }

  /** Makes the leader's heartbeat overdue. */
  void skipTimeout() {
    elapsedNanos += timeoutNanos;
  }

  @Override
  public long millis() {
    long now = nanoClock.getAsLong();
    elapsedNanos += Math.min(now - lastReadNanos, timeoutNanos / 4);
    lastReadNanos = now;
    return elapsedNanos / (timeoutNanos / TIMEOUT_MILLIS);
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis());
  }

  @Override
  public ZoneId getZone() {
    return ZoneOffset.UTC;
  }

  @Override
  public Clock withZone(ZoneId zone) {
    return this;
  }
}
