package dev.tidemark.transport.socket;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.stream.FlowLimits;
import dev.tidemark.protocol.stream.ReassemblingSink;
import dev.tidemark.protocol.stream.TransferSink;
import dev.tidemark.protocol.stream.WindowPool;
import dev.tidemark.protocol.wire.ByteBuffers;
import dev.tidemark.protocol.wire.Lane;
import dev.tidemark.transport.ConnectionHandler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Real connections over links of a given speed, on one scheduler with virtual time. */
final class VirtualNetwork implements Scheduler {
  private static final int SEGMENT_BYTES = 8 << 10;

  private record Task(long nanos, long order, Runnable action) {}

  /** Both ends of a connection. */
  record Link(End client, End server) {}

  final WindowPool pool;
  private final ConnectionSettings serverSettings;
  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::nanos).thenComparingLong(Task::order));
  private long nowNanos;
  private long taskCount;

  VirtualNetwork(long poolBytes) {
    pool = new WindowPool(poolBytes);
    serverSettings = new ConnectionSettings(FlowLimits.ACCEPTED, pool, Duration.ofSeconds(20));
  }

  /** Connects through a proxy that buffers any amount, as far as {@link End#socketBytes} allows. */
  Link connect(long bytesPerSecond, Duration roundTrip) {
    End client =
        new End(
            new ConnectionSettings(
                FlowLimits.OUTGOING, WindowPool.createUnlimited(), Duration.ofSeconds(20)));
    End server = new End(serverSettings);
    client.start(server, bytesPerSecond, roundTrip);
    server.start(client, bytesPerSecond, roundTrip);
    runFor(roundTrip.multipliedBy(2).plusMillis(10));
    return new Link(client, server);
  }

  Link connect() {
    return connect(1_000_000_000, Duration.ofNanos(100_000));
  }

  void runFor(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (!tasks.isEmpty() && tasks.element().nanos() <= endNanos) {
      Task task = tasks.remove();
      nowNanos = task.nanos();
      task.action().run();
    }
    nowNanos = endNanos;
  }

  @Override
  public long getNanos() {
    return nowNanos;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    tasks.add(new Task(nowNanos + delayNanos, taskCount++, task));
  }

  /** A connection with its socket and its handler. */
  final class End implements PolledSocket, ConnectionHandler {
    final SocketConnection connection;
    final List<Long> requestIds = new ArrayList<>();
    BiConsumer<Long, Message> onMessage = (_, _) -> {};
    Runnable onWritable = () -> {};
    LongFunction<TransferSink> sinks =
        requestId -> new ReassemblingSink(message -> onMessage(requestId, message));

    /** The bytes that the socket still accepts, and those that it still delivers. */
    long socketBytes = Long.MAX_VALUE;

    long readableBytes = Long.MAX_VALUE;
    int writeCount;
    @Nullable String closeReason;

    private final Queue<ByteBuffer> arrivedSegments = new ArrayDeque<>();
    private End peer;
    private double nanosPerByte;
    private long delayNanos;
    private long linkFreeNanos;

    private End(ConnectionSettings settings) {
      connection = new SocketConnection(VirtualNetwork.this, "peer", settings, _ -> this, _ -> {});
    }

    private void start(End other, long bytesPerSecond, Duration roundTrip) {
      peer = other;
      setSpeed(bytesPerSecond);
      delayNanos = roundTrip.toNanos() / 2;
      connection.start(this, null);
    }

    void setSpeed(long bytesPerSecond) {
      nanosPerByte = 1e9 / bytesPerSecond;
    }

    void send(long requestId, Message message) {
      connection.send(requestId, message);
      connection.flush();
    }

    /** Sends {@code message} whenever its lane is writable, {@code count} times. */
    void sendRepeatedly(long requestId, Message message, int count) {
      AtomicInteger remainingCount = new AtomicInteger(count);
      onWritable =
          () -> {
            while (remainingCount.get() > 0 && connection.isWritable(Lane.findLane(message))) {
              remainingCount.decrementAndGet();
              connection.send(requestId, message);
            }
            connection.flush();
          };
      onWritable.run();
    }

    /** Lifts the limits of the socket. */
    void unblock() {
      socketBytes = Long.MAX_VALUE;
      readableBytes = Long.MAX_VALUE;
      connection.handleReadiness();
    }

    @Override
    public void onMessage(long requestId, Message message) {
      requestIds.add(requestId);
      onMessage.accept(requestId, message);
    }

    @Override
    public TransferSink openSink(long requestId, Class<? extends Message> type, int totalBytes) {
      return sinks.apply(requestId);
    }

    @Override
    public void onReadComplete() {
      connection.flush();
    }

    @Override
    public void onWritable() {
      onWritable.run();
    }

    @Override
    public void onClosed(String reason) {
      closeReason = reason;
    }

    @Override
    public int read(ByteBuffer destination) {
      int startIndex = destination.position();
      while (destination.hasRemaining() && readableBytes > 0 && !arrivedSegments.isEmpty()) {
        ByteBuffer segment = arrivedSegments.element();
        readableBytes -=
            ByteBuffers.transferBytes(
                segment, destination, (int) Math.min(readableBytes, SEGMENT_BYTES));
        if (!segment.hasRemaining()) {
          arrivedSegments.remove();
        }
      }
      return destination.position() - startIndex;
    }

    @Override
    public int write(ByteBuffer source) {
      writeCount++;
      int startIndex = source.position();
      while (source.hasRemaining() && socketBytes > 0) {
        byte[] segment =
            new byte[(int) Math.min(socketBytes, Math.min(SEGMENT_BYTES, source.remaining()))];
        source.get(segment);
        socketBytes -= segment.length;
        linkFreeNanos = Math.max(linkFreeNanos, nowNanos) + (long) (segment.length * nanosPerByte);
        schedule(
            linkFreeNanos + delayNanos - nowNanos,
            () -> {
              peer.arrivedSegments.add(ByteBuffer.wrap(segment));
              peer.connection.handleReadiness();
            });
      }
      return source.position() - startIndex;
    }

    @Override
    public boolean finishConnect() {
      return true;
    }

    @Override
    public void setInterest(boolean readable, boolean writable) {}

    @Override
    public boolean isOpen() {
      return closeReason == null;
    }

    @Override
    public void close() {}
  }
}
