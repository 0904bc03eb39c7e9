package dev.tidemark.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AdminReply;
import dev.tidemark.protocol.Message.AdminRequest;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.control.ControlClient;
import java.net.InetAddress;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Connections on loopback, which the check sees under the addresses of other hosts. */
class DatabaseCheckTest {
  private static final UUID DATABASE_ID = new UUID(1, 1);
  private static final String SERVER_HOST = "192.0.2.1";
  private static final String OTHER_HOST = "192.0.2.2";
  private static final byte[] BODY = {7};

  private final ServerTransport transport = new ServerTransport("test", 1);

  @AfterEach
  void closeTransport() {
    transport.close();
  }

  @Test
  void otherHostMustNameTheDatabase() {
    assertThatThrownBy(() -> callServer(OTHER_HOST, null)).hasMessageContaining("ID@host:port");
    assertThat(callServer(OTHER_HOST, DATABASE_ID)).isEqualTo(BODY);
  }

  @Test
  void ownHostNeedsNoName() {
    assertThat(callServer("127.0.0.1", null)).isEqualTo(BODY);
    assertThat(callServer(SERVER_HOST, null)).isEqualTo(BODY);
  }

  @Test
  void anotherDatabaseIsRefusedOnTheOwnHostToo() {
    assertThatThrownBy(() -> callServer("127.0.0.1", new UUID(2, 2)))
        .hasMessageContaining("belongs to database " + DATABASE_ID);
  }

  private byte[] callServer(String clientHost, UUID databaseId) {
    PortAccess access = new PortAccess(DATABASE_ID, null, /* insecure= */ true);
    SocketListener listener =
        transport.listen(
            "127.0.0.1:0",
            connection ->
                access.addDatabaseCheck(
                    connection,
                    InetAddress.ofLiteral(SERVER_HOST),
                    InetAddress.ofLiteral(clientHost),
                    new EchoHandler(connection)));
    String address = "127.0.0.1:" + listener.getPort();
    try (ControlClient client =
        ControlClient.connect(address, databaseId, null, null, Duration.ofMinutes(1))) {
      return client.runCommand("echo", BODY);
    }
  }

  private record EchoHandler(Connection connection) implements ConnectionHandler {
    @Override
    public void onMessage(long requestId, Message message) {
      if (message instanceof AdminRequest request) {
        connection.send(requestId, new AdminReply(request.body()));
        connection.flush();
      }
    }

    @Override
    public void onClosed(String reason) {}
  }
}
