package dev.tidemark.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Audit;
import dev.tidemark.protocol.Message.AuditResult;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Loaded;
import dev.tidemark.testing.FreePorts;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.transport.Addresses;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.tls.Role;
import dev.tidemark.transport.tls.TlsCredentials;
import dev.tidemark.transport.tls.TlsStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A TLS server with the smallest heap survives peers without a certificate or with the read role.
 */
@StartsProcesses
class HeapBudgetsTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private static final String METRICS_ADDRESS = FreePorts.findAddress();

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static TlsCredentials readerCredentials;

  private final List<Socket> sockets = new ArrayList<>();

  @BeforeAll
  static void startServer() {
    cluster =
        LocalCluster.builder(directory)
            .serverCount(1)
            .tls(true)
            .setting("network.metrics_listen", METRICS_ADDRESS)
            .setting("storage.min_free_space", "0")
            .jvmOptions(_ -> List.of("-Xmx256m"))
            .create()
            .start();
    readerCredentials = TlsCredentials.load(cluster.getCertificates(Role.READ));
  }

  @AfterAll
  static void stopServer() {
    cluster.close();
  }

  @AfterEach
  void closeSocketsThenCheckCommit() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    assertThat(cluster.getLogFile(0)).content().doesNotContain("OutOfMemoryError");
    assertThat(createObject(new byte[1]).snapshotTid()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nestedCertificateClosesOnlyItsConnection(boolean metricsPort) throws Exception {
    SSLContext context = SSLContext.getInstance(TlsCredentials.PROTOCOL);
    context.init(
        NestedCertificate.createKeyManagers(),
        new TrustManager[] {readerCredentials.getTrustManager(Role.READ)},
        null);
    // Unlike an SSLSocket, an engine puts the next handshake message into the certificate's record.
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(true);
    try (SocketChannel channel =
        SocketChannel.open(
            Addresses.resolve(metricsPort ? METRICS_ADDRESS : cluster.getServers()))) {
      channel.configureBlocking(false);
      TlsStream stream = new TlsStream(channel, engine);
      // The metrics port logs the failure, and closes the connection only after 10 s.
      await()
          .atMost(TIMEOUT)
          .pollInSameThread()
          .until(
              () ->
                  hasEnded(stream)
                      || (metricsPort
                          && Files.readString(cluster.getLogFile(0))
                              .contains("A request on " + METRICS_ADDRESS + " failed")));
    }
  }

  @Test
  void unfinishedHandshakesShareOneBudget() throws IOException {
    for (int index = 0; index < 5_000; index++) {
      // The first byte of a handshake record.
      openSocket().getOutputStream().write(22);
    }
    // This connection is accepted after the others.
    await().atMost(TIMEOUT).until(() -> cluster.findStatus(0).isPresent());
  }

  /**
   * With a full receive buffer, Linux occasionally drops the server's window updates too. No
   * further key update then reaches the server, so the test continues on another connection.
   */
  @Test
  void unreadKeyUpdatesCloseTheirConnection() throws Exception {
    Future<?> updates;
    int connectionCount = 0;
    do {
      updates = sendKeyUpdates((SSLSocket) new SocketSession(openReaderSocket()).socket);
    } while (!updates.isDone() && ++connectionCount < 3);

    assertThat(updates)
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withCauseInstanceOf(IOException.class);
  }

  @Test
  void largeCommandBodyIsRefused() {
    try (ControlClient client =
        ControlClient.connect(cluster.getServers(), readerCredentials, TIMEOUT)) {
      assertThatThrownBy(() -> client.runCommand("status", new byte[20 << 20]))
          .hasMessageContaining("the limit is 131072");
      assertThatThrownBy(() -> client.runCommand("status", new byte[100_000]))
          .hasMessageContaining("the limit is 32768");
    }
  }

  @Test
  void largeLoadsTakeTurns() throws IOException {
    byte[] data = new byte[25 << 20];
    new SplittableRandom(1).nextBytes(data);
    Load load = createObject(data);

    assertThat(
            callConcurrently(
                12, load, reply -> ((Loaded) reply).versions().getFirst().envelope().length))
        .allMatch(length -> length > data.length);
  }

  /** A wrong checksum makes the server compare the expanded form too. */
  @Test
  void auditsOfLargeObjectsTakeTurns() throws IOException {
    Load load = createObject(new byte[30 << 20]);
    Audit audit =
        new Audit(load.snapshotTid(), load.oids(), new long[] {load.snapshotTid()}, new int[1]);

    assertThat(callConcurrently(32, audit, reply -> ((AuditResult) reply).mismatchedOids()[0]))
        .containsOnly(load.oids()[0]);
  }

  /** Sends {@code request} on {@code readerCount} connections, and maps their replies. */
  private <T> List<T> callConcurrently(
      int readerCount, Message request, Function<Message, T> mapper) throws IOException {
    List<SocketSession> readers = new ArrayList<>();
    for (int index = 0; index < readerCount; index++) {
      readers.add(new SocketSession(openReaderSocket()));
    }
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<T>> results =
          readers.stream()
              .map(reader -> executor.submit(() -> mapper.apply(reader.call(request))))
              .toList();
      results.forEach(result -> assertThat(result).succeedsWithin(TIMEOUT));
      return results.stream().map(Future::resultNow).toList();
    }
  }

  /** Returns when the sender has ended, or when one write has blocked for {@link #TIMEOUT}. */
  private static Future<?> sendKeyUpdates(SSLSocket socket) throws InterruptedException {
    AtomicInteger updateCount = new AtomicInteger();
    FutureTask<?> updates =
        new FutureTask<>(
            () -> {
              while (updateCount.getAndIncrement() < 10_000_000) {
                socket.startHandshake();
              }
              return null;
            });
    Thread sender = Thread.ofPlatform().daemon().start(updates);
    int previousCount;
    do {
      previousCount = updateCount.get();
    } while (!sender.join(TIMEOUT) && updateCount.get() > previousCount);
    return updates;
  }

  private static boolean hasEnded(TlsStream stream) {
    try {
      return stream.read(ByteBuffer.allocate(64)) < 0;
    } catch (IOException _) {
      return true;
    }
  }

  /** Returns the request that loads the new object. */
  private static Load createObject(byte[] data) {
    try (TidemarkClient client =
        TidemarkClient.builder()
            .servers(cluster.getServers())
            .certificates(cluster.getCertificates(Role.WRITE))
            .inMemoryCache()
            .cacheSizeBytes(1 << 20)
            .unavailableTimeout(TIMEOUT)
            .commitTimeout(TIMEOUT)
            .connect()) {
      long oid = client.run(transaction -> transaction.create(data));
      return new Load(client.getLastTid(), new long[] {oid});
    }
  }

  private Socket openSocket() throws IOException {
    Socket socket = new Socket();
    sockets.add(socket);
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    socket.setReceiveBufferSize(256 << 10);
    socket.connect(Addresses.resolve(cluster.getServers()));
    return socket;
  }

  private SSLSocket openReaderSocket() throws IOException {
    Socket plain = openSocket();
    return (SSLSocket)
        readerCredentials
            .createJdkContext()
            .getSocketFactory()
            .createSocket(plain, "127.0.0.1", plain.getPort(), true);
  }
}
