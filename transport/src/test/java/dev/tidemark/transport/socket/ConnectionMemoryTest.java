package dev.tidemark.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AdminReply;
import dev.tidemark.protocol.Message.AdminRequest;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.Ping;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.wire.BufferCache;
import dev.tidemark.protocol.wire.FrameWriter;
import dev.tidemark.protocol.wire.Frames;
import dev.tidemark.transport.socket.VirtualNetwork.Link;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Connections share a pool of 1 MiB. */
class ConnectionMemoryTest {
  private static final int POOL_BYTES = 1 << 20;
  private static final Duration MOMENT = Duration.ofMillis(1);
  private static final AdminRequest REQUEST = new AdminRequest("echo", new byte[40_000]);

  private final VirtualNetwork network = new VirtualNetwork(POOL_BYTES);

  @AfterEach
  void checkPeak() {
    assertThat(network.pool.getPeakBytes()).isLessThanOrEqualTo(POOL_BYTES);
  }

  @Test
  void idleConnectionsHoldNothing() {
    List<Link> links = Stream.generate(this::connectToEcho).limit(1000).toList();
    for (Link link : links) {
      link.client().send(1, REQUEST);
      network.runFor(MOMENT);
    }

    assertThat(links).allMatch(link -> link.client().requestIds.equals(List.of(1L)));
    assertThat(network.pool.getUsedBytes()).isZero();
  }

  @Test
  void partialFramesSurviveTheTrimmingOfTheirBuffers() {
    connectToEcho().client().send(1, REQUEST);
    List<Link> links = Stream.generate(this::connectToEcho).limit(200).toList();
    for (Link link : links) {
      link.server().readableBytes = 1_000;
      link.client().send(1, REQUEST);
      network.runFor(MOMENT);
    }
    for (Link link : links) {
      link.server().socketBytes = 39_000;
      link.server().readableBytes = Long.MAX_VALUE;
      link.server().connection.handleReadiness();
    }
    links.forEach(link -> link.server().unblock());
    network.runFor(MOMENT);

    assertThat(links).allMatch(link -> link.client().requestIds.equals(List.of(1L)));
  }

  @Test
  void longestStalledConnectionsAreClosed() {
    Link slowReader = requestWithFullSocket();
    List<Link> stalledLinks = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      stalledLinks.add(requestWithFullSocket());
      slowReader.server().socketBytes = 100;
      slowReader.server().connection.handleReadiness();
    }

    assertThat(stalledLinks.subList(0, 70)).allMatch(link -> link.server().closeReason != null);
    assertThat(stalledLinks.subList(85, 100)).allMatch(link -> link.server().closeReason == null);
    slowReader.server().unblock();
    network.runFor(Duration.ofSeconds(5));
    assertThat(slowReader.client().requestIds).containsExactly(1L);
    assertThat(network.pool.isScarce()).isFalse();
  }

  @Test
  void pausedClientKeepsItsConnectionWhileMemoryIsNotScarce() {
    Link link = network.connect();
    link.client().readableBytes = 0;
    link.server().sendRepeatedly(1, new Invalidations(1, 2, new byte[60_000]), 100);
    network.runFor(Duration.ofMinutes(10));
    assertThat(network.pool.getUsedBytes()).isZero();

    link.client().unblock();
    network.runFor(Duration.ofSeconds(1));

    assertThat(link.client().requestIds).hasSize(100);
  }

  @Test
  void slowReceiversNeitherEvictEachOtherNorDelayAFastOne() {
    Message reply = new AdminReply(new byte[10_000]);
    List<Link> slowLinks =
        Stream.generate(() -> network.connect(30_000, MOMENT)).limit(40).toList();
    slowLinks.forEach(link -> link.server().sendRepeatedly(1, reply, 100));
    Link fastLink = network.connect();
    fastLink.server().sendRepeatedly(1, reply, 100);
    network.runFor(Duration.ofMillis(10));
    assertThat(fastLink.client().requestIds).hasSize(100);

    for (int pingIndex = 0; pingIndex < 80; pingIndex++) {
      slowLinks.forEach(link -> link.client().send(0, new Ping(0, 0, 0, false)));
      network.runFor(Duration.ofMillis(500));
    }

    assertThat(slowLinks).allMatch(link -> link.client().requestIds.size() == 100);
  }

  @Test
  void clientThatSendsRequestsAndReadsNoReplyIsClosed() {
    Link link = connectToEcho();
    link.client().readableBytes = 0;
    FrameWriter flood = new FrameWriter(new BufferCache());
    flood.discardFrames();
    for (int index = 0; index < 100; index++) {
      flood.tryWriteMessage(1, REQUEST, Frames.MAX_PAYLOAD_BYTES);
    }
    link.client().write(ByteBuffer.wrap(flood.takeBytes()));
    network.runFor(Duration.ofMillis(10));

    assertThat(link.server().closeReason).isEqualTo(ConnectionMemory.EVICTION_REASON);
    assertThat(network.pool.getUsedBytes()).isZero();
  }

  @Test
  void stalledUploadsAreClosedOnceTheyKeepWindowsFromOthers() {
    for (int index = 0; index < 20; index++) {
      Link stalled = network.connect();
      stalled.client().readableBytes = 0;
      stalled.client().send(1, CreditTest.createUpload(1_000_000));
    }
    Link link = network.connect();
    List<Message> replies = new ArrayList<>();
    link.client().onMessage = (_, message) -> replies.add(message);
    link.client().send(1, CreditTest.createUpload(1_000_000));
    network.runFor(Duration.ofSeconds(5));
    link.client().send(2, CreditTest.createUpload(1_000_000));
    network.runFor(Duration.ofSeconds(20));

    assertThat(replies)
        .singleElement()
        .matches(reply -> ((Refused) reply).code() == ErrorCode.OVERLOADED);
    assertThat(link.server().requestIds).containsExactly(2L);
    assertThat(network.pool.getUsedBytes()).isZero();
  }

  private Link connectToEcho() {
    Link link = network.connect();
    link.server().onMessage =
        (id, request) -> link.server().send(id, new AdminReply(((AdminRequest) request).body()));
    return link;
  }

  private Link requestWithFullSocket() {
    Link link = connectToEcho();
    link.server().socketBytes = 100;
    link.client().send(1, REQUEST);
    network.runFor(MOMENT);
    return link;
  }
}
