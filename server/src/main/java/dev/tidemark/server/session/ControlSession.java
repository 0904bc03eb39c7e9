package dev.tidemark.server.session;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AdminRequest;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.PrimaryRequest;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.transport.Connection;
import dev.tidemark.protocol.transport.Role;
import java.util.function.Consumer;

/** Serves an operator's commands, or another server's forwarded requests and repair loads. */
final class ControlSession extends Session {
  /** A standby multiplexes all its clients; the router bounds their bytes. */
  private static final int MAX_OPEN_REQUESTS = 65_536;

  ControlSession(Connection connection, SessionContext context, JobQueue jobs) {
    super(connection, context, jobs, MAX_OPEN_REQUESTS);
  }

  @Override
  public void onMessage(long requestId, Message message) {
    switch (message) {
      case PrimaryRequest request -> {
        if (checkRole(requestId, Role.SERVER)) {
          context.router().submitForwarded(request, openRequest(requestId));
        }
      }
      case Load load -> {
        if (context.barriers().isCurrent()) {
          loads.add(requestId, load, context.tail().getLastTid());
        } else {
          sendReply(requestId, new Refused(ErrorCode.UNAVAILABLE, "This server is not current"));
        }
      }
      case AdminRequest request -> runCommand(request, openRequest(requestId));
      default -> closeOnUnexpected(message);
    }
  }

  private void runCommand(AdminRequest request, Consumer<Message> reply) {
    var _ =
        context
            .environment()
            .adminHandler()
            .handle(connection.getRemoteRole(), request)
            .exceptionally(error -> new Refused(ErrorCode.UNAVAILABLE, error.toString()))
            .thenAccept(reply);
  }

  @Override
  int advance() {
    return 0;
  }

  @Override
  void sendReply(long requestId, Message reply) {
    connection.send(requestId, reply);
  }
}
