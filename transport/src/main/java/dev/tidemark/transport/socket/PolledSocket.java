package dev.tidemark.transport.socket;

import java.io.IOException;
import java.nio.channels.ByteChannel;

/**
 * A non-blocking TCP socket whose readiness a poller reports. An interrupt never closes it. A read
 * that does not fill its buffer has drained the socket, and a partial write has filled it.
 */
public interface PolledSocket extends ByteChannel {
  /** Returns whether the connection is established, and throws if the attempt has failed. */
  boolean finishConnect() throws IOException;

  /**
   * Replaces the conditions for the next readiness event; a connection attempt ends in writability.
   * An event may clear them, so its receiver always sets them again. Events may be spurious.
   */
  void setInterest(boolean readable, boolean writable) throws IOException;

  /**
   * Blocks until the socket may be readable or the timeout has passed. One thread may call it while
   * another calls the other methods. Returns false at once if this socket cannot block.
   */
  default boolean awaitReadable(long timeoutNanos) {
    return false;
  }
}
