package dev.tidemark.server.session;

import java.util.concurrent.TimeUnit;

/**
 * Estimates how far a client's watermark is behind its server, from the client's own pings. The
 * connection's scheduler owns it.
 *
 * <p>TIDs are microseconds, but their difference also spans the idle time before a commit. So it is
 * capped by the age of the last moment whose commits the client has all confirmed.
 */
final class ClientLag {
  /** Twice the longest interval between the pings of a running client. */
  private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private long watermark;
  private long pingNanos;
  private long lagAtPingNanos;

  /** The client has confirmed every commit that was published at this time. */
  private long confirmedNanos;

  /** The server's last TID at {@link #markerNanos}, which a later ping will confirm. */
  private long markerTid;

  private long markerNanos;

  ClientLag(long nowNanos) {
    pingNanos = nowNanos;
    confirmedNanos = nowNanos;
    markerNanos = nowNanos;
  }

  void recordPing(long pingWatermark, long lastTid, long nowNanos) {
    if (pingWatermark >= markerTid) {
      confirmedNanos = markerNanos;
      markerTid = lastTid;
      markerNanos = nowNanos;
    }
    watermark = pingWatermark;
    pingNanos = nowNanos;
    lagAtPingNanos =
        Math.clamp(
            TimeUnit.MICROSECONDS.toNanos(lastTid - watermark), 0, nowNanos - confirmedNanos);
  }

  /** A client that has stopped pinging has confirmed no commit since. */
  long getMillis(long lastTid, long nowNanos) {
    long silenceNanos = nowNanos - pingNanos;
    boolean stopped = silenceNanos > MAX_SILENCE_NANOS && lastTid > watermark;
    return TimeUnit.NANOSECONDS.toMillis(lagAtPingNanos + (stopped ? silenceNanos : 0));
  }
}
