package dev.tidemark.testkit.simulation;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Goodbye;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.Loaded;
import dev.tidemark.protocol.stream.OutgoingTransfer;
import dev.tidemark.protocol.stream.TransferSink;
import dev.tidemark.protocol.wire.Lane;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.ForwardingConnection;
import dev.tidemark.transport.ForwardingHandler;
import dev.tidemark.transport.socket.ConnectionSettings;
import dev.tidemark.transport.socket.SocketConnection;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection: the real {@link SocketConnection}, with its framing and credit, over a
 * {@link SimulatedSocket}. It traces the messages, and reports the failures that the real one only
 * logs.
 */
final class SimulatedConnection extends ForwardingConnection {
  private final Simulator simulator;
  private final SimulatedThread thread;
  private final SimulatedSocket socket;
  private final SocketConnection connection;
  private boolean skipNextInvalidations;
  private long lastChunkRequestId;
  private int openTransferCount;
  private boolean writableEventAwaited;

  SimulatedConnection(
      Simulator simulator,
      SimulatedNetwork network,
      String listenAddress,
      String remoteAddress,
      SimulatedThread thread,
      ConnectionSettings settings,
      Function<Connection, ConnectionHandler> handlerFactory) {
    this.simulator = simulator;
    this.thread = thread;
    connection =
        new SocketConnection(
            thread,
            remoteAddress,
            settings,
            _ -> new Monitor(handlerFactory.apply(this)),
            reason -> {
              network.onConnectionClosed(this);
              checkCloseReason(reason);
            });
    socket =
        new SimulatedSocket(
            simulator,
            thread,
            connection::handleReadiness,
            () -> network.getBlockedNanos(listenAddress, remoteAddress, thread.process.name));
  }

  /** Starts the end that has opened the connection, on its thread. */
  void startOutgoing(@Nullable SimulatedConnection acceptedEnd) {
    connection.createHandler();
    if (acceptedEnd == null) {
      reset(simulator.nextDelayNanos(simulator.scenario.latencyNanos()));
      return;
    }
    socket.pairWith(acceptedEnd.socket);
    thread.execute(() -> connection.start(socket, null));
    acceptedEnd.thread.execute(() -> acceptedEnd.connection.start(acceptedEnd.socket, null));
  }

  @Override
  protected Connection getDelegate() {
    return connection;
  }

  @Override
  public SimulatedThread getScheduler() {
    return thread;
  }

  @Override
  public void send(long requestId, Message message) {
    Message sent = message;
    if (skipNextInvalidations && message instanceof Invalidations batch) {
      skipNextInvalidations = false;
      simulator.count(Coverage.STREAM_GAP);
      sent = new Invalidations(batch.lastTid(), batch.lastTid(), new byte[0]);
    }
    if (connection.getCredit(Objects.requireNonNullElse(Lane.findLane(sent), Lane.ORDERED)) == 0) {
      simulator.count(Coverage.EXHAUSTED_CREDIT);
    }
    connection.send(requestId, sent);
  }

  @Override
  public OutgoingTransfer openTransfer(long requestId, Message header, int arrayBytes) {
    simulator.count(header instanceof Loaded ? Coverage.OBJECT_IN_PARTS : Coverage.BATCH_IN_PARTS);
    return new CountedTransfer(connection.openTransfer(requestId, header, arrayBytes), arrayBytes);
  }

  @Override
  public boolean isWritable(Lane lane) {
    boolean writable = connection.isWritable(lane);
    writableEventAwaited |= !writable;
    return writable;
  }

  /** Describes what this end still has to send, or returns null. */
  @Nullable String findObstacle() {
    if (connection.getUnsentBytes() > 0) {
      return "has " + connection.getUnsentBytes() + " unsent bytes";
    }
    if (openTransferCount > 0) {
      return "has an incomplete transfer";
    }
    return writableEventAwaited ? "has not become writable" : null;
  }

  boolean isQuiescent() {
    return socket.isQuiescent();
  }

  /** Ends the connection of a dead process. The peer learns of it after {@code extraDelayNanos}. */
  void abort(long extraDelayNanos) {
    socket.close(extraDelayNanos);
  }

  /** Fails this end after {@code delayNanos}, and discards what it has not read. */
  void reset(long delayNanos) {
    thread.schedule(
        delayNanos,
        () -> {
          socket.close(simulator.random.nextDurationNanos(1, 3000));
          connection.abort("Connection reset");
        });
  }

  /** Imitates a server that omits one batch of invalidations; the client must notice (I5). */
  void skipNextInvalidations() {
    skipNextInvalidations = true;
  }

  private void checkCloseReason(String reason) {
    simulator.trace(
        () ->
            "%s closed its connection with %s: %s"
                .formatted(thread.process.name, getRemoteAddress(), reason));
    simulator.check(
        !reason.startsWith("Unexpected "),
        () -> "A connection of %s failed: %s".formatted(thread.process.name, reason));
  }

  private final class CountedTransfer implements OutgoingTransfer {
    private final OutgoingTransfer transfer;
    private int missingBytes;

    CountedTransfer(OutgoingTransfer transfer, int arrayBytes) {
      this.transfer = transfer;
      missingBytes = arrayBytes;
      openTransferCount++;
    }

    @Override
    public boolean needsPart() {
      return transfer.needsPart();
    }

    @Override
    public void writePart(ByteBuffer part) {
      missingBytes -= part.remaining();
      openTransferCount -= missingBytes == 0 ? 1 : 0;
      transfer.writePart(part);
    }

    @Override
    public void cancel() {
      openTransferCount--;
      transfer.cancel();
    }
  }

  private final class Monitor extends ForwardingHandler {
    private final ConnectionHandler handler;

    Monitor(ConnectionHandler handler) {
      this.handler = handler;
    }

    @Override
    protected ConnectionHandler getDelegate() {
      return handler;
    }

    @Override
    public void onMessage(long requestId, Message message) {
      simulator.trace(
          () ->
              "%s <- %s #%s %s"
                  .formatted(
                      thread.process.name,
                      getRemoteAddress(),
                      requestId,
                      Traces.describeValue(message)));
      if (message instanceof Goodbye(ErrorCode code, String reason)) {
        simulator.check(code != ErrorCode.MALFORMED_FRAME, () -> "A malformed frame: " + reason);
      }
      if (lastChunkRequestId != 0 && lastChunkRequestId != requestId) {
        simulator.count(Coverage.OVERTAKEN_MESSAGE);
      }
      lastChunkRequestId = 0;
      runChecked(() -> handler.onMessage(requestId, message));
    }

    @Override
    public void onChunk(long requestId) {
      lastChunkRequestId = requestId;
      handler.onChunk(requestId);
    }

    @Override
    public TransferSink openSink(long requestId, Class<? extends Message> type, int totalBytes) {
      simulator.count(Coverage.UPLOAD);
      TransferSink sink = handler.openSink(requestId, type, totalBytes);
      return simulator.deadlockPlanted ? new DeadlockingSink(sink) : sink;
    }

    @Override
    public void onReadComplete() {
      runChecked(handler::onReadComplete);
    }

    @Override
    public void onWritable() {
      writableEventAwaited = false;
      runChecked(handler::onWritable);
    }

    private void runChecked(Runnable event) {
      try {
        event.run();
      } catch (RuntimeException | AssertionError e) {
        simulator.reportViolation("A handler threw " + e, e);
      }
    }
  }
}
