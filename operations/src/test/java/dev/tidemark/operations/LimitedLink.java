package dev.tidemark.operations;

import dev.tidemark.transport.Addresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A TCP proxy whose connections share one rate in each direction. Thread-safe. */
final class LimitedLink implements AutoCloseable {
  enum Direction {
    REQUESTS,
    REPLIES
  }

  private static final int CHUNK_BYTES = 8 << 10;

  private final ServerSocket listener = new ServerSocket(0, 200, InetAddress.getLoopbackAddress());
  private final int serverPort;
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final List<AtomicLong> idleNanosByDirection =
      List.of(new AtomicLong(System.nanoTime()), new AtomicLong(System.nanoTime()));
  private final AtomicLong forwardedBytes = new AtomicLong();
  private volatile long bytesPerSecond;
  private volatile @Nullable Direction stalledDirection;
  private volatile long stallOffset;
  private volatile int stalledConnectionCount = Integer.MAX_VALUE;

  LimitedLink(String serverAddress, long bytesPerSecond) throws IOException {
    this.serverPort = Addresses.parse(serverAddress).getPort();
    this.bytesPerSecond = bytesPerSecond;
    Thread.ofPlatform().daemon().start(this::acceptConnections);
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  /** Returns the total of both directions. */
  long getForwardedBytes() {
    return forwardedBytes.get();
  }

  /** Discards the bytes of {@code direction} once the link has forwarded {@code offset} bytes. */
  void stallAfter(Direction direction, long offset) {
    stallOffset = offset;
    stalledDirection = direction;
  }

  /** Later connections work, without a limit. The existing ones stay stalled. */
  void repairNewConnections() {
    stalledConnectionCount = sockets.size() / 2;
    bytesPerSecond = Long.MAX_VALUE;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void acceptConnections() {
    try {
      for (int count = 0; ; count++) {
        int index = count;
        Socket client = listener.accept();
        Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
        sockets.addAll(List.of(client, server));
        Thread.ofPlatform()
            .daemon()
            .start(() -> copyBytes(client, server, Direction.REQUESTS, index));
        Thread.ofPlatform()
            .daemon()
            .start(() -> copyBytes(server, client, Direction.REPLIES, index));
      }
    } catch (IOException _) {
      // The link is closed.
    }
  }

  private void copyBytes(Socket source, Socket target, Direction direction, int connectionIndex) {
    try (source;
        target) {
      target.setTcpNoDelay(true);
      byte[] chunk = new byte[CHUNK_BYTES];
      for (int byteCount; (byteCount = source.getInputStream().read(chunk)) > 0; ) {
        if (direction != stalledDirection
            || forwardedBytes.get() < stallOffset
            || connectionIndex >= stalledConnectionCount) {
          waitForTurn(direction, byteCount);
          target.getOutputStream().write(chunk, 0, byteCount);
          forwardedBytes.addAndGet(byteCount);
        }
      }
    } catch (IOException _) {
      // One end has closed the connection.
    }
  }

  @SuppressWarnings("EnumOrdinal")
  private void waitForTurn(Direction direction, int byteCount) {
    long nowNanos = System.nanoTime();
    long durationNanos = TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
    long endNanos =
        idleNanosByDirection
            .get(direction.ordinal())
            .updateAndGet(idleNanos -> Math.max(idleNanos, nowNanos) + durationNanos);
    LockSupport.parkNanos(endNanos - nowNanos);
  }
}
