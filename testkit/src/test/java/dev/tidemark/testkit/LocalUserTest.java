package dev.tidemark.testkit;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.testing.FreePorts;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.transport.Addresses;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.Channel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Without certificates, a server refuses the other users of its host on every port. */
@StartsProcesses
class LocalUserTest {
  private static final int OTHER_USER_ID = 65_534;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private interface ChannelOpener<C> {
    C openChannel() throws IOException;
  }

  private final String metricsAddress = FreePorts.findAddress();
  @TempDir Path directory;

  @BeforeEach
  void requireRoot() throws IOException {
    assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "only root changes its user");
  }

  @Test
  void commandOfAnotherUserLearnsTheReason() throws Exception {
    try (EmbeddedServer server = startServer(false);
        OtherUserProxy proxy = new OtherUserProxy(server.getAddress());
        ControlClient command = ControlClient.connect(proxy.getAddress(), TIMEOUT)) {
      assertThatThrownBy(() -> ServerStatus.fetch(command))
          .hasMessageContaining("this connection is of user " + OTHER_USER_ID)
          .isInstanceOfSatisfying(
              ControlException.class,
              failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED));
    }
  }

  @Test
  void clientOfAnotherUserCannotConnect() throws Exception {
    try (EmbeddedServer server = startServer(false);
        OtherUserProxy proxy = new OtherUserProxy(server.getAddress())) {
      var builder = server.createClientBuilder().unavailableTimeout(Duration.ofSeconds(1));
      assertThatThrownBy(() -> builder.servers(proxy.getAddress()).connect().close())
          .isInstanceOf(UnavailableException.class);
    }
  }

  @Test
  void metricsAreRefusedToAnotherUser() throws Exception {
    try (var _ = startServer(false)) {
      assertThat(requestMetrics(connectAsOtherUser(metricsAddress))).startsWith("HTTP/1.1 403");
      assertThat(requestMetrics(SocketChannel.open(Addresses.resolve(metricsAddress)).socket()))
          .startsWith("HTTP/1.1 200");
    }
  }

  /** A member starts each replication connection with its hello. */
  @Test
  void memberTalksToNoOtherUserOnReplicationConnections() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(directory).setting("storage.min_free_space", "0").create()) {
      cluster.start();
      String address = cluster.getConfig(0).getPeerListenAddress();
      try (Socket ownUser = SocketChannel.open(Addresses.resolve(address)).socket();
          Socket otherUser = connectAsOtherUser(address)) {
        assertThat(ownUser.getInputStream().read()).isNotEqualTo(-1);
        assertThat(otherUser.getInputStream().read()).isEqualTo(-1);
      }

      cluster.killServer(0);
      try (ServerSocketChannel listener = openAsOtherUser(ServerSocketChannel::open)) {
        listener.bind(Addresses.resolve(address));
        try (SocketChannel accepted = listener.accept()) {
          assertThat(accepted.socket().getInputStream().read()).isEqualTo(-1);
        }
      }
    }
  }

  @Test
  void insecureServerAcceptsAnotherUser() throws Exception {
    try (EmbeddedServer server = startServer(true);
        OtherUserProxy proxy = new OtherUserProxy(server.getAddress());
        TidemarkClient client =
            server.createClientBuilder().servers(proxy.getAddress()).connect()) {
      assertThat(client.allocateOids(1)).isPositive();
      assertThat(requestMetrics(connectAsOtherUser(metricsAddress))).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void bareAddressReachesNoListenerOfAnotherUser() throws Exception {
    String address = FreePorts.findAddress();
    try (ServerSocketChannel listener = openAsOtherUser(ServerSocketChannel::open)) {
      listener.bind(Addresses.resolve(address), /* backlog= */ 4096);
      String reason = "it belongs to user " + OTHER_USER_ID;
      try (ControlClient command = ControlClient.connect(address, TIMEOUT)) {
        assertThatThrownBy(() -> ServerStatus.fetch(command)).hasMessageContaining(reason);
      }
      try (SocketChannel accepted = listener.accept()) {
        assertThat(accepted.socket().getInputStream().read()).isEqualTo(-1);
      }
      try (ControlClient named =
          ControlClient.connect(address, UUID.randomUUID(), null, null, Duration.ofSeconds(1))) {
        // The listener never answers.
        assertThatThrownBy(() -> ServerStatus.fetch(named)).hasMessageNotContaining(reason);
      }
      var builder =
          TidemarkClient.builder()
              .servers(address)
              .inMemoryCache()
              .cacheSizeBytes(8 << 20)
              .unavailableTimeout(Duration.ofSeconds(1));
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> builder.connect().close()).hasMessageContaining(reason));
    }
  }

  private EmbeddedServer startServer(boolean insecure) {
    return EmbeddedServer.start(
        directory,
        Map.of("network.metrics_listen", metricsAddress, "network.insecure", "" + insecure));
  }

  private static String requestMetrics(Socket socket) throws IOException {
    try (socket) {
      socket
          .getOutputStream()
          .write("GET /metrics HTTP/1.0\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private static Socket connectAsOtherUser(String address) throws IOException {
    InetSocketAddress target = Addresses.resolve(address);
    SocketChannel channel = openAsOtherUser(SocketChannel::open);
    channel.connect(target);
    channel.socket().setSoTimeout((int) TIMEOUT.toMillis());
    return channel.socket();
  }

  private static <C extends Channel> C openAsOtherUser(ChannelOpener<C> opener) throws IOException {
    // Loads the classes while their files are readable.
    opener.openChannel().close();
    setFileSystemUser(OTHER_USER_ID);
    try {
      return opener.openChannel();
    } finally {
      setFileSystemUser(0);
    }
  }

  /** Sets the user who owns the calling thread's new sockets. */
  private static void setFileSystemUser(int userId) {
    try {
      Functions.SETFSUID.invoke(userId);
    } catch (Throwable failure) {
      throw new LinkageError("Cannot call setfsuid", failure);
    }
  }

  @SuppressWarnings("restricted")
  private static final class Functions {
    static final MethodHandle SETFSUID =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("setfsuid"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  }

  /** Forwards connections to {@code target} on sockets of the other user. */
  private static final class OtherUserProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());

    OtherUserProxy(String target) throws IOException {
      Thread.ofPlatform().daemon().start(() -> forwardConnections(target));
    }

    String getAddress() {
      return "127.0.0.1:" + listener.getLocalPort();
    }

    private void forwardConnections(String target) {
      try {
        while (true) {
          Socket incoming = listener.accept();
          Socket outgoing = connectAsOtherUser(target);
          Thread.startVirtualThread(() -> copyBytes(incoming, outgoing));
          Thread.startVirtualThread(() -> copyBytes(outgoing, incoming));
        }
      } catch (IOException _) {
        // The test has closed the listener.
      }
    }

    private static void copyBytes(Socket source, Socket destination) {
      try (destination) {
        source.getInputStream().transferTo(destination.getOutputStream());
      } catch (IOException _) {
        // The other direction has ended.
      }
    }

    @Override
    public void close() throws IOException {
      listener.close();
    }
  }
}
