package dev.tidemark.client.core;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.ChangeSummary;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.Ping;
import dev.tidemark.protocol.Message.Pong;
import dev.tidemark.protocol.Message.Welcome;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends one connection's pings and judges its server's health. Confined to the session's scheduler.
 *
 * <p>Silence is counted in ticks of the session's timer rather than in elapsed time. A client that
 * was paused therefore reads its socket before it blames the server.
 */
final class Heartbeat {
  private static final long MAX_PING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1100);

  /** A server that sends only keepalives gets longer than an election takes. */
  private static final long NO_PROGRESS_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

  private final long pingIntervalNanos;
  private long lastPingNanos;
  private boolean urgentPingRequested;
  private long silenceNanos;
  private long noProgressNanos;

  Heartbeat(Duration lease, long nowNanos) {
    pingIntervalNanos = Math.min(MAX_PING_INTERVAL_NANOS, lease.toNanos() / 6);
    lastPingNanos = nowNanos - 1;
  }

  long getTickNanos() {
    return pingIntervalNanos / 5;
  }

  void restart() {
    silenceNanos = 0;
    noProgressNanos = 0;
    urgentPingRequested = true;
  }

  /** Requests a ping at the next flush, and returns a value below that ping's send time. */
  long requestUrgentPing() {
    urgentPingRequested = true;
    return lastPingNanos;
  }

  boolean isUrgentPingRequested() {
    return urgentPingRequested;
  }

  boolean isPingDue(long nowNanos) {
    return nowNanos - lastPingNanos >= pingIntervalNanos;
  }

  /** Creates a ping. Send times are distinct, so that a pong identifies its ping. */
  Ping createPing(long nowNanos, long watermark, long oldestSnapshotTid) {
    lastPingNanos = nowNanos - lastPingNanos > 0 ? nowNanos : lastPingNanos + 1;
    Ping ping = new Ping(lastPingNanos, watermark, oldestSnapshotTid, urgentPingRequested);
    urgentPingRequested = false;
    return ping;
  }

  boolean wasSent(Pong pong) {
    return pong.sendNanos() - lastPingNanos <= 0;
  }

  /**
   * Notes a message from the server.
   *
   * @param streamIsProgress false if only a valid lease would be a reason to stay with this server
   */
  void recordMessage(Message message, boolean streamIsProgress) {
    silenceNanos = 0;
    if (!streamIsProgress) {
      return;
    }
    if (message instanceof Pong
        || message instanceof Invalidations
        || message instanceof ChangeSummary
        || message instanceof Welcome) {
      noProgressNanos = 0;
    }
  }

  /**
   * Counts one tick, and returns the reason to leave the server, or null to stay.
   *
   * @param timeoutFactor multiplies both timeouts
   */
  @Nullable String countTick(int timeoutFactor) {
    silenceNanos += getTickNanos();
    noProgressNanos += getTickNanos();
    if (silenceNanos > timeoutFactor * SILENCE_TIMEOUT_NANOS) {
      return "no message for " + TimeUnit.NANOSECONDS.toMillis(silenceNanos) + " ms";
    }
    if (noProgressNanos > timeoutFactor * NO_PROGRESS_TIMEOUT_NANOS) {
      return "no valid lease for " + TimeUnit.NANOSECONDS.toMillis(noProgressNanos) + " ms";
    }
    return null;
  }
}
