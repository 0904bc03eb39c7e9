package dev.tidemark.transport;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.Message.SelectDatabase;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Opens outgoing connections. */
public interface Connector {
  /**
   * Starts to connect to {@code address} ({@code host:port}). Messages may be sent at once, and
   * leave when the connection is established. Call it on {@code scheduler}, which must come from
   * the same transport as this connector.
   */
  Connection connect(String address, Scheduler scheduler, ConnectionHandler handler);

  /** Returns a connector whose connections only servers of {@code databaseId}, if given, accept. */
  default Connector selectDatabase(@Nullable UUID databaseId) {
    if (databaseId == null) {
      return this;
    }
    return (address, scheduler, handler) -> {
      Connection connection = connect(address, scheduler, handler);
      connection.send(0, new SelectDatabase(databaseId));
      return connection;
    };
  }
}
