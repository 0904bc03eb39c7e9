package dev.tidemark.server.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AdminReply;
import dev.tidemark.protocol.Message.AdminRequest;
import dev.tidemark.protocol.Mutation.Delete;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.protocol.Version;
import dev.tidemark.replication.Member;
import dev.tidemark.server.TestStores;
import dev.tidemark.server.state.DataEnd;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.segment.SegmentObjectStore;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import dev.tidemark.transport.socket.ServerTransport;
import dev.tidemark.transport.socket.SocketListener;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repairs of a record in a real store, from peers that are late, ahead, slow or damaged. */
class PeerRepairTest {
  private static final long OID = 7;
  private static final byte[] ENVELOPE = Envelope.encode(new byte[] {1, 2, 3}, new long[0]);
  private static final List<Member> PEERS =
      List.of(new Member(1, "a", "b", true), new Member(2, "c", "d", true));

  @TempDir Path directory;
  private final ObjectStore peerStore = TestStores.openStore();
  private final AtomicInteger requestCount = new AtomicInteger();
  private ReplicatedState peerState = ReplicatedState.createEmpty(new UUID(1, 2));
  private ObjectStore store;

  @BeforeEach
  void createDamagedStore() throws IOException {
    List<WholeVersion> writes = List.of(new Put(OID, ENVELOPE));
    peerStore.apply(10, writes);
    try (ObjectStore intactStore = SegmentObjectStore.open(directory)) {
      intactStore.apply(10, writes);
      intactStore.sync();
    }
    Files.write(directory.resolve("00000001.segment"), new byte[100]);
    store = SegmentObjectStore.open(directory);
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {20, Version.OPEN - 1})
  void peerNeedsOnlyTheCommitOfTheDamagedVersion(long snapshotTid) {
    store.apply(20, List.of(new Put(8, ENVELOPE)));

    assertThat(loadVersion(this::answerRequest, snapshotTid).envelope()).isEqualTo(ENVELOPE);
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void peerSuppliesCurrentVersionThatStartsBelowItsHorizon() {
    advancePeerHorizon();

    assertThat(loadVersion(this::answerRequest, 10).envelope()).isEqualTo(ENVELOPE);
  }

  @Test
  void peerRefusesVersionThatEndedBelowItsHorizon() {
    peerStore.apply(20, List.of(new Delete(OID)));
    advancePeerHorizon();

    assertThatThrownBy(() -> loadVersion(this::answerRequest, 10))
        .isInstanceOf(DamagedRecordException.class)
        .hasMessageContaining("ended below the horizon");
    assertThat(requestCount).hasValue(PEERS.size());
  }

  @Test
  void waitsUntilPeerKnowsTheEndOfSupersededVersion() {
    List<WholeVersion> delete = List.of(new Delete(OID));
    store.apply(20, delete);
    RepairSource source =
        (peer, request, expectedBytes) -> {
          if (requestCount.get() == 4) {
            peerStore.apply(20, delete);
          }
          return answerRequest(peer, request, expectedBytes);
        };

    assertThat(loadVersion(source, 15))
        .usingRecursiveComparison()
        .isEqualTo(new Version(OID, 10, 20, ENVELOPE));
  }

  @Test
  void asksUnavailablePeerAgain() {
    RepairSource source =
        (peer, request, expectedBytes) -> {
          if (peer.id() == 1 || requestCount.incrementAndGet() < 3) {
            throw new ControlException(
                peer.id() == 1 ? ErrorCode.DAMAGED_RECORD : ErrorCode.UNAVAILABLE, "injected");
          }
          return answerRequest(peer, request, expectedBytes);
        };

    assertThat(loadVersion(source, 10).envelope()).isEqualTo(ENVELOPE);
  }

  /** Bug 542. */
  @Test
  void asksSilentPeerLast() {
    PeerRetries retries = new PeerRetries();
    List<Integer> askedIds = new ArrayList<>();
    Function<Member, Version> request =
        peer -> {
          askedIds.add(peer.id());
          if (peer.id() == 1) {
            throw new ControlException(ErrorCode.UNAVAILABLE, "silent");
          }
          return peerStore.load(OID, 10);
        };

    for (int index = 0; index < 3; index++) {
      assertThat(retries.askPeers(PEERS, request, new StringBuilder())).isNotNull();
    }

    assertThat(askedIds).containsExactly(1, 2, 2, 2);
  }

  @Test
  void waitsOnlyOnceForPeerThatStaysDown() {
    PeerOutages outages = new PeerOutages();

    assertThat(outages.recordFailure(1, 0)).isTrue();
    assertThat(outages.recordFailure(1, PeerOutages.TIMEOUT_NANOS)).isFalse();
    assertThat(outages.recordFailure(1, 2 * PeerOutages.TIMEOUT_NANOS)).isFalse();
    outages.recordAnswer(1);
    assertThat(outages.recordFailure(1, 3 * PeerOutages.TIMEOUT_NANOS)).isTrue();
    assertThat(outages.recordFailure(1, TimeUnit.HOURS.toNanos(1))).isTrue();
  }

  @Test
  void largeRecordMayTakeLongerThanTheBaseTimeout() {
    try (ServerTransport transport = new ServerTransport("slow-peer", 1, false, _ -> {});
        SocketListener listener = transport.listen("127.0.0.1:0", null, 100, SlowPeer::new);
        RemoteRepairSource remoteSource =
            new RemoteRepairSource(
                timeout ->
                    new PeerConnections(
                        _ -> ControlClient.connect("127.0.0.1:" + listener.getPort(), timeout)))) {
      RepairSource source =
          (peer, request, _) -> remoteSource.fetchVersion(peer, request, 40 << 20);

      assertThat(loadVersion(source, 10).envelope()).isEqualTo(ENVELOPE);
    }
  }

  @Test
  void peerThatFallsSilentDuringALargeRequestCostsOnlyTheBaseTimeout() {
    AtomicBoolean paused = new AtomicBoolean();
    try (ServerTransport transport = new ServerTransport("paused-peer", 1, false, _ -> {});
        SocketListener listener =
            transport.listen(
                "127.0.0.1:0", null, 100, connection -> new PausingPeer(connection, paused));
        RemoteRepairSource source =
            new RemoteRepairSource(
                timeout ->
                    new PeerConnections(
                        _ -> ControlClient.connect("127.0.0.1:" + listener.getPort(), timeout)))) {
      assertThatThrownBy(
              () -> source.fetchVersion(PEERS.getFirst(), new RepairRequest(OID, 1, 1), 40 << 20))
          .hasMessageContaining("no reply within 1000 ms");
    }
  }

  /** Answers nothing from its first request for a record on. */
  private record PausingPeer(Connection connection, AtomicBoolean paused)
      implements ConnectionHandler {
    @Override
    public void onMessage(long requestId, Message message) {
      if (message instanceof AdminRequest request) {
        paused.compareAndSet(false, request.command().equals(RepairRequest.COMMAND));
        if (!paused.get()) {
          connection.send(requestId, new AdminReply(new byte[0]));
          connection.flush();
        }
      }
    }

    @Override
    public void onClosed(String reason) {}
  }

  /** Delays each record by the time of its transfer over a slow link. */
  private record SlowPeer(Connection connection) implements ConnectionHandler {
    @Override
    public void onMessage(long requestId, Message message) {
      if (message instanceof AdminRequest request) {
        long delayMillis = request.command().equals(RepairRequest.COMMAND) ? 1500 : 0;
        byte[] body = RepairRequest.encodeReply(new Version(OID, 10, Version.OPEN, ENVELOPE));
        connection
            .getScheduler()
            .schedule(
                TimeUnit.MILLISECONDS.toNanos(delayMillis),
                () -> {
                  connection.send(requestId, new AdminReply(body));
                  connection.flush();
                });
      }
    }

    @Override
    public void onClosed(String reason) {}
  }

  @Test
  void copyKeepsDamagedRecordOnlyIfQuorumLacksIt() {
    Member receiver = new Member(3, "e", "f", true);
    RepairSource source =
        (peer, _, _) -> {
          if (peer.equals(PEERS.getLast())) {
            Thread.currentThread().interrupt(); // Ends the retries before their timeout.
            throw new ControlException(ErrorCode.UNAVAILABLE, "silent");
          }
          throw new ControlException(ErrorCode.DAMAGED_RECORD, "damaged");
        };
    QuorumVersionFinder unverified =
        new QuorumVersionFinder(source, receiver, new CopyPeers(PEERS, true, false, _ -> true));
    QuorumVersionFinder verified =
        new QuorumVersionFinder(source, receiver, new CopyPeers(PEERS, true, true, _ -> true));
    RepairRequest request = new RepairRequest(OID, 1, 1);

    try {
      assertThatThrownBy(() -> unverified.findVersion(request))
          .hasMessageContaining("waits for a silent voter");
      var _ = Thread.interrupted();
      assertThat(verified.findVersion(request)).isNull();
    } finally {
      var _ = Thread.interrupted();
    }
  }

  private void advancePeerHorizon() {
    peerState =
        peerState.createSuccessor(
            new DataEnd(20, 20, 20, 9, Instant.EPOCH), new UUID(3, 4), Instant.EPOCH);
    assertThat(peerState.getHorizonTid()).isGreaterThan(20);
  }

  private Version loadVersion(RepairSource source, long snapshotTid) {
    return new RepairingStore(store, source, () -> PEERS, () -> {}).load(OID, snapshotTid);
  }

  private Version answerRequest(Member unusedPeer, RepairRequest request, long unusedBytes) {
    requestCount.incrementAndGet();
    return RepairRequest.decodeRequest(request.encodeRequest())
        .readVersion(peerStore, () -> peerState);
  }
}
