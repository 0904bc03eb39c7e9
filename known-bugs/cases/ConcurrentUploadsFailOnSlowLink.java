// Promise: an upload continues, and throws only if nothing is saved for retryTimeout; blobs.md, "No
// server saves anything".
// Trigger: one client runs 8 uploads of 16 MiB at once over a link of 1 MiB/s. CONTROL=1 runs them
// one after another.
// Expected: all are saved, with at most 1.5 times their bytes sent.
import dev.tidemark.client.*;

static final int UPLOAD_COUNT = 8;
static final int BLOB_BYTES = 16 << 20;
static final long LINK_BYTES_PER_SECOND = 1 << 20;

void runCase(boolean isControl) throws Exception {
  LimitedLink link =
      new LimitedLink(
          Integer.parseInt(System.getenv("FREE_PORT")),
          System.getenv("TIDEMARK_SERVERS"),
          LINK_BYTES_PER_SECOND);
  TidemarkClient client =
      TidemarkClient.builder()
          .servers(link.getAddress())
          .inMemoryCache()
          .cacheSizeBytes(16 << 20)
          .connect();
  byte[] data = new byte[BLOB_BYTES];
  new Random(1).nextBytes(data);
  long startNanos = System.nanoTime();
  AtomicInteger savedCount = new AtomicInteger();
  Set<String> errors = new ConcurrentSkipListSet<>();
  ExecutorService executor = Executors.newFixedThreadPool(isControl ? 1 : UPLOAD_COUNT);
  for (int index = 0; index < UPLOAD_COUNT; index++) {
    executor.execute(
        () -> {
          try (BlobUpload upload = client.uploadBlob(new ByteArrayInputStream(data))) {
            client.run(
                (Transaction transaction) -> {
                  transaction.createBlob(upload);
                });
            savedCount.incrementAndGet();
          } catch (Exception failure) {
            errors.add(failure.toString().replaceAll("\\d{4,}", "N"));
          }
        });
  }
  executor.shutdown();
  executor.awaitTermination(300, TimeUnit.SECONDS);
  boolean passed =
      savedCount.get() == UPLOAD_COUNT && link.getSentBytes() < 1.5 * UPLOAD_COUNT * BLOB_BYTES;
  IO.println(
      "%s: %s of %s uploads of 16 MiB saved after %s s, with %s MiB sent; errors: %s"
          .formatted(
              passed ? "PASS" : "FAIL",
              savedCount,
              UPLOAD_COUNT,
              (System.nanoTime() - startNanos) / 1_000_000_000,
              link.getSentBytes() >> 20,
              errors));
  Runtime.getRuntime().halt(passed ? 0 : 1);
}

void main() {
  try {
    runCase("1".equals(System.getenv("CONTROL")));
  } catch (Throwable e) {
    e.printStackTrace();
    IO.println("Set-up failed: " + e);
  }
  System.exit(2);
}

/** A TCP proxy on loopback that limits the bytes a second in each direction of each connection. */
static final class LimitedLink {
  private static final int CHUNK_BYTES = 4096;

  private final ServerSocket listener;
  private final int serverPort;
  private final long bytesPerSecond;
  private final AtomicLong sentBytes = new AtomicLong();
  private final AtomicLong deliveredBytes = new AtomicLong();

  public LimitedLink(int port, String serverAddress, long bytesPerSecond) throws IOException {
    listener = new ServerSocket(port, 50, InetAddress.getLoopbackAddress());
    serverPort = Integer.parseInt(serverAddress.substring(serverAddress.lastIndexOf(':') + 1));
    this.bytesPerSecond = bytesPerSecond;
    Thread.ofPlatform().daemon().start(this::acceptConnections);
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
        Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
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
