package dev.tidemark.server;

import static dev.tidemark.server.ScriptedServer.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.base.HeapShare;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.ChangeSummary;
import dev.tidemark.protocol.Message.Changes;
import dev.tidemark.protocol.Message.Ping;
import dev.tidemark.protocol.Message.Pong;
import dev.tidemark.protocol.Message.ReadChanges;
import dev.tidemark.protocol.OidSet;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.ScriptedServer.Client;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads of the change log wait for memory, however many clients request them. */
class CatchUpMemoryTest {
  private static final int CLIENT_COUNT = 400;
  private static final int OID_COUNT = 60_000;
  private static final int OID_STRIDE = 200;

  /** The queue for the change log gets an eighth of the windows. */
  private static final long MAX_READ_BYTES = HeapShare.WINDOWS.getBytes(256 << 20) / 8;

  private final ScriptedServer server = new ScriptedServer(256 << 20, 64 << 10);
  private final Client writer = server.connect();
  private final HistoryPosition start = server.core.getState().getHistoryPosition(writer.watermark);

  @BeforeEach
  void commitBeyondTheTail() {
    writer.call(new AllocateOids(1, (long) OID_COUNT * OID_STRIDE));
    for (long firstIndex = 0; firstIndex < OID_COUNT; firstIndex += 1000) {
      writer.commit(
          LongStream.range(firstIndex, firstIndex + 1000)
              .mapToObj(index -> write(1 + index * OID_STRIDE, Write.CREATE))
              .toArray(Write[]::new));
    }
  }

  @Test
  void returningClientsWaitForTheirSummariesAndReceiveProgress() {
    List<Client> clients = connectWhileReadsAreHeld();
    clients.forEach(client -> client.received.clear());
    server.scheduler.runFor(Duration.ofMillis(250));

    assertThat(clients).allMatch(client -> client.received.getLast() instanceof ChangeSummary);
    releaseReads();
    clients.forEach(this::assertCaughtUp);
  }

  @Test
  void readsOfClosedConnectionsAreDropped() {
    connectWhileReadsAreHeld().forEach(Client::close);
    server.runDueTasks();

    assertThat(runHeldReads()).isZero();
    List<Client> clients = connectWhileReadsAreHeld();
    releaseReads();
    assertCaughtUp(clients.getLast());
  }

  @Test
  void stalledClientsYieldTheirMemoryAndMissNoPart() {
    List<Client> clients = connectWhileReadsAreHeld();
    List<Client> stalledClients = clients.subList(0, CLIENT_COUNT - 1);
    stalledClients.forEach(client -> client.writablePartCount = 2);
    releaseReads();

    assertThat(server.windowPool.getPeakBytes())
        .isLessThan(server.windowPool.getCapacityBytes() / 2);
    assertCaughtUp(clients.getLast());
    for (Client client : stalledClients) {
      assertThat(client.received).noneMatch(Pong.class::isInstance);
      client.writablePartCount = Integer.MAX_VALUE;
      client.setWritable(true);
    }
    stalledClients.forEach(this::assertCaughtUp);
  }

  @Test
  void changeReadsWaitForTheSocketAndForMemory() {
    server.heldCatchUpTasks = new ArrayDeque<>();
    List<Client> clients = Stream.generate(server::connect).limit(20).toList();
    for (Client client : clients) {
      client.setWritable(false);
      LongStream.range(0, 10).forEach(_ -> client.submit(new ReadChanges(start.tid())));
    }

    assertThat(server.heldCatchUpTasks).isEmpty();
    clients.forEach(client -> client.setWritable(true));

    releaseReads();
    assertThat(clients)
        .flatMap(client -> client.received)
        .filteredOn(Changes.class::isInstance)
        .hasSize(200);
  }

  private List<Client> connectWhileReadsAreHeld() {
    server.changeLog.compact(writer.watermark, 0);
    server.heldCatchUpTasks = new ArrayDeque<>();
    List<Client> clients =
        Stream.generate(() -> server.connectAt(start)).limit(CLIENT_COUNT).toList();
    clients.forEach(client -> client.submit(new Ping(0, start.tid(), Long.MAX_VALUE, true)));
    return clients;
  }

  /** Runs the held tasks ahead of the event loop, and returns the most bytes that they declared. */
  private long runHeldReads() {
    long peakBytes = 0;
    while (!server.heldCatchUpTasks.isEmpty()) {
      while (!server.heldCatchUpTasks.isEmpty()) {
        server.heldCatchUpTasks.remove().run();
      }
      peakBytes = Math.max(peakBytes, server.core.getReadBytesInFlight());
      server.runDueTasks();
    }
    return peakBytes;
  }

  private void releaseReads() {
    assertThat(runHeldReads()).isBetween(1L, MAX_READ_BYTES);
    server.heldCatchUpTasks = null;
  }

  private void assertCaughtUp(Client client) {
    OidSet oids = new OidSet();
    for (Message message : client.received) {
      if (message instanceof ChangeSummary part) {
        oids.addPart(part.oids());
      }
    }
    assertThat(oids.getCount()).isEqualTo(OID_COUNT);
    assertThat(client.watermark).isEqualTo(writer.watermark);
    assertThat(client.received).last().isInstanceOf(Pong.class);
  }
}
