package dev.tidemark.transport;

import dev.tidemark.base.concurrent.Scheduler;

/** Opens outgoing connections. */
public interface Connector {
  /**
   * Starts to connect to {@code address} ({@code host:port}). Messages may be sent at once, and
   * leave when the connection is established. Call it on {@code scheduler}, which must come from
   * the same transport as this connector.
   */
  Connection connect(String address, Scheduler scheduler, ConnectionHandler handler);
}
