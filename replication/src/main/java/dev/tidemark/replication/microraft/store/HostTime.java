package dev.tidemark.replication.microraft.store;

import java.time.Duration;

/**
 * A reading of both clocks of a machine, which its processes can compare until it reboots. Only the
 * wall clock shows that the machine was suspended or restored, and only the monotonic one is never
 * set back.
 */
public record HostTime(long monotonicNanos, long wallMillis) {
  /** On Linux, {@link System#nanoTime} is {@code CLOCK_MONOTONIC} in every process. */
  static HostTime readSystemClocks() {
    return new HostTime(System.nanoTime(), System.currentTimeMillis());
  }

  /** Returns whether either clock has advanced by at least {@code period} since {@code earlier}. */
  public boolean isAfter(HostTime earlier, Duration period) {
    return monotonicNanos - earlier.monotonicNanos >= period.toNanos()
        || wallMillis - earlier.wallMillis >= period.toMillis();
  }
}
