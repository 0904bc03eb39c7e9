package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.Limits;

/**
 * The layout of a connection's bytes, the same in both directions. Integers are big-endian.
 *
 * <pre>
 * stream:   {@link Preamble}  frame ...
 * frame:    length:4 (of what follows)  requestId:8  message
 * message:  type:1  fields  {@link TaggedFields}
 * chunk:    a message of type CHUNK with the fields  lane:1  last:1  bytes
 * </pre>
 *
 * The chunks of one lane concatenate to one bulk message. All but the last are full.
 */
public final class Frames {

  /** The longest frame that a server accepts. */
  public static final int MAX_FRAME_BYTES_TO_SERVER = 128 << 10;

  /** The longest frame that a client accepts: an invalidation or conflict of the largest commit. */
  public static final int MAX_FRAME_BYTES_TO_CLIENT = 33 << 20;

  /** A frame above this size, such as the invalidation of a large commit, is a large frame. */
  public static final int LARGE_FRAME_BYTES = 256 << 10;

  /** The longest chunked message: the largest commit with its per-object fields. */
  public static final int MAX_MESSAGE_BYTES = Limits.MAX_COMMIT_BYTES + (96 << 20);

  public static final int CHUNK_BYTES = 64 << 10;

  /** The number of chunked messages that may be in progress in one direction. */
  static final int LANE_COUNT = 4;

  private Frames() {}
}
