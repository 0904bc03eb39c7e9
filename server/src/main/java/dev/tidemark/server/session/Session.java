package dev.tidemark.server.session;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Goodbye;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.stream.TransferSink;
import dev.tidemark.server.commit.PrimaryRouter.Origin;
import dev.tidemark.server.session.read.ReadQueues;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.tls.Role;
import java.util.function.Consumer;

/**
 * What client and control sessions share: loads, requests that complete on other threads, and
 * uploads. A session never stops reading, so that credit and pings always arrive; it refuses
 * requests beyond its limits. The connection's scheduler owns it.
 */
abstract sealed class Session implements ConnectionHandler permits ClientSession, ControlSession {
  /** The heap of an open request, beside its arrays. */
  private static final int REQUEST_OVERHEAD_BYTES = 128;

  /** So many more requests may end or renew others, which a refusal would prolong. */
  private static final int SMALL_REQUEST_FACTOR = 4;

  final Connection connection;
  final SessionContext context;
  final ReadQueues.Clients reads;
  final RequestQueue requests;
  final LoadQueue loads;
  private final int maxOpenRequests;
  private int openRequestCount;
  private int heldReplyCount;
  private boolean flushScheduled;
  private boolean closed;

  Session(Connection connection, SessionContext context, JobQueue jobs, int maxOpenRequests) {
    this.connection = connection;
    this.context = context;
    this.maxOpenRequests = maxOpenRequests;
    this.reads = context.reads().openClients(connection.getScheduler());
    this.requests = new RequestQueue(connection, this::flushSoon);
    this.loads = new LoadQueue(connection, context, jobs, reads, this::flush, this::flushSoon);
  }

  /** Sends the subclass's pending messages, and returns how many replies it still holds. */
  abstract int advance();

  abstract void sendReply(long requestId, Message reply);

  /** Learns the reply to a request that was opened at {@code startNanos}. */
  void recordReply(Message reply, long startNanos) {}

  /** Returns the callback, for any thread, that answers the request once. */
  final <T extends Message> Consumer<T> openRequest(long requestId) {
    openRequestCount++;
    long startNanos = connection.getScheduler().getNanos();
    return reply ->
        connection
            .getScheduler()
            .executeInline(
                () -> {
                  openRequestCount--;
                  recordReply(reply, startNanos);
                  sendReply(requestId, reply);
                  flushSoon();
                });
  }

  /** Returns whether another request may be opened, and refuses it if not. */
  final boolean checkCapacity(long requestId, Message request) {
    return checkOpenRequests(
        requestId,
        request instanceof Message.Bulk ? maxOpenRequests : SMALL_REQUEST_FACTOR * maxOpenRequests);
  }

  private boolean checkOpenRequests(long requestId, int limit) {
    boolean available = openRequestCount + heldReplyCount < limit;
    if (!available) {
      connection.send(
          requestId,
          new Refused(
              ErrorCode.OVERLOADED, "The connection has " + limit + " unanswered requests"));
    }
    return available;
  }

  /** Returns the heap that the subclass holds for the remote end. */
  long getHeldBytes() {
    return 0;
  }

  final boolean isClosed() {
    return closed;
  }

  /** Passes an upload to the primary, if the remote end has {@code role} and may open a request. */
  final TransferSink openUpload(
      long requestId, int totalBytes, Role role, long uploaderId, Origin origin) {
    return checkRole(requestId, role) && checkOpenRequests(requestId, maxOpenRequests)
        ? context.router().openUpload(uploaderId, totalBytes, origin, openRequest(requestId))
        : TransferSink.DISCARD;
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
    requests.startRequests();
    loads.advance();
    heldReplyCount = advance();
    connection.setHandlerBytes(
        loads.getQueuedBytes()
            + requests.getQueuedBytes()
            + getHeldBytes()
            + (long) REQUEST_OVERHEAD_BYTES * heldReplyCount);
    connection.flush();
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
    reads.close();
  }
}
