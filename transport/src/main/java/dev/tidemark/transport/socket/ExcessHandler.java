package dev.tidemark.transport.socket;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.ControlHello;
import dev.tidemark.protocol.Message.Goodbye;
import dev.tidemark.protocol.stream.TransferSink;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.tls.Role;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Handles a connection above the server's limit. It refuses after the first message, because a
 * close with unread input resets the connection. It serves another member, which has the server
 * role and names its cluster, so that clients cannot keep a standby from its primary.
 */
final class ExcessHandler implements ConnectionHandler {
  static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Connection connection;
  private final int maxConnections;
  private final BooleanSupplier memberAdmission;
  private final Function<Connection, ConnectionHandler> acceptor;
  private @Nullable ConnectionHandler memberHandler;

  /** {@code memberAdmission} takes a permit for a member's connection, if there is one. */
  ExcessHandler(
      Connection connection,
      int maxConnections,
      BooleanSupplier memberAdmission,
      Function<Connection, ConnectionHandler> acceptor) {
    this.connection = connection;
    this.maxConnections = maxConnections;
    this.memberAdmission = memberAdmission;
    this.acceptor = acceptor;
    connection.getScheduler().schedule(TIMEOUT.toNanos(), this::closeUnlessMember);
  }

  @Override
  public void onMessage(long requestId, Message message) {
    if (memberHandler == null
        && message instanceof ControlHello hello
        && hello.clusterId() != null
        && connection.getRemoteRole() == Role.SERVER
        && memberAdmission.getAsBoolean()) {
      memberHandler = acceptor.apply(connection);
    }
    if (memberHandler != null) {
      memberHandler.onMessage(requestId, message);
      return;
    }
    connection.send(
        0,
        new Goodbye(
            ErrorCode.UNAVAILABLE,
            "The server is at its connection limit of %s; raise network.max_connections or its limit of open files"
                .formatted(maxConnections)));
    connection.close();
  }

  @Override
  public TransferSink openSink(long requestId, Class<? extends Message> type, int totalBytes) {
    return memberHandler == null
        ? ConnectionHandler.super.openSink(requestId, type, totalBytes)
        : memberHandler.openSink(requestId, type, totalBytes);
  }

  @Override
  public void onReadComplete() {
    if (memberHandler != null) {
      memberHandler.onReadComplete();
    }
  }

  @Override
  public void onWritable() {
    if (memberHandler != null) {
      memberHandler.onWritable();
    }
  }

  @Override
  public void onClosed(String reason) {
    if (memberHandler != null) {
      memberHandler.onClosed(reason);
    }
  }

  private void closeUnlessMember() {
    if (memberHandler == null) {
      connection.close();
    }
  }
}
