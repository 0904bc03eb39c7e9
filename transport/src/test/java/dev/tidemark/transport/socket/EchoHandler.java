package dev.tidemark.transport.socket;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AdminReply;
import dev.tidemark.protocol.Message.AdminRequest;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;

/** Answers each command with its own body. */
class EchoHandler implements ConnectionHandler {
  private final Connection connection;

  EchoHandler(Connection connection) {
    this.connection = connection;
  }

  @Override
  public void onMessage(long requestId, Message message) {
    if (message instanceof AdminRequest request) {

      connection.send(requestId, new AdminReply(request.body()));
    }
  }

  @Override
  public void onReadComplete() {
    connection.flush();
  }

  @Override
  public void onClosed(String reason) {}
}
