package dev.tidemark.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AdminReply;
import dev.tidemark.protocol.Message.AdminRequest;
import dev.tidemark.protocol.wire.ByteBuffers;
import dev.tidemark.protocol.wire.FrameReader;
import dev.tidemark.protocol.wire.FrameWriter;
import dev.tidemark.protocol.wire.Frames;
import dev.tidemark.protocol.wire.ReassemblyBudget;
import dev.tidemark.testing.ExpectedFailure;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Connections that echo 40 KB over in-memory sockets, within a budget of 1 MiB. */
class BufferBudgetTest {
  private final BufferBudget budget = new BufferBudget(1 << 20);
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
  void largeFrameWaitsOnlyWhileAnotherMakesProgress() {
    int frameBytes = 300_000;
    Peer receiving = new Peer();
    Connection waiting = new Peer().connection;
    assertThat(receiving.connection.canBufferLargeFrame(frameBytes)).isTrue();
    receiving.reply = ByteBuffer.allocate(2 * frameBytes).limit(0);
    receiving.connection.send(0, new Message.Invalidations(1, 2, new byte[frameBytes]));
    assertThat(waiting.canBufferLargeFrame(frameBytes)).isFalse();

    nowNanos += Duration.ofSeconds(2).toNanos();
    receiving.transferBytes(0, 0);
    assertThat(waiting.canBufferLargeFrame(frameBytes)).as("after a stall").isTrue();
    receiving.transferBytes(0, 1000);
    assertThat(waiting.canBufferLargeFrame(frameBytes)).as("after progress").isFalse();
    receiving.transferBytes(0, Integer.MAX_VALUE);
    assertThat(waiting.canBufferLargeFrame(frameBytes)).as("after the last byte").isTrue();
  }

  @Test
  @ExpectedFailure(bug = 182, message = "admission beside a slow receiver")
  void slowReceiverDelaysOtherLargeFramesForAtMostThreeSeconds() {
    int frameBytes = 300_000;
    Peer slow = new Peer();
    Connection fast = new Peer().connection;
    slow.reply = ByteBuffer.allocate(2 * frameBytes).limit(0);
    slow.connection.send(0, new Message.Invalidations(1, 2, new byte[frameBytes]));
    for (int second = 1; second <= 3; second++) {
      nowNanos += Duration.ofSeconds(1).toNanos();
      slow.transferBytes(0, 1000);
    }

    assertThat(fast.canBufferLargeFrame(frameBytes))
        .as("admission beside a slow receiver")
        .isTrue();
  }

  /** The sockets share 32 KiB/s round-robin, in the 64 KiB steps of {@code TCP_NOTSENT_LOWAT}. */
  @Test
  @ExpectedFailure(bug = 189, message = "evicted slow receivers")
  void slowReceiversOfLargeFramesDoNotEvictEachOther() {
    int frameBytes = 300_000;
    List<Peer> peers = Stream.generate(Peer::new).limit(8).toList();
    Queue<Peer> waitingPeers = new ArrayDeque<>(peers);
    Queue<Peer> receivingPeers = new ArrayDeque<>();
    for (int step = 1; step <= 2000; step++) {
      nowNanos += Duration.ofMillis(50).toNanos();
      Peer next = waitingPeers.peek();
      if (next != null && next.connection.canBufferLargeFrame(frameBytes)) {
        receivingPeers.add(waitingPeers.remove());
        next.reply = ByteBuffer.allocate(2 * frameBytes).limit(0);
        next.connection.send(0, new Message.Invalidations(1, 2, new byte[frameBytes]));
      }
      if (step % 40 == 0 && !receivingPeers.isEmpty()) {
        Peer receiver = receivingPeers.remove();
        receiver.transferBytes(0, 64 << 10);
        if (receiver.reply.position() <= frameBytes) {
          receivingPeers.add(receiver);
        }
      }
    }

    assertThat(peers).as("evicted slow receivers").noneMatch(peer -> peer.connection.isClosed());
    assertThat(peers).allMatch(peer -> peer.reply.position() > frameBytes);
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
    private final ByteBuffer expectedReply;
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

    private static ByteBuffer encodeStream(Message message) {
      FrameWriter writer = new FrameWriter();
      writer.write(1, message);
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
