package support;

import module java.base;

/** A TCP proxy on loopback that limits the bytes a second in each direction of each connection. */
public final class LimitedLink {
  private static final int CHUNK_BYTES = 4096;

  private final ServerSocket listener;
  private final int serverPort;
  private volatile long bytesPerSecond;
  private final AtomicLong sentBytes = new AtomicLong();
  private final AtomicLong deliveredBytes = new AtomicLong();

  public LimitedLink(int port, String serverAddress, long bytesPerSecond) throws IOException {
    listener = new ServerSocket(port, 50, InetAddress.getLoopbackAddress());
    serverPort = Integer.parseInt(serverAddress.substring(serverAddress.lastIndexOf(':') + 1));
    this.bytesPerSecond = bytesPerSecond;
    Thread.ofPlatform().daemon().start(this::acceptConnections);
  }

  public void setBytesPerSecond(long newBytesPerSecond) {
    bytesPerSecond = newBytesPerSecond;
  }

  public String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  /** Returns the bytes that have reached the server. */
  public long getSentBytes() {
    return sentBytes.get();
  }

  /** Returns the bytes that have reached the clients. */
  public long getDeliveredBytes() {
    return deliveredBytes.get();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server;
        try {
          server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
        } catch (ConnectException _) {
          client.close();
          continue;
        }
        client.setTcpNoDelay(true);
        server.setTcpNoDelay(true);
        Thread.ofPlatform().daemon().start(() -> copyBytes(client, server, sentBytes));
        Thread.ofPlatform().daemon().start(() -> copyBytes(server, client, deliveredBytes));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void copyBytes(Socket source, Socket target, AtomicLong totalBytes) {
    try (source;
        target) {
      byte[] chunk = new byte[CHUNK_BYTES];
      for (int byteCount; (byteCount = source.getInputStream().read(chunk)) > 0; ) {
        target.getOutputStream().write(chunk, 0, byteCount);
        totalBytes.addAndGet(byteCount);
        LockSupport.parkNanos(byteCount * 1_000_000_000L / bytesPerSecond);
      }
    } catch (IOException _) {
      // One end has closed the connection.
    }
  }
}
