package dev.tidemark.server.session;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Goodbye;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.tls.Role;
import java.util.function.Consumer;

/**
 * What client and control sessions share: loads, requests that complete on other threads, and
 * back-pressure. A session stops reading while too many requests are open. The connection's
 * scheduler owns it.
 */
abstract sealed class Session implements ConnectionHandler permits ClientSession, ControlSession {
  /** The heap of an open read, besides the arrays of its request. */
  private static final int READ_OVERHEAD_BYTES = 128;

  private static final int MAX_OPEN_READ_BYTES = 512 << 10;

  final Connection connection;
  final SessionContext context;
  final ReplyMemory memory;
  final LoadQueue loads;
  private final int maxOpenRequests;
  private int openRequestCount;
  private long openReadBytes;
  private boolean reading = true;
  private boolean flushScheduled;
  private boolean closed;

  Session(Connection connection, SessionContext context, JobQueue jobs, int maxOpenRequests) {
    this.connection = connection;
    this.context = context;
    this.maxOpenRequests = maxOpenRequests;
    this.memory = new ReplyMemory(connection, context.budgets(), this::flushSoon);
    this.loads = new LoadQueue(connection, context, jobs, memory, this::flush, this::flushSoon);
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

  /** Returns the callback with which {@link #memory} answers a request of {@code requestBytes}. */
  final Consumer<Message> openRead(long requestId, long requestBytes) {
    openReadBytes += READ_OVERHEAD_BYTES + requestBytes;
    return reply -> {
      openReadBytes -= READ_OVERHEAD_BYTES + requestBytes;
      connection.send(requestId, reply);
    };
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
    memory.startReads();
    loads.advance();
    int heldReplyCount = advance();
    connection.setQueuedRequestBytes(loads.getQueuedBytes() + openReadBytes);
    connection.flush();
    boolean hasCapacity =
        !loads.isFull()
            && openReadBytes < MAX_OPEN_READ_BYTES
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
  public void onClosed(String reason) {
    closed = true;
    memory.close();
  }
}
