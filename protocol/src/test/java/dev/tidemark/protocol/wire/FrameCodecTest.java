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
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.lang.management.ManagementFactory;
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
  private final FrameWriter writer = new FrameWriter(new UnpooledByteBufAllocator(false));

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
    ByteBuf frames = takeFrames();
    ByteBuf input = Unpooled.buffer();
    List<Message> received = new ArrayList<>();
    while (frames.isReadable()) {
      received.addAll(readMessages(input.writeBytes(frames, 1)));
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
    ByteBuf frames = takeFrames();
    frames.setInt(frames.writerIndex() - 8, Integer.MAX_VALUE);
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
    FrameWriter writer = new FrameWriter(UnpooledByteBufAllocator.DEFAULT);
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

  private ByteBuf takeFrames() {
    while (writer.getChunkedBytes() > 0) {
      writer.writeChunk();
    }
    ByteBuf frames = writer.takeBuffer();
    assertThat(FrameReader.readPreamble(frames)).isTrue();
    return frames;
  }

  private List<Message> readMessages(ByteBuf input) {
    return Stream.generate(() -> reader.read(input)).takeWhile(Objects::nonNull).toList();
  }
}
