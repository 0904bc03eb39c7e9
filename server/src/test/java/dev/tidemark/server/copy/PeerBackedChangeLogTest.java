package dev.tidemark.server.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AdminReply;
import dev.tidemark.protocol.Message.AdminRequest;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.replication.Member;
import dev.tidemark.server.TestStores;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.copy.PeerBackedChangeLog.BatchReply;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import dev.tidemark.transport.socket.ServerTransport;
import dev.tidemark.transport.socket.SocketListener;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class PeerBackedChangeLogTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Message BATCH =
      new AdminReply(Json.encode(new BatchReply(new Invalidations(8, 16, new byte[0]))));

  private final AtomicInteger requestCount = new AtomicInteger();
  private volatile CompletableFuture<Message> nextReply = new CompletableFuture<>();

  private volatile Duration replyDelay = Duration.ZERO;

  @Test
  void silentPeerBlocksNoCallerAndIsUsedOnceItAnswers() {
    runWithPeer(
        log -> {
          assertThat(
                  CompletableFuture.runAsync(
                      () -> assertReadFails(log), Thread::startVirtualThread))
              .succeedsWithin(TIMEOUT.dividedBy(2));
          nextReply.complete(BATCH);
          waitForBatch(log);
        });
  }

  @Test
  void slowPeerSuppliesItsBatch() {
    replyDelay = Duration.ofMillis(600);
    nextReply.complete(BATCH);
    runWithPeer(PeerBackedChangeLogTest::waitForBatch);
  }

  @Test
  void failedPeerGetsOneProbeAndIsUsedOnceItAnswers() {
    runWithPeer(
        log -> {
          replyDelay = Duration.ofSeconds(1);
          nextReply.complete(new Refused(ErrorCode.OVERLOADED, "slow"));
          assertReadFails(log);
          await().atMost(TIMEOUT).until(() -> requestCount.get() == 1);

          replyDelay = Duration.ZERO;
          nextReply = new CompletableFuture<>();
          assertReadFails(log);
          await().atMost(TIMEOUT).until(() -> requestCount.get() == 2);
          assertReadFails(log);
          assertThat(requestCount).hasValue(2);

          nextReply.complete(BATCH);
          waitForBatch(log);
        });
  }

  @Test
  void fastPeerIsPreferredToASlowPeer() {
    replyDelay = Duration.ofMillis(200);
    nextReply.complete(BATCH);
    try (ServerTransport transport = new ServerTransport("peers", 1, false, _ -> {});
        SocketListener slowListener =
            transport.listen("127.0.0.1:0", null, 100, this::createHandler);
        SocketListener fastListener =
            transport.listen(
                "127.0.0.1:0", null, 100, PeerBackedChangeLogTest::createImmediateHandler);
        PeerConnections connections =
            new PeerConnections(address -> ControlClient.connect(address, TIMEOUT))) {
      List<Member> peers =
          List.of(
              new Member(1, "127.0.0.1:" + slowListener.getPort(), "slow", true),
              new Member(2, "127.0.0.1:" + fastListener.getPort(), "fast", true));
      ChangeLog log =
          new PeerBackedChangeLog(TestStores.openChangeLog(16), connections, () -> peers);
      for (int index = 0; index < 8; index++) {
        waitForBatch(log);
      }

      assertThat(requestCount.get()).as("requests sent to the slow peer").isLessThan(3);
    }
  }

  private static ConnectionHandler createImmediateHandler(Connection connection) {
    return new ConnectionHandler() {
      @Override
      public void onMessage(long requestId, Message message) {
        if (message instanceof AdminRequest) {
          connection.send(requestId, BATCH);
          connection.flush();
        }
      }

      @Override
      public void onClosed(String reason) {}
    };
  }

  private void runWithPeer(Consumer<ChangeLog> action) {
    try (ServerTransport transport = new ServerTransport("peer", 1, false, _ -> {});
        SocketListener listener = transport.listen("127.0.0.1:0", null, 100, this::createHandler);
        PeerConnections connections =
            new PeerConnections(address -> ControlClient.connect(address, TIMEOUT))) {
      Member peer = new Member(1, "127.0.0.1:" + listener.getPort(), "peer", true);
      action.accept(
          new PeerBackedChangeLog(TestStores.openChangeLog(16), connections, () -> List.of(peer)));
    }
  }

  private static void waitForBatch(ChangeLog log) {
    await()
        .atMost(TIMEOUT)
        .ignoreException(ControlException.class)
        .until(() -> log.readFromPeers(8, 16, 1).lastTid() == 16);
  }

  private static void assertReadFails(ChangeLog log) {
    assertThatThrownBy(() -> log.readFromPeers(8, 16, 1)).isInstanceOf(ControlException.class);
  }

  private ConnectionHandler createHandler(Connection connection) {
    return new ConnectionHandler() {
      @Override
      public void onMessage(long requestId, Message message) {
        if (message instanceof AdminRequest) {
          var _ =
              nextReply.thenAcceptAsync(
                  reply -> {
                    connection.send(requestId, reply);
                    connection.flush();
                  },
                  task ->
                      connection
                          .getScheduler()
                          .execute(
                              () ->
                                  connection.getScheduler().schedule(replyDelay.toNanos(), task)));
          requestCount.incrementAndGet();
        }
      }

      @Override
      public void onClosed(String reason) {}
    };
  }
}
