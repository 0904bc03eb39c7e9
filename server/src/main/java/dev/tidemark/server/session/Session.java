package dev.tidemark.server.session;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Goodbye;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.transport.Connection;
import dev.tidemark.protocol.transport.ConnectionHandler;
import dev.tidemark.protocol.transport.Role;
import java.util.function.Consumer;

/**
 * What client and control sessions share: loads, requests that complete on other threads, and
 * back-pressure. A session stops reading while too many requests are open. The connection's
 * scheduler owns it.
 */
abstract sealed class Session implements ConnectionHandler permits ClientSession, ControlSession {
  final Connection connection;
  final SessionContext context;
  final LoadQueue loads;
  private final int maxOpenRequests;
  private int openRequestCount;
  private boolean reading = true;
  private boolean flushScheduled;
  private boolean closed;

  Session(Connection connection, SessionContext context, JobQueue jobs, int maxOpenRequests) {
    this.connection = connection;
    this.context = context;
    this.maxOpenRequests = maxOpenRequests;
    this.loads = new LoadQueue(connection, context, jobs, this::flush, this::flushSoon);
  }

  /** Sends the subclass's pending messages, and returns how many replies it still holds. */
  abstract int advance();

  abstract void sendReply(long requestId, Message reply);

  /** Returns the callback, for any thread, that answers the request once. */
  final <T extends Message> Consumer<T> openRequest(long requestId) {
    openRequestCount++;
    return reply ->
        connection
            .getScheduler()
            .executeInline(
                () -> {
                  openRequestCount--;
                  sendReply(requestId, reply);
                  flushSoon();
                });
  }

  /** Returns whether the remote end has {@code role}, and refuses the request if it has not. */
  final boolean checkRole(long requestId, Role role) {
    boolean permitted = connection.getRemoteRole().includes(role);
    if (!permitted) {
      connection.send(
          requestId,
          new Refused(
              ErrorCode.PERMISSION_DENIED,
              "The request needs the role %s; the certificate has %s"
                  .formatted(role, connection.getRemoteRole())));
    }
    return permitted;
  }

  final void flush() {
    if (closed) {
      return;
    }
    loads.advance();
    int heldReplyCount = advance();
    connection.flush();
    boolean hasCapacity =
        !loads.isFull()
            && openRequestCount + heldReplyCount < maxOpenRequests
            && connection.isOrderedWritable();
    if (hasCapacity != reading) {
      reading = hasCapacity;
      connection.setReading(hasCapacity);
    }
  }

  /** Flushes behind the tasks already submitted, so that their replies share one write. */
  final void flushSoon() {
    if (!flushScheduled) {
      flushScheduled = true;
      connection
          .getScheduler()
          .execute(
              () -> {
                flushScheduled = false;
                flush();
              });
    }
  }

  final void close(ErrorCode code, String reason) {
    close(connection, code, reason);
  }

  static void close(Connection connection, ErrorCode code, String reason) {
    connection.send(0, new Goodbye(code, reason));
    connection.close();
  }

  final void closeOnUnexpected(Message message) {
    close(ErrorCode.MALFORMED_FRAME, "Unexpected message " + message.getClass().getSimpleName());
  }

  @Override
  public final void onReadComplete() {
    flush();
  }

  @Override
  public final void onWritable() {
    flush();
  }

  @Override
  public final void onClosed(String reason) {
    closed = true;
    loads.close();
  }
}
