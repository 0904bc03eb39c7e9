package dev.tidemark.replication.microraft;

import java.util.concurrent.TimeUnit;

/** Times one entry at a time from its commit until it is applied. It belongs to the Raft thread. */
final class ApplyTimer {
  private long timedIndex;
  private long commitNanos;
  private long maxDelayNanos;

  void recordProgress(long commitIndex, long appliedIndex, long nowNanos) {
    if (timedIndex > 0) {
      maxDelayNanos = Math.max(maxDelayNanos, nowNanos - commitNanos);
    }
    if (appliedIndex >= timedIndex) {
      timedIndex = commitIndex > appliedIndex ? commitIndex : 0;
      commitNanos = nowNanos;
    }
  }

  /** Returns the longest delay since the last call, which includes the wait for the next event. */
  int takeMaxDelayMicros() {
    int micros = Math.clamp(TimeUnit.NANOSECONDS.toMicros(maxDelayNanos), 0, Integer.MAX_VALUE);
    maxDelayNanos = 0;
    return micros;
  }
}
