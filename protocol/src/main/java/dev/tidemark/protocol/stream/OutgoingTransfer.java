package dev.tidemark.protocol.stream;

import java.nio.ByteBuffer;

/**
 * A message whose last array is supplied in parts, so that its sender never holds all of it. It
 * ends with the last part. Confined to the connection's scheduler.
 */
public interface OutgoingTransfer {
  /**
   * Returns whether the earlier parts have nearly left. If not, the connection reports when it is
   * writable again.
   */
  boolean needsPart();

  void writePart(ByteBuffer part);

  /** Makes the receiver discard the message, which must still lack a part. */
  void cancel();
}
