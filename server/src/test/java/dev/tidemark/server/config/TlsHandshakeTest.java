package dev.tidemark.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AdminReply;
import dev.tidemark.protocol.Message.AdminRequest;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.socket.PortAccess;
import dev.tidemark.transport.socket.ServerTransport;
import dev.tidemark.transport.tls.Role;
import dev.tidemark.transport.tls.TlsCredentials;
import dev.tidemark.transport.tls.TlsStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The handshakes of returning clients delay neither open connections nor other servers. */
class TlsHandshakeTest {
  private static final String HOST = "127.0.0.1";
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  @TempDir Path directory;
  private CertificateAuthority authority;

  @BeforeEach
  void createAuthority() throws Exception {
    authority = CertificateAuthority.create(directory.resolve("authority"));
  }

  @Test
  void blockedHandshakeDoesNotBlockTheEventLoop() throws Exception {
    TlsCredentials serverCredentials = issueCredentials("server", Role.SERVER);
    TlsCredentials clientCredentials = issueCredentials("client", Role.WRITE);
    PortAccess access = new PortAccess(UUID.randomUUID(), serverCredentials, false);
    try (ServerTransport transport = new ServerTransport("test", 1)) {
      int port = transport.listen(HOST + ":0", access, 10, EchoHandler::new).getPort();
      try (SocketChannel channel =
              SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
          ControlClient client =
              ControlClient.connect(HOST + ":" + port, clientCredentials, TIMEOUT)) {
        assertThat(client.runCommand("echo", new byte[1])).hasSize(1);
        // A handshake's first task takes this lock to read the server's key.
        synchronized (serverCredentials) {
          new TlsStream(channel, clientCredentials.createClientEngine(HOST, port))
              .write(ByteBuffer.allocate(0));
          while (!hasBlockedHandshake()) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
          }

          assertThat(client.runCommand("echo", new byte[2])).hasSize(2);
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"READ, false", "WRITE, false", "ADMIN, true", "SERVER, true"})
  void firstTaskIsUrgentOnlyForServersAndAdministrators(Role role, boolean expectsUrgency)
      throws Exception {
    List<Boolean> urgencies = new ArrayList<>();
    List<Runnable> tasks = new ArrayList<>();
    try (ServerSocketChannel listener =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        SocketChannel outgoing = SocketChannel.open(listener.getLocalAddress());
        SocketChannel accepted = listener.accept()) {
      outgoing.configureBlocking(false);
      accepted.configureBlocking(false);
      TlsStream client =
          new TlsStream(outgoing, issueCredentials("client", role).createClientEngine(HOST, 1));
      TlsStream server =
          new TlsStream(
              accepted,
              issueCredentials("server", Role.SERVER).createServerEngine(),
              (task, isUrgent) -> {
                tasks.add(task);
                urgencies.add(isUrgent);
              });
      ByteBuffer sent = ByteBuffer.allocate(1);
      ByteBuffer received = ByteBuffer.allocate(1);
      while (received.hasRemaining()) {
        client.write(sent);
        client.read(ByteBuffer.allocate(1));
        server.read(received);
        runPendingTask(server, tasks);
      }
    }

    assertThat(urgencies.removeFirst()).isEqualTo(expectsUrgency);
    assertThat(urgencies).containsOnly(true);
  }

  private static void runPendingTask(TlsStream stream, List<Runnable> tasks) throws IOException {
    if (stream.hasPendingTask()) {
      assertThat(stream.read(ByteBuffer.allocate(1))).isZero();
      assertThat(stream.write(ByteBuffer.allocate(1))).isZero();
      assertThat(tasks).hasSize(1);
      tasks.removeFirst().run();
    }
  }

  private static boolean hasBlockedHandshake() {
    return Thread.getAllStackTraces().entrySet().stream()
        .filter(entry -> entry.getKey().getState() == Thread.State.BLOCKED)
        .flatMap(entry -> Arrays.stream(entry.getValue()))
        .anyMatch(frame -> frame.getClassName().contains("DelegatedTask"));
  }

  private TlsCredentials issueCredentials(String name, Role role) throws Exception {
    Path outputDirectory = directory.resolve(name);
    authority.issueCertificate(
        outputDirectory, role, name, List.of(HOST), Instant.now().plusSeconds(3600));
    return TlsCredentials.load(outputDirectory);
  }

  private record EchoHandler(Connection connection) implements ConnectionHandler {
    @Override
    public void onMessage(long requestId, Message message) {
      if (message instanceof AdminRequest request) {
        connection.send(requestId, new AdminReply(request.body()));
      }
    }

    @Override
    public void onReadComplete() {
      connection.flush();
    }

    @Override
    public void onClosed(String reason) {}
  }
}
