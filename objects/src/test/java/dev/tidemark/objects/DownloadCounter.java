package dev.tidemark.objects;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A loopback proxy that counts the bytes that a server sends. A connection ends with either end.
 */
final class DownloadCounter implements AutoCloseable {
  private final ServerSocket listener;
  private final AtomicLong downloadedBytes = new AtomicLong();

  DownloadCounter(String serverAddress) {
    int serverPort = Integer.parseInt(serverAddress.substring(serverAddress.lastIndexOf(':') + 1));
    try {
      listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Thread.ofPlatform().daemon().start(() -> acceptConnections(serverPort));
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  /** Returns the bytes that arrive while {@code call} runs. */
  long measureDownload(Runnable call) {
    long startBytes = downloadedBytes.get();
    call.run();
    return downloadedBytes.get() - startBytes;
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections(int serverPort) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
        Thread.ofPlatform().daemon().start(() -> copyBytes(client, server, new AtomicLong()));
        Thread.ofPlatform().daemon().start(() -> copyBytes(server, client, downloadedBytes));
      }
    } catch (IOException _) {
      // The listener is closed.
    }
  }

  private static void copyBytes(Socket source, Socket target, AtomicLong copiedBytes) {
    byte[] buffer = new byte[64 << 10];
    try (source;
        target) {
      target.setTcpNoDelay(true);
      for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
        copiedBytes.addAndGet(count);
        target.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException _) {
      // The other direction has closed the sockets.
    }
  }
}
