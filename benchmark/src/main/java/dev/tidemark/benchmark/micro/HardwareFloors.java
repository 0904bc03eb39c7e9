package dev.tidemark.benchmark.micro;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Locale;
import org.HdrHistogram.Histogram;

/** Measures the loopback round trip and the fsync that bound a miss and a commit from below. */
public final class HardwareFloors {
  private static final Duration WARM_UP = Duration.ofSeconds(1);
  private static final Duration MEASUREMENT = Duration.ofSeconds(2);
  private static final int REQUEST_BYTES = 32;
  private static final int BLOCK_BYTES = 4096;

  /** One timed operation. */
  interface Operation {
    void run() throws IOException;
  }

  private HardwareFloors() {}

  /** Returns the nanoseconds of round trips between two threads that block on a TCP socket. */
  public static Histogram measureRoundTrips(int replyBytes) throws IOException {
    try (ServerSocketChannel listener =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        SocketChannel client = SocketChannel.open(listener.getLocalAddress())) {
      SocketChannel server = listener.accept();
      client.setOption(StandardSocketOptions.TCP_NODELAY, true);
      server.setOption(StandardSocketOptions.TCP_NODELAY, true);
      Thread.ofPlatform().daemon().start(() -> answerRequests(server, replyBytes));
      ByteBuffer request = ByteBuffer.allocateDirect(REQUEST_BYTES);
      ByteBuffer reply = ByteBuffer.allocateDirect(replyBytes);
      return measureNanos(
          () -> {
            client.write(request.clear());
            readFully(client, reply);
          });
    }
  }

  /** Returns the nanoseconds to overwrite and sync one block in the temporary directory. */
  public static Histogram measureSyncs() throws IOException {
    Path file = Files.createTempFile("tidemark-sync-", "");
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE)) {
      ByteBuffer block = ByteBuffer.allocateDirect(BLOCK_BYTES);
      return measureNanos(
          () -> {
            channel.write(block.clear(), 0);
            channel.force(false);
          });
    }
  }

  /** Formats the percentiles of a histogram of nanoseconds. */
  public static String formatPercentiles(Histogram nanos) {
    return String.format(
        Locale.ROOT,
        "p50 %.1f us, p99 %.1f us, p99.9 %.1f us",
        nanos.getValueAtPercentile(50) / 1e3,
        nanos.getValueAtPercentile(99) / 1e3,
        nanos.getValueAtPercentile(99.9) / 1e3);
  }

  /** Repeats {@code operation} in a closed loop, and returns its times after the warm-up. */
  static Histogram measureNanos(Operation operation) throws IOException {
    Histogram nanos = new Histogram(3);
    for (Duration period : new Duration[] {WARM_UP, MEASUREMENT}) {
      nanos.reset();
      long endNanos = System.nanoTime() + period.toNanos();
      for (long startNanos; (startNanos = System.nanoTime()) < endNanos; ) {
        operation.run();
        nanos.recordValue(System.nanoTime() - startNanos);
      }
    }
    return nanos;
  }

  private static void answerRequests(SocketChannel server, int replyBytes) {
    ByteBuffer request = ByteBuffer.allocateDirect(REQUEST_BYTES);
    ByteBuffer reply = ByteBuffer.allocateDirect(replyBytes);
    try (server) {
      while (readFully(server, request)) {
        server.write(reply.clear());
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Fills {@code buffer}, or returns false at the end of the stream. */
  private static boolean readFully(SocketChannel channel, ByteBuffer buffer) throws IOException {
    for (buffer.clear(); buffer.hasRemaining(); ) {
      if (channel.read(buffer) < 0) {
        return false;
      }
    }
    return true;
  }
}
