package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Degraded;
import dev.tidemark.protocol.Message.Goodbye;
import dev.tidemark.protocol.Message.KeepAlive;
import org.jspecify.annotations.Nullable;

/** A class of frames with its own credit. Either lane may overtake the other. */
public enum Lane {
  /** Every message that is not {@link Message.Bulk}, in the order sent. */
  ORDERED,

  /** Messages of one frame keep their order, and take turns with the larger ones. */
  BULK;

  /** Returns null for the few messages that need no credit, and overtake both lanes. */
  public static @Nullable Lane findLane(Message message) {
    if (message instanceof Message.Bulk) {
      return BULK;
    }
    boolean control =
        message instanceof Goodbye || message instanceof KeepAlive || message instanceof Degraded;
    return control ? null : ORDERED;
  }
}
