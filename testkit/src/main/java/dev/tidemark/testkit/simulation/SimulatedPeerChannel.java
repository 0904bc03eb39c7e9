package dev.tidemark.testkit.simulation;

import dev.tidemark.replication.microraft.peer.PeerTransport.FrameChannel;
import dev.tidemark.replication.microraft.peer.PeerTransport.FrameHandler;
import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** One end of a connection between two logs. On a slow link, a frame arrives in parts. */
final class SimulatedPeerChannel implements FrameChannel {
  private static final long PART_INTERVAL_NANOS = SeededRandom.toNanos(20);
  private static final byte[] END_OF_STREAM = new byte[0];

  /**
   * The first byte of {@code bytes} arrives at {@code startNanos}, and the last at {@code
   * endNanos}.
   */
  private record Frame(byte[] bytes, long startNanos, long endNanos) {}

  final SimulatedThread thread;
  private final Simulator simulator;
  private final SimulatedNetwork network;
  private final FrameHandler handler;
  private final List<byte[]> unflushed = new ArrayList<>();
  private final Queue<Frame> inbox = new ArrayDeque<>();
  private SimulatedPeerChannel peer = this;
  private long lastArrivalNanos;
  private long retransmissionCount;
  private boolean deliveryScheduled;
  private boolean closed;

  SimulatedPeerChannel(
      Simulator simulator, SimulatedNetwork network, SimulatedThread thread, FrameHandler handler) {
    this.simulator = simulator;
    this.network = network;
    this.thread = thread;
    this.handler = handler;
  }

  void openTo(SimulatedPeerChannel other) {
    peer = other;
    thread.execute(() -> handler.onOpen(this));
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return HeapAllocator.INSTANCE;
  }

  @Override
  public String getRemoteAddress() {
    return peer.thread.process.name;
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public long countRetransmissions() {
    return retransmissionCount;
  }

  @Override
  public void writeFrame(ByteBuf frame) {
    if (!closed) {
      unflushed.add(ByteBufUtil.getBytes(frame.skipBytes(Integer.BYTES)));
    }
  }

  @Override
  public void flush() {
    if (unflushed.isEmpty()) {
      return;
    }
    long arrivalNanos =
        simulator.getNanos() + simulator.nextDelayNanos(simulator.scenario.latencyNanos());
    if (network.losesPacket(thread.process.name)) {
      retransmissionCount++;
      arrivalNanos += simulator.random.nextDurationNanos(1, 200);
    }
    for (byte[] bytes : unflushed) {
      long startNanos = Math.max(arrivalNanos, lastArrivalNanos);
      lastArrivalNanos =
          network.computeTransferEnd(
              thread.process.name, getRemoteAddress(), startNanos, bytes.length);
      peer.inbox.add(new Frame(bytes, startNanos, lastArrivalNanos));
    }
    unflushed.clear();
    peer.scheduleDelivery();
  }

  @Override
  public void close() {
    abort(true);
  }

  @Override
  public void resetConnection() {
    if (!closed) {
      lastArrivalNanos = simulator.getNanos();
      peer.inbox.removeIf(frame -> frame.endNanos() > lastArrivalNanos);
      close();
    }
  }

  /** Discards what is unsent or unread. After a power loss the peer is not told. */
  void abort(boolean notifiesPeer) {
    if (closed) {
      return;
    }
    closed = true;
    unflushed.clear();
    if (notifiesPeer) {
      unflushed.add(END_OF_STREAM);
      flush();
    }
    network.onPeerChannelClosed(this);
    thread.execute(handler::onClosed);
  }

  private void scheduleDelivery() {
    if (deliveryScheduled || closed || inbox.isEmpty()) {
      return;
    }
    deliveryScheduled = true;
    Frame next = inbox.element();
    long nowNanos = simulator.getNanos();
    long dueNanos =
        Math.min(next.endNanos(), Math.max(next.startNanos(), nowNanos) + PART_INTERVAL_NANOS);
    simulator.schedule(
        Math.max(dueNanos - nowNanos, getBlockedNanos()),
        () -> thread.executePromptly(this::deliverFrames));
  }

  private long getBlockedNanos() {
    return network.getPeerBlockedNanos(getRemoteAddress(), thread.process.name);
  }

  private void deliverFrames() {
    deliveryScheduled = false;
    if (closed) {
      return;
    }
    if (getBlockedNanos() == 0) {
      if (inbox.element().bytes().length == 0) {
        abort(false);
        return;
      }
      handler.onInput();
      if (!isFrameComplete()) {
        simulator.count(Coverage.PARTIAL_PEER_MESSAGE);
      }
      while (!closed && isFrameComplete()) {
        handler.onFrame(Unpooled.wrappedBuffer(inbox.remove().bytes()));
      }
      handler.onReadComplete();
    }
    scheduleDelivery();
  }

  private boolean isFrameComplete() {
    Frame next = inbox.peek();
    return next != null && next.bytes().length > 0 && next.endNanos() <= simulator.getNanos();
  }

  /** Its buffers need no release, and share no counter with those of other runs. */
  private static final class HeapAllocator extends AbstractByteBufAllocator {
    static final HeapAllocator INSTANCE = new HeapAllocator();

    @Override
    protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
      return new UnpooledHeapByteBuf(this, initialCapacity, maxCapacity);
    }

    @Override
    protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
      return newHeapBuffer(initialCapacity, maxCapacity);
    }

    @Override
    public boolean isDirectBufferPooled() {
      return false;
    }
  }
}
