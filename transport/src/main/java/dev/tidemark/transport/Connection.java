package dev.tidemark.transport;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.wire.Frames;
import dev.tidemark.transport.tls.Role;

/** One ordered, bidirectional message stream, confined to its {@link #getScheduler() scheduler}. */
public interface Connection {
  Scheduler getScheduler();

  String getRemoteAddress();

  /** Returns the role in the remote certificate, or {@code SERVER} without TLS. */
  Role getRemoteRole();

  /** Buffers a message until {@link #flush}. Does nothing on a closed connection. */
  void send(long requestId, Message message);

  void flush();

  /**
   * Returns whether the unsent bytes, chunked messages included, are below the buffer's limit. The
   * limit is lower while a server's connections are short of memory.
   */
  boolean isWritable();

  /**
   * Like {@link #isWritable}, but a large {@link Message.Bulk} message does not make it false, so
   * that invalidations and pongs pass it. If it is false, {@link ConnectionHandler#onWritable}
   * follows.
   */
  default boolean isOrderedWritable() {
    return isWritable();
  }

  /** Returns whether a part of a frame above {@link Frames#LARGE_FRAME_BYTES} has arrived. */
  default boolean isReceivingLargeFrame() {
    return false;
  }

  /** Returns the bytes that the socket has not accepted yet, chunked messages included. */
  default long getUnsentBytes() {
    return 0;
  }

  /** Returns the bytes read so far, parts of messages included, or 0 if they are not counted. */
  default long getReceivedBytes() {
    return 0;
  }

  /** Returns the chunks of large messages read so far, or 0 if they are not counted. */
  default long getReceivedChunkCount() {
    return 0;
  }

  /** Returns the bytes that the socket has accepted so far, or 0 if they are not counted. */
  default long getSentBytes() {
    return 0;
  }

  /** Reports the memory of the requests that wait for {@link #isWritable}. */
  default void setQueuedRequestBytes(long byteCount) {}

  /** Stops or resumes delivery of messages, and with it reading from the socket. */
  void setReading(boolean reading);

  /** Flushes what the socket accepts without waiting, and closes. No message is delivered after. */
  void close();
}
