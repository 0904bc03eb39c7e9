package dev.tidemark.protocol.transport;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AdminReply;
import dev.tidemark.protocol.Message.AdminRequest;
import java.nio.charset.StandardCharsets;

/** Answers the command {@code role} with the remote role, and any other with its own body. */
class EchoHandler implements ConnectionHandler {
  private final Connection connection;

  EchoHandler(Connection connection) {
    this.connection = connection;
  }

  @Override
  public void onMessage(long requestId, Message message) {
    if (message instanceof AdminRequest request) {
      byte[] role = connection.getRemoteRole().name().getBytes(StandardCharsets.UTF_8);
      connection.send(
          requestId, new AdminReply(request.command().equals("role") ? role : request.body()));
    }
  }

  @Override
  public void onReadComplete() {
    connection.flush();
  }

  @Override
  public void onClosed(String reason) {}
}
