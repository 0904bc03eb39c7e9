package dev.tidemark.replication.microraft;

/**
 * Times one message at a time to a follower and back, which involves no disk. It times only
 * messages with little data ahead of them, so a large commit is no sign of a bad link.
 */
final class LinkTimer {
  private static final int MAX_QUEUED_BYTES = 16 << 10;

  private long lastSerial;

  /** The message that is being timed, or 0. */
  private long timedSerial;

  private long sendNanos;
  private long minRoundTripNanos = Long.MAX_VALUE;
  private long maxRoundTripNanos;

  /** Returns the serial of a message that leaves now, and is the last of {@code queuedBytes}. */
  long recordSend(long nowNanos, long queuedBytes) {
    lastSerial++;
    if (timedSerial == 0 && queuedBytes <= MAX_QUEUED_BYTES) {
      timedSerial = lastSerial;
      sendNanos = nowNanos;
    }
    return lastSerial;
  }

  void recordEcho(long serial, long nowNanos) {
    if (timedSerial != 0 && serial >= timedSerial) {
      timedSerial = 0;
      minRoundTripNanos = Math.min(minRoundTripNanos, nowNanos - sendNanos);
      maxRoundTripNanos = Math.max(maxRoundTripNanos, nowNanos - sendNanos);
    }
  }

  /** Returns by how much the longest round trip since the last call exceeded the shortest ever. */
  long takeMaxDelayNanos(long nowNanos) {
    long longestNanos = Math.max(maxRoundTripNanos, timedSerial == 0 ? 0 : nowNanos - sendNanos);
    maxRoundTripNanos = 0;
    return Math.max(0, longestNanos - minRoundTripNanos);
  }
}
