package dev.tidemark.protocol.wire;

import dev.tidemark.base.Invariant;
import dev.tidemark.protocol.Message;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A Jazzer target for the wire decoder: any bytes give messages or a {@link
 * MalformedFrameException}, and whatever decodes encodes again to a fixed point.
 */
public final class FrameFuzzer {
  private FrameFuzzer() {}

  /** Writes the seed corpus into the directory {@code arguments[0]}. */
  public static void main(String[] arguments) throws IOException {
    for (Message message : SampleMessages.createAll()) {
      Files.write(
          Path.of(arguments[0], message.getClass().getSimpleName()), encodeMessage(message));
    }
  }

  public static void fuzzerTestOneInput(byte[] input) {
    for (Message message : decodeUntilMalformed(input)) {
      byte[] encoded = encodeMessage(message);
      List<Message> decoded = decodeUntilMalformed(encoded);
      // Replacement characters can push a string of invalid UTF-8 beyond the length limit.
      Invariant.check(
          decoded.isEmpty()
              ? encoded.length > 16 << 10
              : Arrays.equals(encoded, encodeMessage(decoded.getFirst())),
          "a decoded message survives a round trip");
    }
  }

  static byte[] encodeMessage(Message message) {
    FrameWriter writer = new FrameWriter();
    writer.write(1, message);
    while (writer.getChunkedBytes() > 0) {
      writer.writeChunk();
    }
    byte[] frames = writer.takeBytes();
    return Arrays.copyOfRange(frames, Preamble.BYTES, frames.length);
  }

  private static List<Message> decodeUntilMalformed(byte[] input) {
    ReassemblyBudget budget = new ReassemblyBudget(1 << 20);
    FrameReader reader = new FrameReader(Frames.MAX_FRAME_BYTES_TO_SERVER, budget);
    ByteBuffer buffer = ByteBuffer.wrap(input);
    List<Message> messages = new ArrayList<>();
    try {
      Stream.generate(() -> reader.read(buffer)).takeWhile(Objects::nonNull).forEach(messages::add);
    } catch (MalformedFrameException _) {
      // The only permitted failure.
    }
    reader.discard();
    Invariant.check(budget.getUsedBytes() == 0, "a discarded reader returns its memory");
    return messages;
  }
}
