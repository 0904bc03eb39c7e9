package dev.tidemark.protocol.stream;

import dev.tidemark.protocol.wire.Frames;

/**
 * The sizes from which one end of a connection derives all its limits. The simulation makes them
 * tiny. Both ends must use the same {@code frameBytes}.
 *
 * @param frameBytes the longest message in one frame, and the longest chunk
 * @param maxReassembledBytes the longest incoming message that needs no {@link TransferSink}
 */
public record FlowLimits(int frameBytes, int maxReassembledBytes) {
  /** For a connection that this end has opened, whose own requests bound the replies. */
  public static final FlowLimits OUTGOING =
      new FlowLimits(Frames.MAX_PAYLOAD_BYTES, Frames.MAX_MESSAGE_BYTES);

  /** For an accepted connection. */
  public static final FlowLimits ACCEPTED = new FlowLimits(Frames.MAX_PAYLOAD_BYTES, 128 << 10);

  /** The transfers that may be in progress in one direction of the bulk lane. */
  static final int MAX_TRANSFERS = 16;

  public FlowLimits withFrameBytes(int byteCount) {
    return new FlowLimits(byteCount, maxReassembledBytes);
  }

  /** Frames of this size in all are written without waiting for a flush. */
  public int getWriteBatchBytes() {
    return frameBytes / 4 * 3;
  }

  /** The bulk messages that wait for credit, beyond which a sender should produce no more. */
  int getMaxBacklogBytes() {
    return 4 * frameBytes;
  }

  int getMaxUploadWindowBytes() {
    return 16 * frameBytes;
  }
}
