package dev.tidemark.replication.microraft.peer;

import static dev.tidemark.replication.LogCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.peer.PeerMessage.VoteRequest;
import dev.tidemark.testing.FreePorts;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A listening server, and a socket that plays the peer. */
class PeerNetworkTest implements PeerNetwork.Handler {
  private static final ByteBufAllocator ALLOCATOR = UnpooledByteBufAllocator.DEFAULT;
  private static final Member SELF = new Member(0, "client:1", "peer:1", true);
  private static final PeerMessage REQUEST =
      new VoteRequest(3, false, true, 2, 17, 71, 72, 73, 16, true);
  private static final PeerMessage REPLY =
      new PeerMessage.VoteReply(3, false, true, 0, 0, true, 16);
  private static final long PROCESS_ID = 7;

  private final UUID databaseId = UUID.randomUUID();
  private final Semaphore partialRequests = new Semaphore(0);
  private NettyPeerTransport transport;
  private final List<PeerMessage> received = new CopyOnWriteArrayList<>();
  private ServerSocket peerListener;
  private Member peerMember;
  private InetSocketAddress address;
  private Socket socket;

  @BeforeEach
  void connect() throws IOException {
    peerListener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    peerListener.setSoTimeout(30_000);
    peerMember = new Member(1, "client:2", "127.0.0.1:" + peerListener.getLocalPort(), true);
    address = new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.findPort());
    LogSettings settings =
        new LogSettings(
            Path.of("unused"),
            databaseId,
            0,
            List.of(SELF),
            address,
            Duration.ofMinutes(1),
            0,
            false,
            null);
    transport = new NettyPeerTransport(settings);
    new PeerNetwork(settings, transport, transport, this).listen();
    socket = new Socket(address.getAddress(), address.getPort());
    socket.setSoTimeout(30_000);
  }

  @AfterEach
  void disconnect() throws IOException {
    socket.close();
    peerListener.close();
    transport.close();
  }

  @Test
  void failedBindNamesTheAddress() {
    assertThatThrownBy(() -> transport.listen(() -> null))
        .isInstanceOf(BindException.class)
        .hasMessageStartingWith("Cannot listen on localhost:" + address.getPort());
  }

  @Test
  void deliversVoteRequestOnceItsSenderAnswersAtItsAddress() throws IOException {
    sendFrames(encodeHello(databaseId, peerMember), encodeRequest());
    try (Socket confirmation = peerListener.accept()) {
      assertThat(received).isEmpty();
      confirmation.getOutputStream().write(copyAndRelease(encodeHello(databaseId, peerMember)));
      waitUntil("the request arrives", () -> received.equals(List.of(REQUEST)));
    }
  }

  @Test
  void ignoresVoteRequestOfCloneThatStatesTheMembersAddress() throws IOException {
    sendFrames(encodeCloneHello(), encodeRequest());
    try (Socket confirmation = peerListener.accept()) {
      confirmation.getOutputStream().write(copyAndRelease(encodeHello(databaseId, peerMember)));
      confirmation
          .getOutputStream()
          .write(copyAndRelease(PeerCodec.encodeMessage(ALLOCATOR, REPLY)));
      waitUntil("the member's reply arrives", () -> received.contains(REPLY));
      assertThat(received).containsExactly(REPLY);
    }
  }

  @Test
  void reportsPartOfAMessageAsASignOfLife() throws IOException {
    sendFrames(encodeHello(databaseId, peerMember));
    byte[] frame = copyAndRelease(PeerCodec.encodeMessage(ALLOCATOR, REPLY));
    waitUntil(
        "a part is reported",
        () -> {
          socket.getOutputStream().write(frame, 0, 10);
          boolean reported = isPartialRequestReported();
          socket.getOutputStream().write(frame, 10, frame.length - 10);
          return reported;
        });
    waitUntil("the message arrives", () -> received.contains(REPLY));
  }

  /** A part that arrives together with the hello is not reported, so the caller tries again. */
  private boolean isPartialRequestReported() throws InterruptedException {
    return partialRequests.tryAcquire(200, TimeUnit.MILLISECONDS);
  }

  @Override
  public void onPartialRequest(Member sender) {
    partialRequests.release();
  }

  @Test
  void cloneDoesNotDisplaceTheMembersConnection() throws IOException {
    sendFrames(encodeHello(databaseId, peerMember), PeerCodec.encodeMessage(ALLOCATOR, REPLY));
    waitUntil("the first message arrives", () -> received.size() == 1);
    try (Socket clone = new Socket(address.getAddress(), address.getPort())) {
      clone.setSoTimeout(30_000);
      clone.getOutputStream().write(copyAndRelease(encodeCloneHello()));
      assertThat(clone.getInputStream().readAllBytes())
          .isEqualTo(copyAndRelease(encodeHello(databaseId, SELF)));
    }
    sendFrames(PeerCodec.encodeMessage(ALLOCATOR, REPLY));
    waitUntil("the second message arrives", () -> received.size() == 2);
  }

  @Test
  void excessSilentConnectionsCloseTheOldestOfThemButNoMember() throws IOException {
    sendFrames(encodeHello(databaseId, peerMember), PeerCodec.encodeMessage(ALLOCATOR, REPLY));
    waitUntil("the first message arrives", () -> received.size() == 1);
    List<Socket> silentSockets = new CopyOnWriteArrayList<>();
    try {
      while (silentSockets.size() <= SilentConnections.MAX_COUNT) {
        silentSockets.add(new Socket(address.getAddress(), address.getPort()));
      }
      silentSockets.getFirst().setSoTimeout(30_000);
      assertThat(silentSockets.getFirst().getInputStream().readAllBytes())
          .isEqualTo(copyAndRelease(encodeHello(databaseId, SELF)));
    } finally {
      for (Socket silent : silentSockets) {
        silent.close();
      }
    }
    sendFrames(PeerCodec.encodeMessage(ALLOCATOR, REPLY));
    waitUntil("the second message arrives", () -> received.size() == 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void refusesServerOfAnEarlierProtocol(int version) throws IOException {
    ByteBuf hello = encodeHello(databaseId, peerMember).setInt(12, version);
    CRC32C checksum = new CRC32C();
    checksum.update(hello.nioBuffer(8, hello.writerIndex() - 8));
    hello.setInt(4, (int) checksum.getValue());
    assertThatThrownBy(() -> PeerCodec.decodeHello(hello.skipBytes(4), databaseId))
        .hasMessageContainingAll(version + ", and this program", "Upgrade the remote end");
    hello.release();
  }

  @Test
  void refusesServerOfAnotherCluster() throws IOException {
    assertRefused(encodeHello(UUID.randomUUID(), peerMember), encodeRequest());
  }

  @Test
  void connectionForAnotherMemberDoesNotDisplaceTheMembersConnection() throws IOException {
    sendFrames(encodeHello(databaseId, peerMember), PeerCodec.encodeMessage(ALLOCATOR, REPLY));
    waitUntil("the first message arrives", () -> received.size() == 1);
    Hello hello = new Hello(peerMember, PROCESS_ID, 1, List.of(SELF, peerMember));
    Member dead = new Member(2, "client:3", "peer:3", true);
    try (Socket misdirected = new Socket(address.getAddress(), address.getPort())) {
      misdirected.setSoTimeout(30_000);
      misdirected
          .getOutputStream()
          .write(copyAndRelease(PeerCodec.encodeHello(ALLOCATOR, databaseId, hello, dead)));
      assertThat(misdirected.getInputStream().readAllBytes())
          .isEqualTo(copyAndRelease(encodeHello(databaseId, SELF)));
    }
    sendFrames(PeerCodec.encodeMessage(ALLOCATOR, REPLY));
    waitUntil("the second message arrives", () -> received.size() == 2);
  }

  @Test
  void refusesServerWithItsOwnId() throws IOException {
    assertRefused(encodeHello(databaseId, SELF), encodeRequest());
  }

  @Test
  void refusesMemberAtAnotherAddress() throws IOException {
    Member clone = new Member(peerMember.id(), "client:3", "peer:3", true);
    assertRefused(encodeHello(databaseId, clone), encodeRequest());
  }

  @Test
  void refusesServerOutsideTheMembership() throws IOException {
    Member removed = new Member(2, "client:3", "peer:3", true);
    assertRefused(encodeHello(databaseId, removed), encodeRequest());
  }

  @Test
  void refusesMessageWithoutHello() throws IOException {
    assertRefused(encodeRequest(), encodeRequest());
  }

  @Test
  void refusesDamagedFrameAndAllThatFollow() throws IOException {
    assertRefused(
        encodeHello(databaseId, peerMember), encodeRequest().setByte(12, 99), encodeRequest());
  }

  @Test
  void refusesOversizedFrame() throws IOException {
    assertRefused(Unpooled.buffer().writeInt(1 << 30).writeInt(0));
  }

  private void assertRefused(ByteBuf... frames) throws IOException {
    sendFrames(frames);
    assertThat(socket.getInputStream().readAllBytes())
        .isEqualTo(copyAndRelease(encodeHello(databaseId, SELF)));
    assertThat(received).isEmpty();
  }

  private void sendFrames(ByteBuf... frames) throws IOException {
    socket.getOutputStream().write(copyAndRelease(Unpooled.wrappedBuffer(frames)));
  }

  private static byte[] copyAndRelease(ByteBuf buffer) {
    byte[] bytes = ByteBufUtil.getBytes(buffer);
    buffer.release();
    return bytes;
  }

  private ByteBuf encodeHello(UUID id, Member sender) {
    return PeerCodec.encodeHello(
        ALLOCATOR, id, new Hello(sender, PROCESS_ID, 1, List.of(SELF, peerMember)), null);
  }

  private ByteBuf encodeCloneHello() {
    return PeerCodec.encodeHello(
        ALLOCATOR,
        databaseId,
        new Hello(peerMember, PROCESS_ID + 1, 1, List.of(SELF, peerMember)),
        null);
  }

  private static ByteBuf encodeRequest() {
    return PeerCodec.encodeMessage(ALLOCATOR, REQUEST);
  }

  @Override
  public void onMessage(Member sender, PeerMessage message) {
    received.add(message);
  }

  @Override
  public long getVoteTimeoutNanos() {
    return 0;
  }

  @Override
  public void onReadComplete() {}

  @Override
  public void onConnected(int memberId) {}

  @Override
  public void onRequesterLost(int memberId) {}

  @Override
  public Hello getHello() {
    return new Hello(SELF, PROCESS_ID, 1, List.of(SELF, peerMember));
  }

  @Override
  public boolean acceptsPeer(Hello peer) {
    return getHello().acceptsPeer(peer);
  }
}
