package dev.tidemark.testkit.simulation;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Bulk;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.tls.Role;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection. Messages are delayed but keep their order, except that any later message
 * may overtake a {@link Bulk} one. Too many undelivered messages make the sender unwritable.
 */
final class SimulatedConnection implements Connection {
  private record Frame(long requestId, Message message, boolean chunked) {}

  private final Simulator simulator;
  private final SimulatedNetwork network;
  private final String listenAddress;
  private final SimulatedThread thread;
  private final Function<Connection, ConnectionHandler> handlerFactory;
  private final List<Frame> unflushed = new ArrayList<>();
  private final Queue<Frame> inbox = new ArrayDeque<>();
  private @Nullable ConnectionHandler handler;
  private @Nullable SimulatedConnection peer;
  private long lastArrivalNanos;
  private int undeliveredCount;
  private int undeliveredChunkedCount;
  private boolean reading = true;
  private boolean deliveryScheduled;
  private boolean peerClosed;
  private boolean closed;
  private boolean skipNextInvalidations;

  SimulatedConnection(
      Simulator simulator,
      SimulatedNetwork network,
      String listenAddress,
      SimulatedThread thread,
      Function<Connection, ConnectionHandler> handlerFactory) {
    this.simulator = simulator;
    this.network = network;
    this.listenAddress = listenAddress;
    this.thread = thread;
    this.handlerFactory = handlerFactory;
  }

  void pairWith(SimulatedConnection other) {
    peer = other;
    other.peer = this;
  }

  @Override
  public SimulatedThread getScheduler() {
    return thread;
  }

  @Override
  public String getRemoteAddress() {
    return peer == null ? "nobody" : peer.thread.process.name;
  }

  @Override
  public Role getRemoteRole() {
    return Role.SERVER;
  }

  @Override
  public void send(long requestId, Message message) {
    if (closed || !thread.process.isAlive()) {
      return;
    }
    boolean chunked =
        message instanceof Bulk && !simulator.isHealed() && simulator.random.isHit(0.25);
    Message sent = message;
    if (skipNextInvalidations && message instanceof Invalidations batch) {
      skipNextInvalidations = false;
      simulator.count(Coverage.STREAM_GAP);
      sent = new Invalidations(batch.lastTid(), batch.lastTid(), new byte[0]);
    }
    unflushed.add(new Frame(requestId, sent, chunked));
    undeliveredCount++;
    undeliveredChunkedCount += chunked ? 1 : 0;
    if (undeliveredCount == simulator.scenario.socketWindow()) {
      simulator.count(Coverage.BLOCKED_SOCKET);
    }
  }

  @Override
  public void flush() {
    SimulatedConnection receiver = peer;
    if (unflushed.isEmpty() || receiver == null) {
      return;
    }
    long delayNanos = computeArrivalDelayNanos();
    for (Frame frame : unflushed) {
      long extraNanos = frame.chunked() ? simulator.random.nextDurationNanos(1, 60) : 0;
      long arrivalNanos = lastArrivalNanos;
      simulator.schedule(
          delayNanos + extraNanos,
          () -> {
            if (frame.chunked() && lastArrivalNanos > arrivalNanos) {
              simulator.count(Coverage.OVERTAKEN_MESSAGE);
            }
            receiver.inbox.add(frame);
            receiver.scheduleDelivery();
          });
    }
    unflushed.clear();
  }

  @Override
  public boolean isWritable() {
    return undeliveredCount < simulator.scenario.socketWindow();
  }

  @Override
  public boolean isOrderedWritable() {
    return undeliveredCount - undeliveredChunkedCount < simulator.scenario.socketWindow();
  }

  @Override
  public void setReading(boolean reading) {
    this.reading = reading;
    scheduleDelivery();
  }

  @Override
  public void close() {
    if (!closed) {
      flush();
      abort(0);
    }
  }

  /** Closes without flushing. The peer learns of it after the messages in flight and a delay. */
  void abort(long extraDelayNanos) {
    if (closed) {
      return;
    }
    closed = true;
    unflushed.clear();
    network.onConnectionClosed(this);
    thread.execute(() -> getHandler().onClosed("closed"));
    SimulatedConnection receiver = peer;
    if (receiver != null) {
      simulator.schedule(
          computeArrivalDelayNanos() + extraDelayNanos,
          () -> {
            receiver.peerClosed = true;
            receiver.scheduleDelivery();
          });
    }
  }

  /** Fails this end after {@code delayNanos}, and discards what it has not read. */
  void reset(long delayNanos) {
    thread.schedule(delayNanos, () -> abort(simulator.random.nextDurationNanos(1, 3000)));
  }

  /** Imitates a server that omits one batch of invalidations; the client must notice (I5). */
  void skipNextInvalidations() {
    skipNextInvalidations = true;
  }

  private long computeArrivalDelayNanos() {
    long arrivalNanos =
        simulator.getNanos() + simulator.nextDelayNanos(simulator.scenario.latencyNanos());
    lastArrivalNanos = Math.max(lastArrivalNanos, arrivalNanos);
    return lastArrivalNanos - simulator.getNanos();
  }

  private void scheduleDelivery() {
    if (!deliveryScheduled && !closed && (peerClosed || (reading && !inbox.isEmpty()))) {
      deliveryScheduled = true;
      thread.execute(this::deliverMessages);
    }
  }

  private void deliverMessages() {
    SimulatedConnection sender = Objects.requireNonNull(peer);
    long blockedNanos =
        network.getBlockedNanos(listenAddress, getRemoteAddress(), thread.process.name);
    if (blockedNanos > 0) {
      thread.schedule(blockedNanos, this::deliverMessages);
      return;
    }
    for (int count = simulator.random.nextInt(1, 8);
        count > 0 && reading && !closed && !inbox.isEmpty();
        count--) {
      Frame frame = inbox.remove();
      sender.onDelivered(frame);
      simulator.trace(
          () ->
              "%s <- %s #%s %s"
                  .formatted(
                      thread.process.name,
                      getRemoteAddress(),
                      frame.requestId(),
                      Traces.describeValue(frame.message())));
      getHandler().onMessage(frame.requestId(), frame.message());
    }
    if (!closed) {
      getHandler().onReadComplete();
    }
    deliveryScheduled = false;
    if (peerClosed && (inbox.isEmpty() || !reading)) {
      abort(0);
    }
    scheduleDelivery();
  }

  private void onDelivered(Frame frame) {
    boolean wasWritable = isWritable();
    boolean wasOrderedWritable = isOrderedWritable();
    undeliveredCount--;
    undeliveredChunkedCount -= frame.chunked() ? 1 : 0;
    if (isWritable() != wasWritable || isOrderedWritable() != wasOrderedWritable) {
      thread.execute(
          () -> {
            if (!closed) {
              getHandler().onWritable();
            }
          });
    }
  }

  private ConnectionHandler getHandler() {
    if (handler == null) {
      handler = handlerFactory.apply(this);
    }
    return handler;
  }
}
