package dev.tidemark.transport;

import dev.tidemark.protocol.Message;

/** Receives a connection's events on its scheduler, never from inside a call on the connection. */
public interface ConnectionHandler {
  /** Starts the reason of {@link #onClosed} if either end refused a certificate. */
  String TLS_FAILURE_PREFIX = "TLS failed: ";

  void onMessage(long requestId, Message message);

  /** Follows each burst of messages, so that their replies can share one flush. */
  default void onReadComplete() {}

  /** Reports that {@link Connection#isWritable} has become true again. */
  default void onWritable() {}

  /** The last event, whichever side closed and also when the connection was never established. */
  void onClosed(String reason);
}
