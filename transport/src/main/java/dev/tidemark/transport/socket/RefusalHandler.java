package dev.tidemark.transport.socket;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Goodbye;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;

/**
 * Tells a user who may not use the server the reason. It waits for the first message, because a
 * close with unread input resets the connection.
 */
final class RefusalHandler implements ConnectionHandler {
  private final Connection connection;
  private final String reason;

  RefusalHandler(Connection connection, String reason) {
    this.connection = connection;
    this.reason = reason;
    connection.getScheduler().schedule(ExcessHandler.TIMEOUT.toNanos(), connection::close);
  }

  @Override
  public void onMessage(long requestId, Message message) {
    connection.send(0, new Goodbye(ErrorCode.PERMISSION_DENIED, reason));
    connection.close();
  }

  @Override
  public void onClosed(String closeReason) {}
}
