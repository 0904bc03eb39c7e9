package dev.tidemark.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AdminReply;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Ping;
import dev.tidemark.protocol.Message.Pong;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.stream.OutgoingTransfer;
import dev.tidemark.protocol.stream.TransferSink;
import dev.tidemark.protocol.wire.BufferCache;
import dev.tidemark.protocol.wire.FrameWriter;
import dev.tidemark.protocol.wire.Frames;
import dev.tidemark.testing.ExpectedFailure;
import dev.tidemark.transport.socket.VirtualNetwork.Link;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Credit and round-robin framing, on links whose proxies buffer without a limit. */
class CreditTest {
  private static final Duration ROUND_TRIP = Duration.ofMillis(2);
  private static final AdminReply SMALL_REPLY = new AdminReply(new byte[30_000]);

  private final VirtualNetwork network = new VirtualNetwork(64 << 20);

  /** A client leaves a server whose pongs take 2.5 s. */
  @ParameterizedTest
  @CsvSource({
    "100000, 20000",
    "500000, 20000",
    "1500000, 20000",
    "1500000, 8000000",
    "100000000, 20000"
  })
  void repliesThatSaturateALinkDelayNoPongForLong(int bytesPerSecond, int replyBytes) {
    Link link = network.connect(bytesPerSecond, ROUND_TRIP);
    link.server().sendRepeatedly(1, new AdminReply(new byte[replyBytes]), Integer.MAX_VALUE);

    assertThat(measurePongDelays(link, 20))
        .hasSizeGreaterThan(15)
        .allMatch(nanos -> nanos < 2_000_000_000L);
    assertThat(link.client().connection.getReceivedBytes()).isGreaterThan(9L * bytesPerSecond);
  }

  @Test
  void uploadsThatSaturateALinkDelayNoPingForLong() {
    Link link = network.connect(500_000, ROUND_TRIP);
    for (int requestId = 1; requestId <= 64; requestId++) {
      link.client().send(requestId, createUpload(requestId % 2 == 0 ? 30_000 : 300_000));
    }

    assertThat(measurePongDelays(link, 20))
        .hasSizeGreaterThan(15)
        .allMatch(nanos -> nanos < 1_000_000_000L);
  }

  /** A client leaves even its only server after 4.4 s without input. */
  @Test
  @ExpectedFailure(bug = 1462, message = "the client's input during the first chunk")
  void serverAnswersDuringAnUploadAtEightKilobytesPerSecond() {
    Link link = network.connect(8_000, ROUND_TRIP);
    long startBytes = link.client().connection.getReceivedBytes();
    link.client().send(1, createUpload(400_000));
    network.runFor(Duration.ofMillis(4400));

    assertThat(link.client().connection.getReceivedBytes())
        .as("the client's input during the first chunk")
        .isGreaterThan(startBytes);
  }

  @Test
  void windowShrinksWhenTheLinkBecomesSlow() {
    Link link = network.connect(100_000_000, ROUND_TRIP);
    link.server().sendRepeatedly(1, SMALL_REPLY, Integer.MAX_VALUE);
    network.runFor(Duration.ofMillis(300));
    link.server().setSpeed(1_500_000);
    network.runFor(Duration.ofSeconds(10));

    assertThat(measurePongDelays(link, 10))
        .hasSizeGreaterThan(7)
        .allMatch(nanos -> nanos < 500_000_000L);
  }

  @Test
  void windowGrowsToFillALongFastLink() {
    Link link = network.connect(30_000_000, Duration.ofMillis(100));
    link.server().sendRepeatedly(1, SMALL_REPLY, Integer.MAX_VALUE);
    network.runFor(Duration.ofSeconds(2));
    long startBytes = link.client().connection.getReceivedBytes();
    network.runFor(Duration.ofSeconds(2));

    assertThat(link.client().connection.getReceivedBytes() - startBytes).isGreaterThan(54_000_000);
  }

  @Test
  void smallRequestsCauseNoWriteForCredit() {
    Link link = network.connect();
    link.server().onMessage =
        (id, _) -> link.server().connection.send(id, new AdminReply(new byte[3000]));
    link.client().writeCount = 0;
    link.server().writeCount = 0;
    for (int requestId = 1; requestId <= 10_000; requestId++) {
      link.client().send(requestId, new Load(1, new long[1]));
      network.runFor(Duration.ofNanos(110_000));
      assertThat(link.client().requestIds.size())
          .as("replies within one round trip")
          .isEqualTo(requestId);
    }

    assertThat(link.client().writeCount).isEqualTo(10_000);
    assertThat(link.server().writeCount).isEqualTo(10_000);
  }

  @Test
  void smallRepliesDoNotStarveALargeReply() {
    Link link = network.connect(12_000_000, ROUND_TRIP);
    link.server().send(1, new AdminReply(new byte[200_000]));
    link.server().sendRepeatedly(2, SMALL_REPLY, Integer.MAX_VALUE);
    network.runFor(Duration.ofMillis(50));

    assertThat(link.client().requestIds).containsOnlyOnce(1L).contains(2L);
  }

  /** Like a client with 64 committing threads, the sender ignores {@code isWritable}. */
  @Test
  void smallRequestsDoNotStarveALargeRequest() {
    Link link = network.connect(12_000_000, ROUND_TRIP);
    link.server().onMessage = (_, _) -> link.client().send(2, createUpload(30_000));
    for (int index = 0; index < 64; index++) {
      link.client().send(2, createUpload(30_000));
    }
    link.client().send(1, createUpload(500_000));
    network.runFor(Duration.ofSeconds(1));

    assertThat(link.server().requestIds).hasSizeGreaterThan(300);
    assertThat(link.server().requestIds.indexOf(1L)).isBetween(1, 64);
  }

  @Test
  void invalidationsAndPongsPassWaitingChunks() {
    Link link = network.connect(12_000_000, ROUND_TRIP);
    link.server().connection.send(1, new AdminReply(new byte[2_000_000]));
    for (int index = 0; index < 20; index++) {
      link.server().connection.send(0, new Invalidations(1, 2, new byte[8_000]));
      link.server().connection.send(2, new AdminReply(new byte[100]));
      link.server().connection.send(3, new Pong(1));
    }
    link.server().connection.flush();
    network.runFor(Duration.ofSeconds(1));

    assertThat(link.client().requestIds).hasSize(61).endsWith(1L);
  }

  /** I6: a commit reply and a pong follow the invalidation, even one that is still being read. */
  @Test
  void nothingInTheOrderedLanePassesATransferInParts() {
    byte[] records = new byte[300_000];
    new Random(1).nextBytes(records);
    Link link = network.connect();
    List<Message> received = new ArrayList<>();
    link.client().onMessage = (_, message) -> received.add(message);
    OutgoingTransfer transfer =
        link.server()
            .connection
            .openTransfer(0, new Invalidations(1, 2, new byte[0]), records.length);
    transfer.writePart(ByteBuffer.wrap(records, 0, 200_000));
    link.server().send(1, new Saved(2));
    link.server().send(2, SMALL_REPLY);
    network.runFor(Duration.ofSeconds(1));
    assertThat(link.client().requestIds).containsExactly(2L);
    assertThat(link.client().connection.isReceivingOrderedTransfer()).isTrue();

    transfer.writePart(ByteBuffer.wrap(records, 200_000, 100_000));
    link.server().send(0, new Pong(1));
    network.runFor(Duration.ofSeconds(1));

    assertThat(link.client().requestIds).containsExactly(2L, 0L, 1L, 0L);
    assertThat(((Invalidations) received.get(1)).records()).isEqualTo(records);
  }

  @Test
  void uploadWaitsForItsSinkAndDelaysNothingElse() {
    Link link = network.connect();
    HeldSink sink = new HeldSink();
    link.server().sinks = _ -> sink;
    link.client().send(1, createUpload(10_000_000));
    network.runFor(Duration.ofSeconds(30));
    link.client().send(2, createUpload(100));
    network.runFor(Duration.ofMillis(1));

    assertThat(link.server().requestIds).containsExactly(2L);
    assertThat(sink.receivedBytes).isPositive().isLessThanOrEqualTo(network.pool.getUsedBytes());
    while (!sink.heldChunks.isEmpty()) {
      sink.heldChunks.remove().run();
      network.runFor(Duration.ofMillis(1));
    }
    assertThat(sink.outcome).isEqualTo("complete");
    assertThat(network.pool.getPeakBytes()).isLessThan(2 << 20);
    assertThat(network.pool.getUsedBytes()).isZero();
  }

  @Test
  void refusalEndsAnUpload() {
    Link link = network.connect();
    HeldSink sink = new HeldSink();
    link.server().sinks = _ -> sink;
    AtomicBoolean released = new AtomicBoolean();
    link.client()
        .connection
        .sendEncoded(1, encodeMessage(createUpload(10_000_000)), () -> released.set(true));
    link.client().connection.flush();
    network.runFor(Duration.ofSeconds(1));
    assertThat(released).isFalse();

    link.server().send(1, new Refused(ErrorCode.OVERLOADED, "The spool is full"));
    network.runFor(Duration.ofSeconds(1));
    sink.heldChunks.forEach(Runnable::run);
    network.runFor(Duration.ofSeconds(1));

    assertThat(released).isTrue();
    assertThat(sink.outcome).isEqualTo("abort");
    assertThat(network.pool.getUsedBytes()).isZero();
    assertThat(link.client().connection.getUnsentBytes()).isZero();
  }

  static Message createUpload(int byteCount) {
    return new Reserve(1, new long[byteCount / Long.BYTES]);
  }

  private static ByteBuffer encodeMessage(Message message) {
    FrameWriter writer = new FrameWriter(new BufferCache());
    writer.discardFrames();
    writer.tryWriteMessage(0, message, Frames.MAX_MESSAGE_BYTES);
    return ByteBuffer.wrap(writer.takeBytes()).position(Integer.BYTES + Long.BYTES);
  }

  /** Sends a ping every 500 ms, and returns the round trips of those that are answered. */
  private List<Long> measurePongDelays(Link link, int pingCount) {
    List<Long> delayNanos = new ArrayList<>();
    link.server().onMessage =
        (_, message) -> {
          if (message instanceof Ping ping) {
            link.server().send(0, new Pong(ping.sendNanos()));
          }
        };
    link.client().onMessage =
        (_, message) -> {
          if (message instanceof Pong pong) {
            delayNanos.add(network.getNanos() - pong.sendNanos());
          }
        };
    for (int index = 0; index < pingCount; index++) {
      link.client().send(0, new Ping(network.getNanos(), 0, 0, false));
      network.runFor(Duration.ofMillis(500));
    }
    return delayNanos;
  }

  private static final class HeldSink implements TransferSink {
    final Queue<Runnable> heldChunks = new ArrayDeque<>();
    long receivedBytes;
    String outcome = "";

    @Override
    public void writeChunk(byte[] chunk, Runnable onWritten) {
      receivedBytes += chunk.length;
      heldChunks.add(onWritten);
    }

    @Override
    public void complete() {
      outcome += "complete";
    }

    @Override
    public void abort() {
      outcome += "abort";
    }
  }
}
