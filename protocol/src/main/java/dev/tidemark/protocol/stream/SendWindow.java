package dev.tidemark.protocol.stream;

import dev.tidemark.protocol.wire.MalformedFrameException;

/**
 * Limits the bytes of one lane that are in flight, in the kernel and in every proxy, and so the
 * time for which they delay a ping or a pong. The receiver returns credit with its other frames.
 * Once half of the window is in flight, the sender asks for it, and sizes the window by how long
 * the answer takes (journal/streams.md).
 */
final class SendWindow {
  /** The queueing that half a window may cause, beyond a round trip. Busy hosts stay below it. */
  private static final long TARGET_DELAY_NANOS = 100_000_000;

  /** Only this delay shrinks a window below four frames: a smaller one cures no lack of CPU. */
  private static final long MAX_DELAY_NANOS = 400_000_000;

  /** A longer first answer has probably waited for a paused process. */
  private static final long MAX_ROUND_TRIP_NANOS = 300_000_000;

  /** The round trip in which a link of about 10 Gbit/s takes two frames. */
  private static final long ROUND_TRIP_NANOS_PER_FRAME = 25_000;

  private static final int MAX_LOCAL_FRAMES = 32;
  private static final int MAX_FRAMES = 256;

  private final int frameBytes;
  private int windowBytes;
  private long sentBytes;
  private long creditedBytes;
  private long roundTripNanos = MAX_ROUND_TRIP_NANOS;

  private boolean requestOpen;
  private long requestNanos;
  private long inFlightBytesAtRequest;
  private boolean exhaustedSinceRequest;

  SendWindow(int frameBytes) {
    this.frameBytes = frameBytes;
    this.windowBytes = 2 * frameBytes;
  }

  /** One more frame may be sent while this is positive. */
  int getCredit() {
    return (int) (windowBytes - getInFlightBytes());
  }

  /** Returns a size at which a slow link completes several chunks for each answer. */
  int getChunkBytes() {
    return Math.min(frameBytes, windowBytes / 2);
  }

  long getCreditedBytes() {
    return creditedBytes;
  }

  void recordFrame(int byteCount) {
    sentBytes += byteCount;
    exhaustedSinceRequest |= getCredit() <= 0;
  }

  boolean isRequestDue() {
    return !requestOpen && getInFlightBytes() >= windowBytes / 2;
  }

  boolean isRequestOpen() {
    return requestOpen;
  }

  void recordRequest(long nowNanos) {
    requestOpen = true;
    requestNanos = nowNanos;
    inFlightBytesAtRequest = getInFlightBytes();
    exhaustedSinceRequest = getCredit() <= 0;
  }

  /** Notes that the receiver has read {@code receivedBytes} of this lane since the start. */
  void recordCredit(long receivedBytes) {
    if (receivedBytes < creditedBytes || receivedBytes > sentBytes) {
      throw new MalformedFrameException(
          "Credit for %s bytes is outside %s to %s"
              .formatted(receivedBytes, creditedBytes, sentBytes));
    }
    creditedBytes = receivedBytes;
  }

  /** Notes the answer to the open request. */
  void recordAnswer(long nowNanos) {
    if (!requestOpen) {
      throw new MalformedFrameException("The credit answers no request");
    }
    requestOpen = false;
    long delayNanos = Math.max(1, nowNanos - requestNanos);
    roundTripNanos = Math.min(roundTripNanos, delayNanos);
    if (inFlightBytesAtRequest >= windowBytes / 2) {
      resizeWindow((double) inFlightBytesAtRequest / delayNanos);
    }
  }

  private void resizeWindow(double bytesPerNano) {
    double fittingBytes =
        Math.max(
            2 * bytesPerNano * (2 * roundTripNanos + TARGET_DELAY_NANOS),
            Math.min(4.0 * frameBytes, 2 * bytesPerNano * (roundTripNanos + MAX_DELAY_NANOS)));
    int maxFrameCount =
        Math.clamp(roundTripNanos / ROUND_TRIP_NANOS_PER_FRAME, MAX_LOCAL_FRAMES, MAX_FRAMES);
    int grownBytes = exhaustedSinceRequest ? 2 * windowBytes : windowBytes;
    windowBytes =
        Math.clamp(
            Math.min((long) fittingBytes, grownBytes), frameBytes / 4, maxFrameCount * frameBytes);
  }

  private long getInFlightBytes() {
    return sentBytes - creditedBytes;
  }
}
