package dev.tidemark.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AdminReply;
import dev.tidemark.protocol.Message.Pong;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.stream.FlowLimits;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FrameCodecTest {
  private final MemoryEndpoint receiver = new MemoryEndpoint(FlowLimits.OUTGOING);
  private final MemoryEndpoint sender = new MemoryEndpoint(FlowLimits.OUTGOING);

  @Test
  void samplesCoverEveryMessageType() {
    assertThat(SampleMessages.createAll().stream().<Class<?>>map(Message::getClass).distinct())
        .containsExactlyInAnyOrderElementsOf(
            Arrays.stream(Message.class.getDeclaredClasses()).filter(Class::isRecord).toList());
  }

  @Test
  void everyMessageSurvivesDeliveryInSingleBytes() {
    List<Message> sent = SampleMessages.createAll();
    sent.forEach(message -> sender.multiplexer.send(-42, message));
    ByteBuffer frames = takeFrames();
    ByteBuffer input = frames.slice().limit(0);
    List<Message> received = new ArrayList<>();
    while (input.limit() < input.capacity()) {
      received.addAll(readMessages(input.limit(input.limit() + 1)));
    }
    assertThat(received)
        .usingRecursiveFieldByFieldElementComparator()
        .containsExactlyElementsOf(sent);
    assertThat(received)
        .map(Object::getClass)
        .isEqualTo(sent.stream().map(Object::getClass).toList());
    assertThat(receiver.lastRequestId).isEqualTo(-42);
  }

  @Test
  void everyMessageMayEndWithUnknownTaggedFields() {
    for (Message message : SampleMessages.createAll()) {
      byte[] encoded = FrameFuzzer.encodeMessage(message);
      ByteBuffer extended = ByteBuffer.allocate(encoded.length + 13).put(encoded);
      extended.put((byte) 200).putInt(3).put(new byte[3]).put((byte) 255).putInt(0);
      extended.putInt(0, extended.capacity() - Integer.BYTES);

      assertThat(readMessages(extended.flip()))
          .map(FrameFuzzer::encodeMessage)
          .containsExactly(encoded);
    }
  }

  @Test
  void shorterMessagesOvertakeAChunkedMessage() {
    AdminReply large = createReply(3_000_000);
    AdminReply medium = createReply(100_000);
    sender.multiplexer.send(1, large);
    sender.multiplexer.writeQueuedFrames();
    sender.multiplexer.send(2, medium);
    sender.multiplexer.send(3, new Pong(7));
    sender.exchangeFrames(receiver);

    assertThat(receiver.messages)
        .satisfiesExactly(
            first -> assertThat(first).isEqualTo(new Pong(7)),
            second -> assertThat(((AdminReply) second).body()).isEqualTo(medium.body()),
            third -> assertThat(((AdminReply) third).body()).isEqualTo(large.body()));
    assertThat(receiver.multiplexer.getHeldBytes()).isZero();
    assertThat(sender.multiplexer.getHeldBytes()).isZero();
  }

  @Test
  void everyMessageSurvivesTinyFrames() {
    for (Message message : SampleMessages.createAll()) {
      MemoryEndpoint tinySender = new MemoryEndpoint(FlowLimits.OUTGOING.withFrameBytes(8));
      MemoryEndpoint tinyReceiver = new MemoryEndpoint(FlowLimits.ACCEPTED.withFrameBytes(8));
      tinySender.multiplexer.send(1, message);
      tinySender.exchangeFrames(tinyReceiver);

      assertThat(tinyReceiver.messages)
          .usingRecursiveFieldByFieldElementComparator()
          .containsExactly(message);
      assertThat(tinyReceiver.pool.getUsedBytes()).isZero();
    }
  }

  @Test
  void fieldsMayCrossChunkBoundaries() {
    for (int envelopeBytes = 0; envelopeBytes < 32; envelopeBytes++) {
      Version version = new Version(-2, -3, -4, new byte[envelopeBytes]);
      byte[] encoded =
          FrameFuzzer.encodeMessage(new Message.Loaded(Collections.nCopies(5_000, version)));
      assertThat(encoded).hasSizeGreaterThan(Frames.MAX_PAYLOAD_BYTES);
      Message decoded = readMessages(ByteBuffer.wrap(encoded)).getFirst();
      assertThat(FrameFuzzer.encodeMessage(decoded)).isEqualTo(encoded);
    }
  }

  @Test
  void serverRefusesALargeRequestWithoutReassemblingIt() {
    MemoryEndpoint server = new MemoryEndpoint(FlowLimits.ACCEPTED);
    sender.multiplexer.send(1, new Message.AdminRequest("status", new byte[6 << 20]));
    server.receiveFrames(ByteBuffer.wrap(sender.takeFrames()));
    sender.receiveFrames(ByteBuffer.wrap(server.takeFrames()));

    assertThat(server.multiplexer.getHeldBytes()).isZero();
    assertThat(sender.messages)
        .containsExactly(
            new Message.Refused(
                ErrorCode.INVALID_REQUEST, "The request has 6291471 bytes; the limit is 131072"));
  }

  @Test
  void anArrayLengthBeyondTheFrameIsRefused() {
    sender.multiplexer.send(1, new AdminReply(new byte[4]));
    ByteBuffer frames = takeFrames();
    frames.putInt(frames.limit() - 8, Integer.MAX_VALUE);
    assertThatThrownBy(() -> readMessages(frames))
        .hasMessage("Length 2147483647 is outside 0 to 4");
  }

  @Test
  void mutatedFramesGiveOnlyMessagesOrRefusals() {
    Random random = new Random(1);
    for (Message message : SampleMessages.createAll()) {
      for (int trial = 0; trial < 1000; trial++) {
        byte[] input =
            FrameFuzzer.encodeMessage(message, trial % 2 == 0 ? Frames.MAX_PAYLOAD_BYTES : 16);
        input[random.nextInt(input.length)] = (byte) random.nextInt();
        assertThatCode(() -> FrameFuzzer.fuzzerTestOneInput(input)).doesNotThrowAnyException();
      }
    }
  }

  @Test
  void encodesManySmallObjectsInLinearMemory() {
    Version version = new Version(1, 1, Version.OPEN, new byte[256]);
    Message message = new Message.Loaded(Collections.nCopies(250_000, version));
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long startBytes = threads.getCurrentThreadAllocatedBytes();

    sender.multiplexer.send(1, message);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(3 * sender.multiplexer.getUnsentBytes());
  }

  private static AdminReply createReply(int byteCount) {
    byte[] body = new byte[byteCount];
    new Random(byteCount).nextBytes(body);
    return new AdminReply(body);
  }

  private ByteBuffer takeFrames() {
    return ByteBuffer.wrap(sender.takeFrames());
  }

  private List<Message> readMessages(ByteBuffer input) {
    receiver.messages.clear();
    receiver.receiveFrames(input);
    return List.copyOf(receiver.messages);
  }
}
