package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.Limits;

/**
 * The layout of a connection's bytes, the same in both directions. Integers are big-endian.
 *
 * <pre>
 * stream:          {@link Preamble}  frame ...
 * frame:           length:4 (of what follows)  requestId:8  body
 *
 * message:         type:1  fields  {@link TaggedFields}
 * begin:           240  transferId:4  lane:1  totalBytes:4  bytes
 * chunk:           241  transferId:4  bytes
 * cancel:          242  transferId:4
 * window:          243  transferId:4  endOffset:4
 * credit request:  244  lane:1
 * credit:          245  lane:1  requested:1  receivedBytes:8
 * </pre>
 *
 * The bytes of one transfer concatenate to a message.
 */
public final class Frames {
  /** The longest message in one frame, and the longest chunk. */
  public static final int MAX_PAYLOAD_BYTES = 64 << 10;

  /** The longest message: the largest commit with its per-object fields. */
  public static final int MAX_MESSAGE_BYTES = Limits.MAX_COMMIT_BYTES + (96 << 20);

  static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;

  /** The longest frame, which is the beginning of a transfer. */
  public static final int MAX_FRAME_BYTES = HEADER_BYTES + 10 + MAX_PAYLOAD_BYTES;

  static final int BEGIN = 240;
  static final int CHUNK = 241;
  static final int CANCEL = 242;
  static final int WINDOW = 243;
  static final int CREDIT_REQUEST = 244;
  static final int CREDIT = 245;

  private Frames() {}
}
