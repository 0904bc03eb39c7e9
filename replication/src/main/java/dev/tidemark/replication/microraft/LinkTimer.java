package dev.tidemark.replication.microraft;

/** Times one message at a time to a follower and back, which involves no disk. */
final class LinkTimer {
  private final long maxQueuedBytes;

  /** The message that is being timed, or 0. */
  private long timedSerial;

  private long sendNanos;
  private long minRoundTripNanos = Long.MAX_VALUE;
  private long maxRoundTripNanos;

  /** Times only messages that leave with at most {@code maxQueuedBytes} unacknowledged. */
  LinkTimer(long maxQueuedBytes) {
    this.maxQueuedBytes = maxQueuedBytes;
  }

  /** Notes the message {@code serial}, which leaves now and is the last of {@code queuedBytes}. */
  void recordSend(long serial, long nowNanos, long queuedBytes) {
    if (timedSerial == 0 && queuedBytes <= maxQueuedBytes) {
      timedSerial = serial;
      sendNanos = nowNanos;
    }
  }

  void recordEcho(long serial, long nowNanos) {
    if (timedSerial != 0 && serial >= timedSerial) {
      timedSerial = 0;
      minRoundTripNanos = Math.min(minRoundTripNanos, nowNanos - sendNanos);
      maxRoundTripNanos = Math.max(maxRoundTripNanos, nowNanos - sendNanos);
    }
  }

  /** Returns the shortest round trip ever, or {@code Long.MAX_VALUE} before the first. */
  long getMinRoundTripNanos() {
    return minRoundTripNanos;
  }

  /** Returns by how much the longest round trip since the last call exceeded the shortest ever. */
  long takeMaxDelayNanos(long nowNanos) {
    long longestNanos = Math.max(maxRoundTripNanos, timedSerial == 0 ? 0 : nowNanos - sendNanos);
    maxRoundTripNanos = 0;
    return Math.max(0, longestNanos - minRoundTripNanos);
  }
}
