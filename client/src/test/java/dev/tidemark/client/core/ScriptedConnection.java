package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Ping;
import dev.tidemark.protocol.Message.Pong;
import dev.tidemark.protocol.stream.OutgoingTransfer;
import dev.tidemark.protocol.stream.WindowPool;
import dev.tidemark.protocol.wire.Lane;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.tls.Role;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The server's end of a connection, played by the test. */
public final class ScriptedConnection implements Connection {
  public record Request<M extends Message>(long id, M message) {}

  private final String address;
  private final ManualScheduler scheduler;
  private final ConnectionHandler handler;
  private final List<Request<Message>> unflushed = new ArrayList<>();
  private final Deque<Request<Message>> received = new ArrayDeque<>();
  private Ping lastPing;
  private boolean closed;

  /** The connection's byte counters, which only the test advances. */
  public long receivedBytes;

  long sentBytes;
  long unsentBytes;
  int creditBytes = Integer.MAX_VALUE;

  /** The result of {@link #getUnsentBytesThrough} for every request. */
  long unsentUploadBytes;

  /** Whether the client's bytes reach the server's transport. */
  boolean acknowledging = true;

  private long acknowledgementCount;
  public boolean receivingOrderedTransfer;

  /** Runs after each message has been queued. */
  Runnable afterSend = () -> {};

  ScriptedConnection(String address, ManualScheduler scheduler, ConnectionHandler handler) {
    this.address = address;
    this.scheduler = scheduler;
    this.handler = handler;
  }

  /** Returns the client's next message other than a ping, which must be of the given type. */
  public <M extends Message> Request<M> expect(Class<M> type) {
    scheduler.runDueTasks();
    assertThat(received).as("messages from the client").isNotEmpty();
    Request<Message> request = received.remove();
    assertThat(request.message()).isInstanceOf(type);
    return new Request<>(request.id(), type.cast(request.message()));
  }

  /** Like {@link #expect}, but first discards the leading messages of {@code skippedType}. */
  <M extends Message> Request<M> expectAfter(Class<? extends Message> skippedType, Class<M> type) {
    scheduler.runDueTasks();
    while (!received.isEmpty() && skippedType.isInstance(received.element().message())) {
      received.remove();
    }
    return expect(type);
  }

  public void expectNothing() {
    scheduler.runDueTasks();
    assertThat(received).as("messages from the client").isEmpty();
  }

  public boolean hasRequest() {
    return !received.isEmpty();
  }

  public Ping getLastPing() {
    scheduler.runDueTasks();
    return lastPing;
  }

  public void answerLastPing() {
    push(new Pong(getLastPing().sendNanos()));
  }

  public void push(Message message) {
    deliver(0, message);
  }

  public void reply(Request<?> request, Message message) {
    deliver(request.id(), message);
  }

  /** Reports a chunk of a large message that is not complete yet. */
  public void pushChunk(long requestId) {
    handler.onChunk(requestId);
  }

  @Override
  public long getReceivedBytes() {
    return receivedBytes;
  }

  @Override
  public long getSentBytes() {
    return sentBytes;
  }

  @Override
  public long getUnsentBytes() {
    return unsentBytes;
  }

  @Override
  public long getUnsentBytesThrough(long requestId) {
    return unsentUploadBytes;
  }

  @Override
  public void requestAcknowledgement() {
    acknowledgementCount += acknowledging ? 1 : 0;
  }

  @Override
  public long getAcknowledgementCount() {
    return acknowledgementCount;
  }

  @Override
  public boolean isReceivingOrderedTransfer() {
    return receivingOrderedTransfer;
  }

  public boolean isClosed() {
    return closed;
  }

  /** Delivers even after a close, so that the client's own guard is what discards the message. */
  private void deliver(long requestId, Message message) {
    handler.onMessage(requestId, message);
    handler.onReadComplete();
    scheduler.runDueTasks();
  }

  @Override
  public Scheduler getScheduler() {
    return scheduler;
  }

  @Override
  public String getRemoteAddress() {
    return address;
  }

  @Override
  public Role getRemoteRole() {
    return Role.SERVER;
  }

  @Override
  public void send(long requestId, Message message) {
    if (!closed) {
      unflushed.add(new Request<>(requestId, message));
      afterSend.run();
    }
  }

  @Override
  public void flush() {
    for (Request<Message> request : unflushed) {
      if (request.message() instanceof Ping ping) {
        lastPing = ping;
      } else {
        received.add(request);
      }
    }
    unflushed.clear();
  }

  @Override
  public boolean isWritable(Lane lane) {
    return true;
  }

  @Override
  public int getCredit(Lane lane) {
    return creditBytes;
  }

  @Override
  public WindowPool getWindowPool() {
    throw new AssertionError("The client charges no pool");
  }

  @Override
  public void sendEncoded(long requestId, ByteBuffer encoding, Runnable onReleased) {
    throw new AssertionError("The client forwards nothing");
  }

  @Override
  public OutgoingTransfer openTransfer(long requestId, Message header, int arrayBytes) {
    throw new AssertionError("The client sends whole messages");
  }

  @Override
  public void setReading(boolean reading) {
    throw new AssertionError("The client never stops reading");
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      scheduler.execute(() -> handler.onClosed("closed"));
    }
  }
}
