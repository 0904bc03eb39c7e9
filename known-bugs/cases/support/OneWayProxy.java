package support;

import module java.base;

/**
 * A TCP proxy on loopback that can stop forwarding the requests of its open connections. New ones
 * always work.
 */
public final class OneWayProxy {
  private final ServerSocket listener;
  private final int serverPort;
  private final AtomicInteger connectionCount = new AtomicInteger();
  private volatile int lastStalledNumber;

  public OneWayProxy(int port, String serverAddress) throws IOException {
    listener = new ServerSocket(port, 50, InetAddress.getLoopbackAddress());
    serverPort = Integer.parseInt(serverAddress.substring(serverAddress.lastIndexOf(':') + 1));
    Thread.ofPlatform().daemon().start(this::acceptConnections);
  }

  public String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  public int getConnectionCount() {
    return connectionCount.get();
  }

  /** From now on, the open connections deliver only the server's bytes. */
  public void stallRequests() {
    lastStalledNumber = connectionCount.get();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
        int number = connectionCount.incrementAndGet();
        Thread.ofPlatform()
            .daemon()
            .start(() -> copyBytes(client, server, () -> number > lastStalledNumber));
        Thread.ofPlatform().daemon().start(() -> copyBytes(server, client, () -> true));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static void copyBytes(Socket source, Socket target, BooleanSupplier isForwarding) {
    try (source;
        target) {
      target.setTcpNoDelay(true);
      byte[] chunk = new byte[1 << 16];
      for (int byteCount; (byteCount = source.getInputStream().read(chunk)) > 0; ) {
        if (isForwarding.getAsBoolean()) {
          target.getOutputStream().write(chunk, 0, byteCount);
        }
      }
    } catch (IOException _) {
      // One end has closed the connection.
    }
  }
}
