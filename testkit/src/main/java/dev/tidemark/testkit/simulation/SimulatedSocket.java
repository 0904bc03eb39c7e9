package dev.tidemark.testkit.simulation;

import dev.tidemark.protocol.wire.ByteBuffers;
import dev.tidemark.transport.socket.PolledSocket;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One end of a TCP connection. Bytes arrive in order, after a delay and in arbitrary segments. Too
 * many unread bytes make the sender's socket full.
 */
final class SimulatedSocket implements PolledSocket {
  private final Simulator simulator;
  private final SimulatedThread thread;
  private final Runnable readinessTask;

  /** Tells how long a partition still holds back what has arrived. */
  private final LongSupplier blockedNanos;

  private final Queue<ByteBuffer> arrivedSegments = new ArrayDeque<>();
  private @Nullable SimulatedSocket peer;
  private long lastArrivalNanos;
  private int unreadBytes;
  private boolean readInterest;
  private boolean writeInterest;
  private boolean eventScheduled;
  private boolean peerClosed;
  private boolean closed;

  SimulatedSocket(
      Simulator simulator,
      SimulatedThread thread,
      Runnable readinessTask,
      LongSupplier blockedNanos) {
    this.simulator = simulator;
    this.thread = thread;
    this.readinessTask = readinessTask;
    this.blockedNanos = blockedNanos;
  }

  void pairWith(SimulatedSocket other) {
    peer = other;
    other.peer = this;
  }

  @Override
  public int write(ByteBuffer source) {
    int byteCount = Math.min(source.remaining(), getFreeBytes());
    if (byteCount < source.remaining()) {
      simulator.count(Coverage.BLOCKED_SOCKET);
    }
    int firstBytes =
        byteCount > 1 && simulator.random.isHit(0.1) ? simulator.random.nextInt(1, byteCount) : 0;
    sendSegment(source, firstBytes);
    sendSegment(source, byteCount - firstBytes);
    return byteCount;
  }

  @Override
  public int read(ByteBuffer destination) {
    if (peer == null || blockedNanos.getAsLong() > 0) {
      return 0;
    }
    int byteCount = 0;
    while (destination.hasRemaining() && !arrivedSegments.isEmpty()) {
      byteCount +=
          ByteBuffers.transferBytes(arrivedSegments.element(), destination, Integer.MAX_VALUE);
      if (!arrivedSegments.element().hasRemaining()) {
        arrivedSegments.remove();
      }
    }
    peer.unreadBytes -= byteCount;
    peer.scheduleEvent();
    return byteCount == 0 && peerClosed ? -1 : byteCount;
  }

  @Override
  public void setInterest(boolean readable, boolean writable) {
    readInterest = readable;
    writeInterest = writable;
    scheduleEvent();
  }

  @Override
  public boolean finishConnect() {
    return true;
  }

  @Override
  public boolean isOpen() {
    return !closed;
  }

  @Override
  public void close() {
    close(0);
  }

  /** The peer learns of the close after the bytes in flight and {@code extraDelayNanos}. */
  void close(long extraDelayNanos) {
    SimulatedSocket receiver = peer;
    if (!closed && receiver != null) {
      simulator.schedule(
          computeArrivalDelayNanos() + extraDelayNanos,
          () -> {
            receiver.peerClosed = true;
            receiver.scheduleEvent();
          });
    }
    closed = true;
  }

  /** Returns whether both ends are open, have read everything, and belong to idle processes. */
  boolean isQuiescent() {
    return peer != null && isEndQuiescent() && peer.isEndQuiescent();
  }

  /** A partition also holds back the event that the socket has become writable. */
  private boolean isEndQuiescent() {
    return !closed && unreadBytes == 0 && !eventScheduled && thread.process.isIdle();
  }

  private int getFreeBytes() {
    return simulator.scenario.flow().socketBytes() - unreadBytes;
  }

  private void sendSegment(ByteBuffer source, int byteCount) {
    SimulatedSocket receiver = peer;
    byte[] segment = new byte[byteCount];
    source.get(segment);
    unreadBytes += byteCount;
    if (byteCount > 0 && receiver != null && !closed && thread.process.isAlive()) {
      simulator.schedule(
          computeArrivalDelayNanos(),
          () -> {
            receiver.arrivedSegments.add(ByteBuffer.wrap(segment));
            receiver.scheduleEvent();
          });
    }
  }

  private long computeArrivalDelayNanos() {
    long arrivalNanos =
        simulator.getNanos() + simulator.nextDelayNanos(simulator.scenario.latencyNanos());
    lastArrivalNanos = Math.max(lastArrivalNanos, arrivalNanos);
    return lastArrivalNanos - simulator.getNanos();
  }

  private boolean isReady() {
    return !closed
        && ((readInterest && (peerClosed || !arrivedSegments.isEmpty()))
            || (writeInterest && getFreeBytes() > 0));
  }

  private void scheduleEvent() {
    if (!eventScheduled && isReady()) {
      eventScheduled = true;
      thread.execute(this::deliverEvent);
    }
  }

  private void deliverEvent() {
    long waitNanos = blockedNanos.getAsLong();
    if (waitNanos > 0 && !closed) {
      thread.schedule(waitNanos, this::deliverEvent);
      return;
    }
    if (isReady()) {
      readinessTask.run();
    }
    eventScheduled = false;
    scheduleEvent();
  }
}
