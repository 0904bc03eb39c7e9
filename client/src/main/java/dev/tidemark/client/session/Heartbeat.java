package dev.tidemark.client.session;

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
public final class Heartbeat {
  private static final long MAX_PING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1100);

  /** A server that sends only keepalives gets longer than an election takes. */
  private static final long NO_PROGRESS_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

  /** After this long without a pong, the client asks the server's transport for an answer. */
  private static final long ACKNOWLEDGEMENT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Without either answer, the client's bytes do not arrive, whatever else the server sends. */
  private static final long NO_ANSWER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** After this much silence with a request in flight, a ping asks whether the server runs. */
  private static final long REQUEST_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A running server usually answers a ping within this time, if only with a keepalive. */
  private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A ping waits behind the bytes before it; this allows for a link of 1 MB/s. */
  private static final long NANOS_PER_QUEUED_BYTE = 1_000;

  /** More unacknowledged bytes than this indicate an upload rather than pings and reads. */
  private static final long MIN_UPLOAD_BYTES = 64 << 10;

  private static final long NO_UNANSWERED_PING = -1;

  private final long pingIntervalNanos;
  private long lastPingNanos;
  private boolean urgentPingRequested;
  private long silenceNanos;
  private long noProgressNanos;
  private long noAnswerNanos;
  private long acknowledgementCount;
  private long unansweredNanos = NO_UNANSWERED_PING;
  private long minPongDelayNanos;
  private boolean messageSinceTick;
  private boolean receivingPartialMessage;
  private long receivedBytes;
  private long sentBytes;
  private long sentBytesAtLastPing;
  private long acknowledgedBytes;
  private long bytesBeforeUnansweredPing;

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
    noAnswerNanos = 0;
    acknowledgementCount = 0;
    urgentPingRequested = true;
    unansweredNanos = NO_UNANSWERED_PING;
    minPongDelayNanos = SILENCE_TIMEOUT_NANOS;
    receivedBytes = 0;
    sentBytes = 0;
    acknowledgedBytes = 0;
  }

  /** Requests a ping at the next flush, and returns a value below that ping's send time. */
  public long requestUrgentPing() {
    urgentPingRequested = true;
    return lastPingNanos;
  }

  boolean isUrgentPingRequested() {
    return urgentPingRequested;
  }

  boolean isPingDue(long nowNanos, boolean requestInFlight) {
    return nowNanos - lastPingNanos >= pingIntervalNanos
        || (requestInFlight
            && silenceNanos >= REQUEST_SILENCE_NANOS
            && unansweredNanos == NO_UNANSWERED_PING);
  }

  /** Returns whether a ping is overdue, unless it waits behind an upload. */
  boolean isServerLate() {
    return unansweredNanos >= RESPONSE_TIMEOUT_NANOS + 2 * minPongDelayNanos;
  }

  /** Returns whether the server is late enough to prefer any other that is current. */
  boolean isServerUnresponsive() {
    return unansweredNanos
        >= RESPONSE_TIMEOUT_NANOS
            + 2 * minPongDelayNanos
            + NANOS_PER_QUEUED_BYTE * bytesBeforeUnansweredPing;
  }

  /** Returns whether only a timeout that has grown keeps the connection to a silent server. */
  boolean exceedsBaseSilenceTimeout() {
    return silenceNanos > SILENCE_TIMEOUT_NANOS;
  }

  /** Notes the connection's totals before a tick. Part of a message is a sign of life. */
  void recordTraffic(long totalReceivedBytes, long totalSentBytes) {
    receivingPartialMessage = totalReceivedBytes != receivedBytes && !messageSinceTick;
    if (receivingPartialMessage) {
      silenceNanos = 0;
      unansweredNanos = NO_UNANSWERED_PING;
    }
    messageSinceTick = false;
    receivedBytes = totalReceivedBytes;
    sentBytes = totalSentBytes;
  }

  /** Notes the connection's total before a tick. */
  void recordAcknowledgements(long totalCount) {
    if (totalCount != acknowledgementCount) {
      acknowledgementCount = totalCount;
      noAnswerNanos = 0;
    }
  }

  /** A pong waits behind a backlog of invalidations, but an acknowledgement passes it. */
  boolean isAcknowledgementDue() {
    return noAnswerNanos >= ACKNOWLEDGEMENT_DELAY_NANOS;
  }

  /**
   * No pong can pass a large invalidation, and a reconnection would start it again. The silence
   * timeout still applies.
   */
  void recordOrderedTransferProgress() {
    noProgressNanos = 0;
  }

  /** Returns whether the last tick received only a part of a message. */
  boolean isReceivingPartialMessage() {
    return receivingPartialMessage;
  }

  /** Returns whether an upload follows the last answered ping. It may have arrived since. */
  boolean hasUnacknowledgedUpload() {
    return sentBytes - acknowledgedBytes > MIN_UPLOAD_BYTES;
  }

  void recordPong(Pong pong, long nowNanos) {
    noAnswerNanos = 0;
    minPongDelayNanos = Math.min(minPongDelayNanos, nowNanos - pong.sendNanos());
    if (pong.sendNanos() == lastPingNanos) {
      acknowledgedBytes = sentBytesAtLastPing;
    }
  }

  /** Creates a ping. Send times are distinct, so that a pong identifies its ping. */
  Ping createPing(long nowNanos, long watermark, long oldestSnapshotTid) {
    lastPingNanos = nowNanos - lastPingNanos > 0 ? nowNanos : lastPingNanos + 1;
    Ping ping = new Ping(lastPingNanos, watermark, oldestSnapshotTid, urgentPingRequested);
    urgentPingRequested = false;
    if (unansweredNanos == NO_UNANSWERED_PING) {
      unansweredNanos = 0;
      bytesBeforeUnansweredPing = sentBytes - acknowledgedBytes;
    }
    sentBytesAtLastPing = sentBytes;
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
    unansweredNanos = NO_UNANSWERED_PING;
    messageSinceTick = true;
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
   * @param timeoutFactor multiplies the timeouts of silence and of progress
   */
  @Nullable String countTick(int timeoutFactor) {
    silenceNanos += getTickNanos();
    noProgressNanos += getTickNanos();
    // On a slow link, an answer waits for the frames that are in flight.
    noAnswerNanos += receivingPartialMessage ? 0 : getTickNanos();
    if (unansweredNanos != NO_UNANSWERED_PING) {
      unansweredNanos += getTickNanos();
    }
    if (silenceNanos > timeoutFactor * SILENCE_TIMEOUT_NANOS) {
      return "no message for " + TimeUnit.NANOSECONDS.toMillis(silenceNanos) + " ms";
    }
    if (noProgressNanos > timeoutFactor * NO_PROGRESS_TIMEOUT_NANOS) {
      return "no valid lease for " + TimeUnit.NANOSECONDS.toMillis(noProgressNanos) + " ms";
    }
    if (noAnswerNanos > NO_ANSWER_TIMEOUT_NANOS) {
      return "no acknowledgement for " + TimeUnit.NANOSECONDS.toMillis(noAnswerNanos) + " ms";
    }
    return null;
  }
}
