package dev.tidemark.transport;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.stream.OutgoingTransfer;
import dev.tidemark.protocol.stream.WindowPool;
import dev.tidemark.protocol.wire.Frames;
import dev.tidemark.protocol.wire.Lane;
import dev.tidemark.transport.tls.Role;
import java.nio.ByteBuffer;

/**
 * One bidirectional stream of messages in two {@link Lane}s, confined to its {@link #getScheduler()
 * scheduler}. Sending never blocks or fails: a message without credit waits in the connection, so a
 * sender of many asks {@link #isWritable} first.
 */
public interface Connection {
  Scheduler getScheduler();

  String getRemoteAddress();

  /** Returns the role in the remote certificate, or {@code SERVER} without TLS. */
  Role getRemoteRole();

  /** Returns the common name in the remote certificate, or an empty string without TLS. */
  default String getRemoteName() {
    return "";
  }

  /** Returns the ID of the remote certificate's key, or an empty string without TLS. */
  default String getRemoteKeyId() {
    return "";
  }

  /** Buffers a message until {@link #flush}. Does nothing on a closed connection. */
  void send(long requestId, Message message);

  /**
   * Sends the remaining bytes of {@code encoding}, which are a {@link Message.Bulk} message.
   *
   * @param onReleased runs on the scheduler, perhaps within this call, once {@code encoding} has
   *     been sent or dropped
   */
  void sendEncoded(long requestId, ByteBuffer encoding, Runnable onReleased);

  /**
   * Starts to send {@code header}, whose last field is an empty array, with {@code arrayBytes} in
   * that array. In the ordered lane, later messages wait for its last part.
   */
  OutgoingTransfer openTransfer(long requestId, Message header, int arrayBytes);

  /**
   * Drops the bulk message with {@code requestId} if it exceeds a frame and its last chunk is
   * unsent, and returns whether it did. The arrival of a {@link Message.Refused} does the same.
   */
  default boolean cancelTransfer(long requestId) {
    return false;
  }

  void flush();

  /**
   * Returns whether another message for {@code lane} would leave soon. If not, {@link
   * ConnectionHandler#onWritable} follows.
   */
  boolean isWritable(Lane lane);

  /** Returns how many bytes of {@code lane} the receiver has credit for. */
  default int getCredit(Lane lane) {
    return Integer.MAX_VALUE;
  }

  /** Returns the longest message that travels in one frame. */
  default int getFrameBytes() {
    return Frames.MAX_PAYLOAD_BYTES;
  }

  /** Returns the pool that this connection's memory is charged to. */
  WindowPool getWindowPool();

  /** Reports the heap that the handler holds for the remote end, such as its queued requests. */
  default void setHandlerBytes(long byteCount) {}

  /** Returns whether a message of the ordered lane has partly arrived. No pong can pass it. */
  default boolean isReceivingOrderedTransfer() {
    return false;
  }

  /** Returns the bytes of the messages that the socket has not accepted yet. */
  default long getUnsentBytes() {
    return 0;
  }

  /**
   * Returns the unsent bytes of the bulk message with {@code requestId} and of those queued before
   * it, or 0 if it has been sent. Each transfer whose turn it awaits adds one byte. While this
   * falls, the message makes progress.
   */
  default long getUnsentBytesThrough(long requestId) {
    return 0;
  }

  /**
   * Asks the remote transport to acknowledge what it has read, at the next {@link #flush}. The
   * answer needs no credit, and waits for no handler.
   */
  default void requestAcknowledgement() {}

  /** Returns a total that grows with each answer to a request for an acknowledgement or credit. */
  default long getAcknowledgementCount() {
    return 0;
  }

  /** Returns the bytes read so far, parts of messages included, or 0 if they are not counted. */
  default long getReceivedBytes() {
    return 0;
  }

  /** Returns the bytes that the socket has accepted so far, or 0 if they are not counted. */
  default long getSentBytes() {
    return 0;
  }

  /**
   * Stops or resumes reading from the socket, for a connection that is not served yet. It is no
   * means of flow control, because it also stops credit and pings.
   */
  void setReading(boolean reading);

  /** Flushes what the socket accepts without waiting, and closes. No message is delivered after. */
  void close();
}
