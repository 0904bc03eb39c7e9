package dev.tidemark.transport;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.stream.TransferSink;
import dev.tidemark.protocol.wire.MalformedFrameException;

/** Receives a connection's events on its scheduler, never from inside a call on the connection. */
public interface ConnectionHandler {
  /** Starts the reason of {@link #onClosed} if either end refused a certificate. */
  String TLS_FAILURE_PREFIX = "TLS failed: ";

  void onMessage(long requestId, Message message);

  /** Reports a part of the message with {@code requestId}, as a sign of progress. */
  default void onChunk(long requestId) {}

  /** Returns the sink for a vote or a reservation of {@code totalBytes}, which exceed a frame. */
  default TransferSink openSink(long requestId, Class<? extends Message> type, int totalBytes) {
    throw new MalformedFrameException("Unexpected message " + type.getSimpleName());
  }

  /** Follows each burst of messages, so that their replies can share one flush. */
  default void onReadComplete() {}

  /** Reports that a lane is writable again, or that an {@link OutgoingTransfer} needs a part. */
  default void onWritable() {}

  /** The last event, whichever side closed and also when the connection was never established. */
  void onClosed(String reason);
}
