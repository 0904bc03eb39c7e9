package dev.tidemark.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AdminReply;
import dev.tidemark.protocol.Message.KeepAlive;
import dev.tidemark.protocol.stream.FlowLimits;
import dev.tidemark.protocol.wire.BufferCache;
import dev.tidemark.protocol.wire.FrameWriter;
import dev.tidemark.protocol.wire.Frames;
import dev.tidemark.protocol.wire.Lane;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerTransportTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final ServerTransport transport =
      new ServerTransport("test", 2, /* polls= */ true, _ -> {}, FlowLimits.OUTGOING, TIMEOUT);
  private final SocketListener listener = transport.listen("127.0.0.1:0", EchoHandler::new);
  private final String address = "127.0.0.1:" + listener.getPort();

  @AfterEach
  void closeTransport() {
    transport.close();
  }

  @Test
  void messagesOfEverySizeReturnIntact() {
    try (ControlClient client = ControlClient.connect(address, TIMEOUT)) {
      for (int size : new int[] {0, 1, 65_531, 65_536, 65_537, 131_067, 20 << 20}) {
        byte[] body = new byte[size];
        new Random(size).nextBytes(body);
        assertThat(client.runCommand("echo", body)).isEqualTo(body);
      }
    }
  }

  @Test
  void connectionFallsBackToTheNextIpAddressOfAHost() throws Exception {
    CompletableFuture<Message> reply = new CompletableFuture<>();
    ConnectionHandler handler =
        new ConnectionHandler() {
          @Override
          public void onMessage(long requestId, Message message) {
            reply.complete(message);
          }

          @Override
          public void onReadComplete() {}

          @Override
          public void onClosed(String reason) {
            reply.completeExceptionally(new IOException(reason));
          }
        };
    // The listener is bound to 127.0.0.1 only, so the first address refuses.
    List<InetAddress> ipAddresses =
        List.of(InetAddress.ofLiteral("127.0.0.2"), InetAddress.ofLiteral("127.0.0.1"));
    Scheduler scheduler = transport.getNextScheduler();
    scheduler.execute(
        () -> {
          Connection connection =
              new SocketDialer(
                      "host:" + listener.getPort(),
                      scheduler,
                      ((ServerEventLoop) scheduler)::connect,
                      handler)
                  .dial(null, _ -> ipAddresses, Runnable::run);
          connection.send(1, new Message.AdminRequest("echo", new byte[0]));
          connection.flush();
        });

    assertThat(reply).succeedsWithin(TIMEOUT).isInstanceOf(Message.AdminReply.class);
  }

  @ParameterizedTest
  @CsvSource({
    "474554202f20485454502f312e31, does not speak the Tidemark protocol",
    "54444d4b0001, The remote end supports protocol version 1",
    "54444d4b000300037fffffff, Frame length 2147483647 exceeds the limit",
    "54444d4b00030003000000090000000000000001ee, Unknown MessageType 238",
    "54444d4b000300030000000900000000000000010e, The message ends inside a field"
  })
  void badBytesCloseOnlyTheirConnection(String hex, String expectedReason) throws IOException {
    try (ControlClient other = ControlClient.connect(address, TIMEOUT);
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), listener.getPort())) {
      socket.getOutputStream().write(HexFormat.of().parseHex(hex));
      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1))
          .contains(expectedReason);
      assertThat(other.runCommand("echo", new byte[] {1})).containsExactly(1);
    }
  }

  @Test
  void aSilentConnectionIsClosed() throws IOException {
    try (ServerTransport strict =
            new ServerTransport(
                "strict", 1, false, _ -> {}, FlowLimits.ACCEPTED, Duration.ofMillis(100));
        Socket socket =
            new Socket(
                InetAddress.getLoopbackAddress(),
                strict.listen("127.0.0.1:0", EchoHandler::new).getPort())) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      assertThat(socket.getInputStream().readAllBytes())
          .startsWith("TDMK".getBytes(StandardCharsets.US_ASCII));
    }
  }

  @Test
  void connectionsBeyondTheLimitAreRefusedUntilOneEnds() {
    String limited =
        "127.0.0.1:" + transport.listen("127.0.0.1:0", null, 1, EchoHandler::new).getPort();
    Runnable useNewConnection =
        () -> {
          try (ControlClient client = ControlClient.connect(limited, TIMEOUT)) {
            client.runCommand("echo", new byte[0]);
          }
        };
    try (ControlClient first = ControlClient.connect(limited, TIMEOUT)) {
      first.runCommand("echo", new byte[0]);
      assertThatThrownBy(useNewConnection::run)
          .isInstanceOf(ControlException.class)
          .hasMessageContaining("connection limit of 1;");
    }
    await()
        .atMost(TIMEOUT)
        .ignoreException(ControlException.class)
        .untilAsserted(useNewConnection::run);
  }

  @Test
  void anotherMemberIsServedBeyondTheLimit() {
    String limited =
        "127.0.0.1:" + transport.listen("127.0.0.1:0", null, 1, EchoHandler::new).getPort();
    try (ControlClient first = ControlClient.connect(limited, TIMEOUT)) {
      first.runCommand("echo", new byte[0]);
      // Like a standby, it tries again if its hello took longer than an excess connection may.
      await()
          .atMost(TIMEOUT)
          .ignoreException(ControlException.class)
          .untilAsserted(
              () -> {
                try (ControlClient member =
                    ControlClient.connect(limited, null, new UUID(1, 2), null, TIMEOUT)) {
                  assertThat(member.runCommand("echo", new byte[] {1})).containsExactly(1);
                }
              });
    }
  }

  @Test
  void invalidUtf8ClosesItsConnection() throws IOException {
    FrameWriter writer = new FrameWriter(new BufferCache());
    writer.tryWriteMessage(
        1, new Message.Goodbye(ErrorCode.UNAVAILABLE, "x"), Frames.MAX_PAYLOAD_BYTES);
    byte[] bytes = writer.takeBytes();
    bytes[bytes.length - 1] = (byte) 0xff;
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), listener.getPort())) {
      socket.getOutputStream().write(bytes);
      socket.shutdownOutput();
      assertThat(socket.getInputStream())
          .asString(StandardCharsets.ISO_8859_1)
          .contains("A string is not valid UTF-8");
    }
  }

  @Test
  void waitingConnectionsAreAcceptedInFewLoopIterations() throws IOException {
    int connectionCount = 100;
    List<Socket> sockets = new ArrayList<>();
    try (ServerTransport busy = new ServerTransport("busy", 1)) {
      AtomicInteger acceptedCount = new AtomicInteger();
      Function<Connection, ConnectionHandler> acceptor =
          connection -> {
            acceptedCount.incrementAndGet();
            return new EchoHandler(connection);
          };
      int port = busy.listen("127.0.0.1:0", null, connectionCount, acceptor).getPort();
      Scheduler scheduler = busy.getNextScheduler();
      CompletableFuture<Void> allConnected = new CompletableFuture<>();
      AtomicInteger iterationCount = new AtomicInteger();
      scheduler.execute(
          new Runnable() {
            @Override
            public void run() {
              allConnected.join();
              if (acceptedCount.get() < connectionCount) {
                iterationCount.incrementAndGet();
                scheduler.executeAfterInput(this);
              }
            }
          });
      while (sockets.size() < connectionCount) {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
        sockets.getLast().getOutputStream().write(HexFormat.of().parseHex("54444d4b00030003"));
      }
      // The listener itself closes this last one, so it has accepted all the others by then.
      for (int count = 0; count <= ServerTransport.MAX_EXCESS_CONNECTIONS; count++) {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
      }
      sockets.getLast().setSoTimeout((int) TIMEOUT.toMillis());
      assertThat(sockets.getLast().getInputStream().read()).isEqualTo(-1);
      allConnected.complete(null);

      await().atMost(TIMEOUT).until(() -> acceptedCount.get() == connectionCount);
      assertThat(iterationCount).hasValueLessThan(connectionCount / 5);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void aClosedPortFailsTheRequest() {
    listener.close();
    try (ControlClient client = ControlClient.connect(address, TIMEOUT)) {
      assertThatThrownBy(() -> client.runCommand("echo", new byte[0]))
          .hasMessageContaining("Cannot connect to " + address);
    }
  }

  @Test
  void aPortInUseIsReported() {
    assertThatThrownBy(() -> transport.listen(address, EchoHandler::new))
        .hasMessageContaining("Cannot listen on " + address)
        .hasMessageContaining("in use");
  }

  @Test
  void aPausedReaderStopsTheSenderAndThenReceivesEverythingInOrder() {
    long messageCount = 4_000;
    AtomicLong sentCount = new AtomicLong();
    AtomicLong receivedCount = new AtomicLong();
    int port =
        transport
            .listen(
                "127.0.0.1:0",
                connection ->
                    new EchoHandler(connection) {
                      @Override
                      public void onMessage(long requestId, Message message) {
                        onWritable();
                      }

                      @Override
                      public void onWritable() {
                        while (sentCount.get() < messageCount && connection.isWritable(Lane.BULK)) {
                          connection.send(
                              sentCount.getAndIncrement(), new AdminReply(new byte[20_000]));
                        }
                        connection.flush();
                      }
                    })
            .getPort();
    Scheduler scheduler = transport.getNextScheduler();
    Connection client =
        CompletableFuture.supplyAsync(
                () -> {
                  Connection connection =
                      transport.connect(
                          "127.0.0.1:" + port,
                          scheduler,
                          new ConnectionHandler() {
                            @Override
                            public void onMessage(long requestId, Message message) {
                              receivedCount.compareAndSet(requestId, requestId + 1);
                            }

                            @Override
                            public void onClosed(String reason) {}
                          });
                  connection.setReading(false);
                  connection.send(0, new KeepAlive());
                  connection.flush();
                  return connection;
                },
                scheduler)
            .join();

    await()
        .atMost(TIMEOUT)
        .during(Duration.ofMillis(300))
        .until(() -> sentCount.get() > 0 && sentCount.get() < messageCount);
    assertThat(receivedCount).hasValue(0);
    scheduler.execute(() -> client.setReading(true));
    await().atMost(TIMEOUT).until(() -> receivedCount.get() == messageCount);
  }
}
