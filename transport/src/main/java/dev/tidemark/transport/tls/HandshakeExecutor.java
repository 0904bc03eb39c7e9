package dev.tidemark.transport.tls;

/** Runs the cryptography of one connection's TLS handshake on another thread. */
public interface HandshakeExecutor {
  /**
   * Runs {@code task} and then makes the connection read again, or else closes the connection.
   *
   * @param isUrgent whether the handshake has already cost a task, or its remote end claims to be a
   *     server or an administrator. Nothing has verified that claim yet.
   */
  void submitTask(Runnable task, boolean isUrgent);
}
