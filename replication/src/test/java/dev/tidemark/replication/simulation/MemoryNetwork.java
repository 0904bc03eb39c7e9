package dev.tidemark.replication.simulation;

import dev.tidemark.base.Invariant;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.peer.PeerTransport;
import dev.tidemark.replication.microraft.peer.PeerTransport.FrameChannel;
import dev.tidemark.replication.microraft.peer.PeerTransport.FrameHandler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The connections between simulated members. A partition delays their bytes, and drops none. */
public final class MemoryNetwork {
  private static final ByteBufAllocator ALLOCATOR = new UnpooledByteBufAllocator(false, true);
  private static final long PART_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** {@code bytes} is null at the end of the stream. The last byte arrives at {@code endNanos}. */
  private record Frame(byte @Nullable [] bytes, long endNanos) {}

  private final EventQueue events;
  private final Map<String, Port> portsByAddress = new HashMap<>();
  private final List<Endpoint> openEndpoints = new ArrayList<>();
  private Set<Integer> partitionedIds = Set.of();
  private Set<Integer> delayedRequesterIds = Set.of();
  private final Map<Integer, Long> delayNanosByAcceptorId = new HashMap<>();
  private long nanosPerByte;
  private long addedLatencyNanos;

  MemoryNetwork(EventQueue events) {
    this.events = events;
  }

  void setPartition(Set<Integer> memberIds) {
    partitionedIds = memberIds;
  }

  /** Holds back the requests of {@code memberIds}, but not their replies, until the next call. */
  public void delayRequests(Set<Integer> memberIds) {
    delayedRequesterIds = memberIds;
  }

  /** Adds {@code latency} to each message. */
  public void addLatency(Duration latency) {
    addedLatencyNanos += latency.toNanos();
  }

  /** Limits each connection in each direction. */
  public void limitBandwidth(long bytesPerSecond) {
    nanosPerByte = TimeUnit.SECONDS.toNanos(1) / bytesPerSecond;
  }

  /** Adds {@code delay} to each request that {@code memberId} receives, but not to its replies. */
  public void setRequestDelay(int memberId, Duration delay) {
    delayNanosByAcceptorId.put(memberId, delay.toNanos());
  }

  /** Closes the connections that others have opened, and discards the bytes in transit. */
  public void closeConnectionsTo(int memberId) {
    closeEndpoints(endpoint -> endpoint.acceptorId == memberId);
  }

  private void closeEndpoints(Predicate<Endpoint> filter) {
    openEndpoints.stream().filter(filter).toList().forEach(Endpoint::close);
  }

  private long drawLatencyNanos() {
    return addedLatencyNanos + events.random.nextLong(50_000, 250_000);
  }

  /** The peer port of one process. */
  final class Port implements PeerTransport {
    private final Member member;
    private final SerialExecutor thread;
    private @Nullable Supplier<FrameHandler> acceptor;

    Port(Member member, SerialExecutor thread) {
      this.member = member;
      this.thread = thread;
    }

    @Override
    public void listen(Supplier<FrameHandler> handlerFactory) {
      acceptor = handlerFactory;
      portsByAddress.put(member.peerAddress(), this);
    }

    @Override
    public void connect(String address, FrameHandler handler) {
      Invariant.check(!address.isEmpty(), "a dialed member has an address");
      thread.schedule(drawLatencyNanos(), () -> finishConnect(address, handler));
    }

    private void finishConnect(String address, FrameHandler handler) {
      Port remote = portsByAddress.get(address);
      if (remote == null) {
        handler.onClosed();
        return;
      }
      Endpoint dialed = new Endpoint(this, handler, member.id(), remote.member.id());
      Endpoint accepted =
          new Endpoint(remote, remote.acceptor.get(), member.id(), remote.member.id());
      dialed.openTo(accepted);
      accepted.openTo(dialed);
    }

    void closePort() {
      portsByAddress.remove(member.peerAddress(), this);
      closeEndpoints(endpoint -> endpoint.port.equals(this));
    }
  }

  private final class Endpoint implements FrameChannel {
    private final Port port;
    private final FrameHandler handler;
    private final int dialerId;
    private final int acceptorId;
    private final List<byte[]> unflushedFrames = new ArrayList<>();
    private final Queue<Frame> incomingFrames = new ArrayDeque<>();
    private Endpoint remote = this;
    private long lastArrivalNanos;
    private boolean deliveryScheduled;
    private boolean closed;

    Endpoint(Port port, FrameHandler handler, int dialerId, int acceptorId) {
      this.port = port;
      this.handler = handler;
      this.dialerId = dialerId;
      this.acceptorId = acceptorId;
    }

    void openTo(Endpoint other) {
      remote = other;
      openEndpoints.add(this);
      port.thread.execute(() -> handler.onOpen(this));
    }

    @Override
    public ByteBufAllocator getAllocator() {
      return ALLOCATOR;
    }

    @Override
    public String getRemoteAddress() {
      return remote.port.member.peerAddress();
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public long countRetransmissions() {
      return 0;
    }

    @Override
    public void writeFrame(ByteBuf frame) {
      unflushedFrames.add(ByteBufUtil.getBytes(frame.skipBytes(Integer.BYTES)));
      frame.release();
    }

    @Override
    public void flush() {
      List<byte[]> frames = closed ? List.of() : List.copyOf(unflushedFrames);
      unflushedFrames.clear();
      port.thread.emitOutput(() -> frames.forEach(remote::receiveFrame));
    }

    @Override
    public void resetConnection() {
      remote.incomingFrames.clear();
      remote.lastArrivalNanos = 0;
      close();
    }

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        openEndpoints.remove(this);
        remote.receiveFrame(null);
        port.thread.execute(handler::onClosed);
      }
    }

    private void receiveFrame(byte @Nullable [] bytes) {
      long delayNanos =
          port.member.id() == acceptorId ? delayNanosByAcceptorId.getOrDefault(acceptorId, 0L) : 0;
      lastArrivalNanos =
          Math.max(lastArrivalNanos, events.getNanos() + drawLatencyNanos() + delayNanos)
              + (bytes == null ? 0 : bytes.length * nanosPerByte);
      incomingFrames.add(new Frame(bytes, lastArrivalNanos));
      scheduleDelivery();
    }

    private void scheduleDelivery() {
      if (!deliveryScheduled && !closed && !incomingFrames.isEmpty()) {
        deliveryScheduled = true;
        long remainingNanos = incomingFrames.element().endNanos() - events.getNanos();
        events.schedule(
            isCutOff() ? EventQueue.POLL_NANOS : Math.min(remainingNanos, PART_INTERVAL_NANOS),
            () -> port.thread.execute(this::deliverFrames));
      }
    }

    private boolean isCutOff() {
      return delayedRequesterIds.contains(dialerId)
          || partitionedIds.contains(dialerId) != partitionedIds.contains(acceptorId);
    }

    private void deliverFrames() {
      deliveryScheduled = false;
      if (!closed && !isCutOff() && !incomingFrames.isEmpty()) {
        handler.onInput();
        while (!closed
            && !incomingFrames.isEmpty()
            && incomingFrames.element().endNanos() <= events.getNanos()) {
          byte[] bytes = incomingFrames.remove().bytes();
          if (bytes == null) {
            close();
          } else {
            handler.onFrame(Unpooled.wrappedBuffer(bytes));
          }
        }
        handler.onReadComplete();
      }
      scheduleDelivery();
    }
  }
}
