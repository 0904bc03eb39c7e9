package dev.tidemark.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.ControlHello;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.socket.SocketTransport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Objects of the largest size, on a server whose heap holds only a few of them. */
@StartsProcesses
class LargeObjectsTest {
  private static final int READER_COUNT = 20;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readersThatDoNotReceiveCannotExhaustTheHeap(boolean oldVersion) {
    byte[] data = new byte[Limits.MAX_OBJECT_BYTES];
    new SplittableRandom(1).nextBytes(data);
    try (LocalCluster cluster =
            LocalCluster.builder(directory)
                .serverCount(1)
                .jvmOptions(_ -> List.of("-Xmx512m", "-XX:+ExitOnOutOfMemoryError"))
                .create()
                .start();
        TidemarkClient client =
            TidemarkClient.builder()
                .servers(cluster.getServers())
                .inMemoryCache()
                .cacheSizeBytes(1 << 20)
                .unavailableTimeout(TIMEOUT)
                .commitTimeout(TIMEOUT)
                .connect()) {
      long oid = client.run(transaction -> transaction.create(data));
      long largeTid = client.getLastTid();
      if (oldVersion) {
        client.begin().store(oid, new byte[1]).commit();
      }
      long smallOid =
          client.run(
              transaction -> {
                transaction.setCacheAdmission(false);
                return transaction.create(new byte[1]);
              });

      try (SocketTransport transport = new SocketTransport("stopped-readers", 1)) {
        for (int count = 0; count < READER_COUNT; count++) {
          requestWithoutReading(transport, cluster, new Load(largeTid, new long[] {oid}));
        }
        assertThat(client.<byte[]>read(transaction -> transaction.load(smallOid))).hasSize(1);
      }

      // Readers that have stopped delay no other reader of a large object.
      try (SocketTransport transport = new SocketTransport("stopped-readers", 1);
          TidemarkClient waitingClient =
              TidemarkClient.builder()
                  .servers(cluster.getServers())
                  .inMemoryCache()
                  .unavailableTimeout(Duration.ofSeconds(45))
                  .connect()) {
        for (int count = 0; count < 4; count++) {
          requestWithoutReading(transport, cluster, new Load(largeTid, new long[] {oid}));
        }
        try (var transaction = waitingClient.beginAt(largeTid)) {
          assertThat(transaction.load(oid).length).isEqualTo(data.length);
        }
      }

      try (var transaction = client.beginAt(largeTid)) {
        assertThat(Arrays.equals(transaction.load(oid), data)).isTrue();
      }
    }
  }

  /** Returns once the server has received {@code load}, and reads no further. */
  private static void requestWithoutReading(
      SocketTransport transport, LocalCluster cluster, Load load) {
    Scheduler scheduler = transport.createScheduler();
    CompletableFuture<Connection> opened = new CompletableFuture<>();
    CompletableFuture<Message> received = new CompletableFuture<>();
    ConnectionHandler handler =
        new ConnectionHandler() {
          @Override
          public void onMessage(long requestId, Message message) {
            opened.join().setReading(false);
            received.complete(message);
          }

          @Override
          public void onClosed(String reason) {
            received.completeExceptionally(new IllegalStateException(reason));
          }
        };
    scheduler.execute(
        () -> {
          Connection connection = transport.connect(cluster.getServers(), scheduler, handler);
          opened.complete(connection);
          connection.send(0, new ControlHello("stopped reader", null));
          connection.send(1, load);
          // An invalid request is refused at once.
          connection.send(2, new Load(0, new long[0]));
          connection.flush();
        });
    assertThat(received).succeedsWithin(TIMEOUT);
  }
}
