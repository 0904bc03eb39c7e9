package dev.tidemark.protocol.wire;

import dev.tidemark.base.Invariant;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.stream.FlowLimits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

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
    return encodeMessage(message, Frames.MAX_PAYLOAD_BYTES);
  }

  static byte[] encodeMessage(Message message, int frameBytes) {
    FlowLimits limits = FlowLimits.OUTGOING.withFrameBytes(frameBytes);
    MemoryEndpoint sender = new MemoryEndpoint(limits);
    sender.multiplexer.send(1, message);
    return sender.exchangeFrames(new MemoryEndpoint(limits));
  }

  private static List<Message> decodeUntilMalformed(byte[] input) {
    MemoryEndpoint receiver = new MemoryEndpoint(FlowLimits.OUTGOING);
    try {
      receiver.receiveFrames(ByteBuffer.wrap(input));
    } catch (MalformedFrameException _) {
      // The only permitted failure.
    }
    receiver.multiplexer.discardMessages();
    Invariant.check(
        receiver.pool.getUsedBytes() == 0 && receiver.multiplexer.getHeldBytes() == 0,
        "a closed connection returns its memory");
    return receiver.messages;
  }
}
