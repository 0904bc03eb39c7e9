package dev.tidemark.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AdminReply;
import dev.tidemark.protocol.Message.AdminRequest;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.wire.ByteBuffers;
import dev.tidemark.protocol.wire.FrameReader;
import dev.tidemark.protocol.wire.FrameWriter;
import dev.tidemark.protocol.wire.Frames;
import dev.tidemark.protocol.wire.Preamble;
import dev.tidemark.protocol.wire.ReassemblyBudget;
import dev.tidemark.testing.ExpectedFailure;
import dev.tidemark.transport.ConnectionHandler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Connections that echo 40 KB over in-memory sockets, within a budget of 1 MiB. */
class BufferBudgetTest {
  private final BufferBudget budget = new BufferBudget(1 << 20, new SharedArrays());
  private final Random random = new Random(1);
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private long nowNanos;
  private final Scheduler scheduler =
      new Scheduler() {
        @Override
        public long getNanos() {
          return nowNanos;
        }

        @Override
        public void execute(Runnable task) {
          tasks.add(task);
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
          if (delayNanos < Duration.ofSeconds(1).toNanos()) {
            tasks.add(task);
          }
        }
      };

  @Test
  void idleConnectionsFreeTheirBuffersAndPartialFramesSurviveIt() {
    List<Peer> peers = Stream.generate(Peer::new).limit(200).toList();
    peers.forEach(peer -> peer.transferBytes(1_000, 100));
    peers.forEach(peer -> peer.transferBytes(Integer.MAX_VALUE, 39_000));
    peers.forEach(peer -> peer.transferBytes(0, Integer.MAX_VALUE));

    assertThat(peers).allMatch(Peer::hasReceivedReply);
  }

  @Test
  void longestStalledConnectionsAreClosed() {
    Peer slowReader = new Peer();
    slowReader.transferBytes(Integer.MAX_VALUE, 100);
    List<Peer> stalledPeers = Stream.generate(Peer::new).limit(100).toList();
    for (Peer peer : stalledPeers) {
      peer.transferBytes(Integer.MAX_VALUE, 100);
      slowReader.transferBytes(0, 100);
    }

    assertThat(stalledPeers.subList(0, 70)).allMatch(peer -> peer.connection.isClosed());
    assertThat(stalledPeers.subList(85, 100)).noneMatch(peer -> peer.connection.isClosed());
    assertThat(slowReader.connection.isWritable()).isFalse();
    assertThat(slowReader.connection.isOrderedWritable()).isTrue();
    slowReader.writableEventCount = 0;
    slowReader.transferBytes(0, Integer.MAX_VALUE);
    assertThat(slowReader.hasReceivedReply()).isTrue();
    assertThat(slowReader.writableEventCount).isOne();
  }

  @Test
  void slowReceiversDoNotDelayTheLargeFrameOfAFastOne() {
    Message batch = createLargeBatch();
    List<Peer> slowPeers = Stream.generate(Peer::new).limit(40).toList();
    slowPeers.forEach(peer -> peer.sendMessages(batch));
    Peer fastPeer = new Peer();
    fastPeer.sendMessages(batch);
    fastPeer.transferBytes(0, Integer.MAX_VALUE);

    assertThat(fastPeer.hasReceivedReply()).isTrue();
    assertThat(slowPeers).noneMatch(peer -> peer.connection.isClosed());
  }

  /** The sockets share 32 KiB/s round-robin, in the 64 KiB steps of {@code TCP_NOTSENT_LOWAT}. */
  @Test
  void slowReceiversOfLargeFramesDoNotEvictEachOther() {
    Message batch = createLargeBatch();
    List<Peer> peers = Stream.generate(Peer::new).limit(8).toList();
    peers.forEach(peer -> peer.sendMessages(batch));
    for (int step = 0; step < 50; step++) {
      nowNanos += Duration.ofSeconds(2).toNanos();
      peers.get(step % peers.size()).transferBytes(0, 64 << 10);
    }

    assertThat(peers).as("evicted slow receivers").noneMatch(peer -> peer.connection.isClosed());
    assertThat(peers).allMatch(Peer::hasReceivedReply);
  }

  @Test
  void stalledReceiverIsChargedTheWholeArrayOnceTheOthersHaveReceivedIt() {
    List<Peer> stalledPeers = Stream.generate(Peer::new).limit(10).toList();
    for (Peer stalledPeer : stalledPeers) {
      Message batch = createLargeBatch();
      List<Peer> fastPeers = Stream.generate(Peer::new).limit(20).toList();
      fastPeers.forEach(peer -> peer.sendMessages(batch));
      stalledPeer.sendMessages(batch);
      fastPeers.forEach(peer -> peer.transferBytes(0, Integer.MAX_VALUE));
      assertThat(fastPeers).allMatch(Peer::hasReceivedReply);
    }

    assertThat(stalledPeers).filteredOn(peer -> !peer.connection.isClosed()).hasSizeBetween(1, 3);
  }

  @Test
  void framesKeepTheirOrderAroundASharedArray() {
    Invalidations batch = createLargeBatch();
    Message[] messages = {new Message.Pong(1), batch, new Message.Pong(2), createLargeBatch()};
    Peer peer = new Peer();
    peer.transferBytes(1_000, 0);
    peer.sendMessages(messages);
    while (peer.reply.position() < batch.records().length) {
      assertThat(peer.connection.isOrderedWritable()).isFalse();
      peer.transferBytes(0, 1 + peer.reply.position() / 100);
    }
    peer.transferBytes(0, Integer.MAX_VALUE);

    assertThat(peer.hasReceivedReply()).isTrue();
    assertThat(peer.writableEventCount).isOne();
    FrameReader reader = new FrameReader(Frames.MAX_FRAME_BYTES_TO_CLIENT, new ReassemblyBudget(0));
    assertThat(Preamble.read(peer.reply.flip())).isTrue();
    for (Message expected : messages) {
      assertThat(reader.read(peer.reply))
          .usingRecursiveComparison()
          .withEqualsForType(Arrays::equals, byte[].class)
          .isEqualTo(expected);
    }
  }

  @Test
  void unchunkedRepliesDoNotStarveAChunkedReply() {
    Peer peer = new Peer();
    peer.reply = ByteBuffer.allocate(3_000_000).limit(0);
    peer.connection.send(1, new AdminReply(new byte[2_000_000]));
    while (peer.reply.limit() < peer.reply.capacity()) {
      while (peer.connection.isWritable()) {
        peer.connection.send(2, new AdminReply(new byte[30_000]));
      }
      peer.connection.flush();
      peer.transferBytes(0, 16_000);
    }

    assertThat(peer.readRequestIds()).containsOnlyOnce(1L).contains(2L);
  }

  /** Like a client with 64 committing threads, the sender ignores {@code isWritable}. */
  @Test
  @ExpectedFailure(bug = 225, message = "chunked request among unchunked requests")
  void unchunkedRequestsDoNotStarveAChunkedRequest() {
    Message smallRequest = new AdminRequest("echo", new byte[30_000]);
    Peer peer = new Peer();
    peer.reply = ByteBuffer.allocate(12_000_000).limit(0);
    for (int index = 0; index < 64; index++) {
      peer.connection.send(2, smallRequest);
    }
    peer.connection.send(1, new AdminRequest("echo", new byte[500_000]));
    while (peer.reply.limit() < peer.reply.capacity()) {
      peer.transferBytes(0, 30_000);
      peer.connection.send(2, smallRequest);
      peer.connection.flush();
    }

    List<Long> requestIds = peer.readRequestIds();
    assertThat(requestIds).as("received requests").hasSizeGreaterThan(300);
    assertThat(requestIds).as("chunked request among unchunked requests").contains(1L);
  }

  @Test
  void invalidationsPongsAndFewUnchunkedRepliesPrecedeWaitingChunks() {
    Peer peer = new Peer();
    peer.reply = ByteBuffer.allocate(1_000_000).limit(0);
    peer.connection.send(1, new AdminReply(new byte[70_000]));
    for (int index = 0; index < 20; index++) {
      peer.connection.send(0, new Invalidations(1, 2, new byte[8_000]));
      peer.connection.send(2, new AdminReply(new byte[100]));
      peer.connection.send(3, new Message.Pong(1));
    }
    peer.transferBytes(0, Integer.MAX_VALUE);

    assertThat(peer.readRequestIds()).hasSize(61).endsWith(1L);
  }

  private Invalidations createLargeBatch() {
    byte[] records = new byte[300_000];
    random.nextBytes(records);
    return new Invalidations(1, 2, records);
  }

  /** The limit of each buffer is what the network has let through so far. */
  private final class Peer implements PolledSocket, ConnectionHandler {
    final SocketConnection connection =
        new SocketConnection(
            scheduler,
            "peer",
            new FrameReader(Frames.MAX_FRAME_BYTES_TO_SERVER, new ReassemblyBudget(0)),
            _ -> this,
            _ -> {},
            Duration.ofMinutes(1));
    int writableEventCount;
    private final ByteBuffer request;
    private ByteBuffer expectedReply;
    private ByteBuffer reply;

    Peer() {
      byte[] body = new byte[40_000];
      random.nextBytes(body);
      request = encodeStream(new AdminRequest("echo", body)).limit(0);
      expectedReply = encodeStream(new AdminReply(body));
      reply = ByteBuffer.allocate(expectedReply.capacity()).limit(0);
      connection.setBudget(budget);
      connection.start(this, null);
    }

    void sendMessages(Message... messages) {
      expectedReply = encodeStream(messages);
      reply = ByteBuffer.allocate(expectedReply.capacity()).limit(0);
      Stream.of(messages).forEach(message -> connection.send(1, message));
      connection.flush();
    }

    void transferBytes(long requestBytes, long replyBytes) {
      request.limit((int) Math.min(request.capacity(), request.limit() + requestBytes));
      reply.limit((int) Math.min(reply.capacity(), reply.limit() + replyBytes));
      connection.handleReadiness();
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
    }

    boolean hasReceivedReply() {
      return reply.duplicate().flip().equals(expectedReply);
    }

    /** Returns the request IDs of the completely received messages, in order of completion. */
    List<Long> readRequestIds() {
      FrameReader reader =
          new FrameReader(Frames.MAX_FRAME_BYTES_TO_CLIENT, new ReassemblyBudget(16 << 20));
      ByteBuffer received = reply.duplicate().flip();
      assertThat(Preamble.read(received)).isTrue();
      List<Long> requestIds = new ArrayList<>();
      while (reader.read(received) != null) {
        requestIds.add(reader.getRequestId());
      }
      return requestIds;
    }

    private static ByteBuffer encodeStream(Message... messages) {
      FrameWriter writer = new FrameWriter();
      Stream.of(messages).forEach(message -> writer.write(1, message));
      return ByteBuffer.wrap(writer.takeBytes());
    }

    @Override
    public void onMessage(long requestId, Message message) {
      connection.send(requestId, new AdminReply(((AdminRequest) message).body()));
      connection.flush();
    }

    @Override
    public void onWritable() {
      writableEventCount++;
    }

    @Override
    public void onClosed(String reason) {}

    @Override
    public int read(ByteBuffer destination) {
      return ByteBuffers.transferBytes(request, destination, Integer.MAX_VALUE);
    }

    @Override
    public int write(ByteBuffer source) {
      return ByteBuffers.transferBytes(source, reply, Integer.MAX_VALUE);
    }

    @Override
    public boolean finishConnect() {
      return true;
    }

    @Override
    public void setInterest(boolean readable, boolean writable) {}

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void close() {}
  }
}
