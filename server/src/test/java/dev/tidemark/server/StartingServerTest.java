package dev.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Message.Goodbye;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.protocol.Message.KeepAlive;
import dev.tidemark.protocol.Message.Welcome;
import dev.tidemark.transport.tls.Role;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Clients that return before the election keep their connections, for a limited time. */
class StartingServerTest {
  private final ScriptedServer server = ScriptedServer.createWithoutQuorum();

  @Test
  void clientWaitsForTheFirstQuorumAndIsThenWelcomed() {
    server.scheduler.runFor(Duration.ofSeconds(3));
    ScriptedServer.Client client = connectPreferringClient();
    server.scheduler.runFor(Duration.ofSeconds(2));
    assertThat(client.received).isNotEmpty().hasOnlyElementsOfType(KeepAlive.class);

    server.setCommitting(true);
    server.scheduler.runFor(Duration.ofSeconds(1));

    assertThat(client.received).anyMatch(Welcome.class::isInstance);
    assertThat(client.received).noneMatch(Goodbye.class::isInstance);
  }

  @Test
  void serverThatFindsNoQuorumRefusesClients() {
    ScriptedServer.Client waiting = connectPreferringClient();
    server.scheduler.runFor(Duration.ofSeconds(11));

    assertThat(waiting.received).last().isInstanceOf(Goodbye.class);
    assertThat(connectPreferringClient().received).hasExactlyElementsOfTypes(Goodbye.class);
  }

  @Test
  void anyClientWaitsAfterATlsHandshake() {
    server.scheduler.runFor(Duration.ofSeconds(3));
    ScriptedServer.Client client =
        server.new Client(new Hello("test", null), Role.WRITE, "name", "key");
    server.scheduler.runFor(Duration.ofSeconds(2));

    assertThat(client.received).isNotEmpty().hasOnlyElementsOfType(KeepAlive.class);
  }

  @Test
  void clientsThatPreferAnotherServerDoNotGather() {
    ScriptedServer.Client early = server.connect();
    server.scheduler.runFor(Duration.ofSeconds(3));

    assertThat(early.received).last().isInstanceOf(Goodbye.class);
    assertThat(server.connect().received).hasExactlyElementsOfTypes(Goodbye.class);
  }

  @Test
  void serverThatLosesItsQuorumSoonAfterItsStartRefusesClients() {
    server.setCommitting(true);
    server.scheduler.runFor(Duration.ofSeconds(1));
    server.setCommitting(false);
    server.scheduler.runFor(Duration.ofSeconds(3));

    assertThat(connectPreferringClient().received).hasExactlyElementsOfTypes(Goodbye.class);
  }

  private ScriptedServer.Client connectPreferringClient() {
    return server.new Client(new Hello("test", null, "", "", null, true), Role.WRITE);
  }
}
