package dev.tidemark.transport.socket;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Goodbye;
import dev.tidemark.protocol.Message.SelectDatabase;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.ForwardingHandler;
import java.util.UUID;

/**
 * Passes a connection's messages on unless it names another database, or must name one and does
 * not. The connection's scheduler owns it.
 */
final class DatabaseCheck extends ForwardingHandler {
  private final Connection connection;
  private final UUID databaseId;

  private final ConnectionHandler delegate;
  private boolean selectionMissing;

  DatabaseCheck(
      Connection connection,
      UUID databaseId,
      boolean selectionRequired,
      ConnectionHandler delegate) {
    this.delegate = delegate;
    this.connection = connection;
    this.databaseId = databaseId;
    this.selectionMissing = selectionRequired;
  }

  @Override
  protected ConnectionHandler getDelegate() {
    return delegate;
  }

  @Override
  public void onMessage(long requestId, Message message) {
    if (message instanceof SelectDatabase(UUID selectedId)) {
      selectionMissing = false;
      if (!selectedId.equals(databaseId)) {
        // Like a server that is down, so that the client tries its other addresses.
        refuseConnection(
            ErrorCode.UNAVAILABLE,
            "The server belongs to database %s, not to database %s"
                .formatted(databaseId, selectedId));
      }
    } else if (selectionMissing) {
      refuseConnection(
          ErrorCode.PERMISSION_DENIED,
          ("Without TLS, a client on another host must name its database, as ID@host:port,..."
                  + " This server belongs to database %s")
              .formatted(databaseId));
    } else {
      delegate.onMessage(requestId, message);
    }
  }

  private void refuseConnection(ErrorCode code, String reason) {
    connection.send(0, new Goodbye(code, reason));
    connection.close();
  }
}
