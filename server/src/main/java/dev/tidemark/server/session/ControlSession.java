package dev.tidemark.server.session;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AdminRequest;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.PrimaryRequest;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.StoreAccessPolicy;
import dev.tidemark.protocol.stream.TransferSink;
import dev.tidemark.protocol.stream.WindowPool;
import dev.tidemark.server.commit.PrimaryRouter.Origin;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.tls.Role;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Serves an operator's commands, or another server's forwarded requests and repair loads. */
final class ControlSession extends Session {
  /** A standby multiplexes all its clients; the router bounds their bytes. */
  private static final int MAX_OPEN_REQUESTS = 65_536;

  private static final int MAX_COMMAND_BODY_BYTES = 32 << 10;
  private static final long MEMORY_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final ConfirmedRequests confirmedRequests;

  ControlSession(Connection connection, SessionContext context, SessionGroup group) {
    super(connection, context, group.jobs, MAX_OPEN_REQUESTS);
    confirmedRequests = group.confirmedRequests;
  }

  @Override
  public void onMessage(long requestId, Message message) {
    switch (message) {
      case StoreAccessPolicy update when connection.getRemoteRole() != Role.SERVER -> {
        if (checkRole(requestId, Role.ADMIN) && checkCapacity(requestId, update)) {
          String name = connection.getRemoteName();
          confirmedRequests.submitRequest(
              connection,
              new StoreAccessPolicy(update.readTid(), update.policy(), name),
              Origin.createForClient(Long.MAX_VALUE, connection),
              openRequest(requestId));
        }
      }
      case PrimaryRequest request -> {
        if (checkRole(requestId, Role.SERVER) && checkCapacity(requestId, request)) {
          context.router().submit(request, Origin.STANDBY, openRequest(requestId));
        }
      }
      case Load load -> {
        if (context.barriers().isCurrent()) {
          // Commands report the TID of the state, which is published before that of the tail.
          loads.add(requestId, load, context.state().get().getLastTid());
        } else {
          sendReply(requestId, new Refused(ErrorCode.UNAVAILABLE, "This server is not current"));
        }
      }
      case Message.ApplyProgress progress -> {
        if (checkRole(requestId, Role.SERVER)) {
          context.router().recordProgress(progress);
        }
      }
      case AdminRequest request -> startCommand(requestId, request);
      default -> closeOnUnexpected(message);
    }
  }

  /** Each upload has an ID of its own, since the standby has limited the share of its client. */
  @Override
  public TransferSink openSink(long requestId, Class<? extends Message> type, int totalBytes) {
    return openUpload(
        requestId, totalBytes, Role.SERVER, context.router().createUploaderId(), Origin.STANDBY);
  }

  private void startCommand(long requestId, AdminRequest request) {
    int bodyBytes = request.body().length;
    long replyBytes = context.environment().adminHandler().estimateReplyBytes(request.command());
    if (bodyBytes > MAX_COMMAND_BODY_BYTES) {
      sendReply(
          requestId,
          new Refused(
              ErrorCode.INVALID_REQUEST,
              "The command's body has %s bytes; the limit is %s"
                  .formatted(bodyBytes, MAX_COMMAND_BODY_BYTES)));
    } else if (replyBytes == 0) {
      if (checkCapacity(requestId, request)) {
        runCommand(request, openRequest(requestId));
      }
    } else {
      requests.addTask(
          requestId, bodyBytes, onEnded -> runWithMemory(requestId, request, replyBytes, onEnded));
    }
  }

  /** The pool has no queue, and closes the connections that keep it full, so the command polls. */
  private void runWithMemory(
      long requestId, AdminRequest request, long replyBytes, Runnable onEnded) {
    WindowPool pool = connection.getWindowPool();
    Scheduler scheduler = connection.getScheduler();
    if (isClosed()) {
      return;
    }
    if (!pool.tryReserveBytes(replyBytes)) {
      scheduler.schedule(
          MEMORY_RETRY_NANOS, () -> runWithMemory(requestId, request, replyBytes, onEnded));
      return;
    }
    runCommand(
        request,
        reply ->
            scheduler.execute(
                () -> {
                  pool.releaseBytes(replyBytes);
                  connection.send(requestId, reply);
                  connection.flush();
                  onEnded.run();
                }));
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
