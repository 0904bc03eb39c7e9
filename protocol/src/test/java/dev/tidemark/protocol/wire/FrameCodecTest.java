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
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FrameCodecTest {
  private final ReassemblyBudget budget = new ReassemblyBudget(4 << 20);
  private final FrameReader reader = new FrameReader(Frames.MAX_FRAME_BYTES_TO_SERVER, budget);
  private final FrameWriter writer = new FrameWriter();

  @Test
  void samplesCoverEveryMessageType() {
    assertThat(SampleMessages.createAll().stream().<Class<?>>map(Message::getClass).distinct())
        .containsExactlyInAnyOrderElementsOf(
            Arrays.stream(Message.class.getDeclaredClasses()).filter(Class::isRecord).toList());
  }

  @Test
  void everyMessageSurvivesDeliveryInSingleBytes() {
    List<Message> sent = SampleMessages.createAll();
    sent.forEach(message -> writer.write(-42, message));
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
    assertThat(reader.getRequestId()).isEqualTo(-42);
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
    writer.write(1, large);
    writer.writeChunk();
    writer.write(2, medium);
    writer.write(3, new Pong(7));
    assertThat(readMessages(takeFrames()))
        .satisfiesExactly(
            first -> assertThat(first).isEqualTo(new Pong(7)),
            second -> assertThat(((AdminReply) second).body()).isEqualTo(medium.body()),
            third -> assertThat(((AdminReply) third).body()).isEqualTo(large.body()));
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void fieldsMayCrossChunkBoundaries() {
    for (int envelopeBytes = 0; envelopeBytes < 32; envelopeBytes++) {
      Version version = new Version(-2, -3, -4, new byte[envelopeBytes]);
      byte[] encoded =
          FrameFuzzer.encodeMessage(new Message.Loaded(Collections.nCopies(5_000, version)));
      assertThat(encoded).hasSizeGreaterThan(Frames.CHUNK_BYTES);
      Message decoded = readMessages(ByteBuffer.wrap(encoded)).getFirst();
      assertThat(FrameFuzzer.encodeMessage(decoded)).isEqualTo(encoded);
    }
  }

  @Test
  void reassemblyStopsAtTheSharedBudget() {
    writer.write(1, createReply(6 << 20));
    assertThatThrownBy(() -> readMessages(takeFrames()))
        .isInstanceOfSatisfying(
            MalformedFrameException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.OVERLOADED));
    reader.discard();
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void anArrayLengthBeyondTheFrameIsRefused() {
    writer.write(1, new AdminReply(new byte[4]));
    ByteBuffer frames = takeFrames();
    frames.putInt(frames.limit() - 8, Integer.MAX_VALUE);
    assertThatThrownBy(() -> reader.read(frames)).hasMessage("Length 2147483647 is outside 0 to 4");
  }

  @Test
  void mutatedFramesGiveOnlyMessagesOrRefusals() {
    Random random = new Random(1);
    for (Message message : SampleMessages.createAll()) {
      for (int trial = 0; trial < 500; trial++) {
        byte[] input = FrameFuzzer.encodeMessage(message);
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
    FrameWriter writer = new FrameWriter();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    writer.write(1, message);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(3 * writer.getChunkedBytes());
    writer.discard();
  }

  private static AdminReply createReply(int byteCount) {
    byte[] body = new byte[byteCount];
    new Random(byteCount).nextBytes(body);
    return new AdminReply(body);
  }

  private ByteBuffer takeFrames() {
    while (writer.getChunkedBytes() > 0) {
      writer.writeChunk();
    }
    ByteBuffer frames = ByteBuffer.wrap(writer.takeBytes());
    assertThat(Preamble.read(frames)).isTrue();
    return frames;
  }

  private List<Message> readMessages(ByteBuffer input) {
    return Stream.generate(() -> reader.read(input)).takeWhile(Objects::nonNull).toList();
  }
}
