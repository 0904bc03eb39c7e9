package dev.tidemark.replication.microraft.store;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * A reading of both clocks of a machine, which its processes can compare until it reboots. Only the
 * wall clock shows that the machine was suspended or restored, and only the monotonic one is never
 * set back.
 */
public record HostTime(long monotonicNanos, long wallMillis) {
  /** Time synchronization slews both clocks alike, so only a step separates them by this much. */
  private static final long MIN_JUMP_MILLIS = 1000;

  private static final long MAX_READING_NANOS = TimeUnit.MILLISECONDS.toNanos(MIN_JUMP_MILLIS / 4);

  /**
   * On Linux, {@link System#nanoTime} is {@code CLOCK_MONOTONIC} in every process. A pause between
   * the two readings would pass for a jump, so it repeats them.
   */
  static HostTime readSystemClocks() {
    HostTime time;
    do {
      time = new HostTime(System.nanoTime(), System.currentTimeMillis());
    } while (System.nanoTime() - time.monotonicNanos > MAX_READING_NANOS);
    return time;
  }

  /** Returns whether the wall clock has advanced more than the monotonic one. */
  public boolean hasWallClockJumpedSince(HostTime earlier) {
    long monotonicMillis = TimeUnit.NANOSECONDS.toMillis(monotonicNanos - earlier.monotonicNanos);
    return wallMillis - earlier.wallMillis - monotonicMillis >= MIN_JUMP_MILLIS;
  }

  /** Returns whether either clock has advanced by at least {@code period} since {@code earlier}. */
  public boolean isAfter(HostTime earlier, Duration period) {
    return monotonicNanos - earlier.monotonicNanos >= period.toNanos()
        || wallMillis - earlier.wallMillis >= period.toMillis();
  }
}
