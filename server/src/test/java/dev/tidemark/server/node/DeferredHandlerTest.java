package dev.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.socket.ServerTransport;
import dev.tidemark.transport.socket.SocketListener;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class DeferredHandlerTest {
  private record Receiver(CompletableFuture<Message> received) implements ConnectionHandler {
    @Override
    public void onMessage(long requestId, Message message) {
      received.complete(message);
    }

    @Override
    public void onClosed(String reason) {
      received.completeExceptionally(new IllegalStateException(reason));
    }
  }

  @Test
  void helloSentDuringRecoveryIsDeliveredAfterIt() throws Exception {
    var acceptor = new CompletableFuture<Function<Connection, ConnectionHandler>>();
    var accepted = new CompletableFuture<Connection>();
    var received = new CompletableFuture<Message>();
    Hello hello = new Hello("early", null);
    try (ServerTransport transport = new ServerTransport("deferred-test", 2);
        SocketListener listener =
            transport.listen(
                "127.0.0.1:0",
                connection -> {
                  ConnectionHandler handler = DeferredHandler.accept(connection, acceptor);
                  accepted.complete(connection);
                  return handler;
                })) {
      Scheduler scheduler = transport.getNextScheduler();
      scheduler.execute(
          () -> {
            Connection client =
                transport.connect(
                    "127.0.0.1:" + listener.getPort(),
                    scheduler,
                    new Receiver(new CompletableFuture<>()));
            client.send(0, hello);
            client.flush();
          });
      accepted.get(1, TimeUnit.MINUTES);

      acceptor.complete(_ -> new Receiver(received));

      assertThat(received.get(1, TimeUnit.MINUTES)).isEqualTo(hello);
    }
  }
}
