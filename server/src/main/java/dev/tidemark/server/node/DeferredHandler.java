package dev.tidemark.server.node;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.stream.TransferSink;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Leaves a connection unread until the server has opened its files. The connection's scheduler owns
 * it.
 */
final class DeferredHandler implements ConnectionHandler {
  private @Nullable ConnectionHandler delegate;
  private boolean closed;

  private DeferredHandler() {}

  /** Passes {@code connection} to {@code acceptor} once that is available. */
  static ConnectionHandler accept(
      Connection connection, CompletableFuture<Function<Connection, ConnectionHandler>> acceptor) {
    if (acceptor.isDone()) {
      return acceptor.resultNow().apply(connection);
    }
    DeferredHandler handler = new DeferredHandler();
    connection.setReading(false);
    var _ =
        acceptor.thenAccept(
            available ->
                connection
                    .getScheduler()
                    .execute(() -> handler.startReading(connection, available)));
    return handler;
  }

  private void startReading(
      Connection connection, Function<Connection, ConnectionHandler> acceptor) {
    if (!closed) {
      connection.setReading(true);
      delegate = acceptor.apply(connection);
    }
  }

  @Override
  public void onMessage(long requestId, Message message) {
    Objects.requireNonNull(delegate).onMessage(requestId, message);
  }

  @Override
  public TransferSink openSink(long requestId, Class<? extends Message> type, int totalBytes) {
    return Objects.requireNonNull(delegate).openSink(requestId, type, totalBytes);
  }

  @Override
  public void onReadComplete() {
    Objects.requireNonNull(delegate).onReadComplete();
  }

  @Override
  public void onWritable() {
    if (delegate != null) {
      delegate.onWritable();
    }
  }

  @Override
  public void onClosed(String reason) {
    closed = true;
    if (delegate != null) {
      delegate.onClosed(reason);
    }
  }
}
